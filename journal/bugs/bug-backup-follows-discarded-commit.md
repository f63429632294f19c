# The backup followed a discarded commit

A model that fixed the backup listed that `backup list` ended at a commit that `db resolve` had discarded. Its unit tests then showed two more effects:

- If `db resolve` kept the earlier of two logged commits, a restore took the later one, and so lacked every commit since.
- A pass found a fork only between two timelines, and only if neither run was late. So a discarded commit got no notice, and neither did lost commits that had waited a minute for a service.

The three readers of the log had three rules. A restore took the later record, the list took the first run, and a pass compared timelines.
Now two records fork if their checksums differ at one LSN, and the branch that ends later counts. A restore applies that rule to the records up to its time, so the time in the notice still returns the discarded commit.

**Cost.** After `db resolve` has discarded a logged commit, that database's prunes fail until `--discard-lost`, as after any loss. A restore reads the log after a fork twice. Lists, audits and passes read a run within which a repeated run ends.

**Tests.** `TestReadersFollowTheKeptOneOfTwoCommits` and `TestLossOfLateRecordsIsFound`.

## A fork that a pass misses

A model that tested the fix got no notice in 2 of 7 runs, and a prune deleted the discarded commit. The pass had read the log within the second before the kept record was stored.
A prune now looks for a fork between each two points that it passes. That costs one more manifest and the log's directories for each expired point. Making the pass wait for uploads was rejected, because the record can still be with its owner.
`TestPruneFindsAForkThatWasStoredAfterThePass` shows it.

## What remains

If no service receives the kept record, the log ends at the discarded commit and the cluster is at a higher LSN of the same timeline. An ordinary gap looks the same, so there is no notice, and the commit expires with the retention.
A fix needs `db resolve` to leave evidence in the cluster.

One attempt made it first store each rival as a snapshot, which the backup then keeps like any other:

- A new snapshot opens its database to fence a dead deleter. That open settled the conflict while the rival was selected, and `db resolve` then failed with `has no conflicting commits`.
- Without that open it worked on five healthy nodes. But `db resolve` failed in 3 of 7 simulated scenarios that pass without it: beside an unreadable rival, and twice because the snapshot's checkpoint reached no node after a drain.

The database is unavailable until `db resolve` succeeds, so the attempt was dropped. A snapshot that may fail would leave the bug, and the rows that the operator has discarded would stay in the cluster.
A jump of the epoch as the evidence was rejected on paper: a purge passes it to the group's epoch floor, which the backup takes as the proof of other deletions. A field in the checkpoint changes the nodes' format, and was not tried.

`TestKnownBugResolutionWithoutAServiceHidesTheDiscardedCommit` shows it.
