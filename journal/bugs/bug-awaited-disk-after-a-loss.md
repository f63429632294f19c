# The wrong disk was given up or admitted after a loss

Found on real clusters by a model that tested [the refusal of disks from before a loss](bug-disk-from-before-a-loss-returns.md). Release 0.2.0 refuses no disk.

## An abandoned disk that had not voted passed

A node ran on an old disk, was named in `node abandon`, and still waited for a stopped member. It wrote a map backup with the loss, because it delayed that only for losses before its registration.
The search then saw an empty directory in its place. The old disk later passed by its backup, and lost commits replaced new ones under `healthy`.

A used disk now gets no backup with a new loss until its process has begun an incarnation.

## A stale audit gave up the only copy

Two nodes were down at the loss. The one with the only copy of a checkpoint booted without its volume, and then the other returned, which alone knew of that checkpoint.
The change that registered it used the audit from before its return, found no damage, and gave up the volume.

That audit must now have begun after the last change of every node, and every node that is up must have answered it.

## An upgrade gave up a volume

A loss under release 0.2.0 leaves its groups unsearched during the upgrade, while the status is `healthy`. One boot without the volume then made the node refuse it. No data was lost.
The monitors now keep the disk until the search can start, which is when no server has that release.

## The status did not show the wait

The README said that a start on an empty directory lets the intact databases open. It no longer did beside a damaged database, and the status did not name the node.
Such a node now has `blocks_first_opens`, the groups count as unavailable, and the status names both steps that end the wait: the earlier disk, or `node abandon`.

## Cost

- After a loss, a node that has not voted since its start keeps an older map backup.
- A node that the leading monitor cannot reach prolongs the wait for another node's disk. `node abandon` still ends it.
- An empty start before the search has ended makes the status `unavailable` at least until the next audit.

No format or message has changed.

## What remains

Nothing since release 0.3.0, whose [recovery](../recovery.md) and [history positions](../history-positions.md) replaced this mechanism. The rest of this section describes release 0.2.1.

A node that is down at the loss and then starts on an old directory gives up its current disk, even if that has the only copy of some data.
An earlier boot without the volume leaves such a directory under the mount point. It is not empty, so it gets no file `replacement`, records the loss and answers the search.
The refused disk is not changed. `RequiresMountsFor=` in the node's unit prevents the start.

An attempt created `replacement` whenever a node found its disk old and no operator had accepted it. The only copy then returned.
But the real disk is itself old after any start without it. Beside a damaged database its return no longer ended the wait, and the intact databases stayed closed: `TestReturnOfAnAwaitedDiskEndsTheWaitBesideDamage` failed.
A node can also learn from a witness that its disk is old after it has answered a search. Keeping the other disk from then on could admit lost commits.

## Tests

`test/simulation/loss_awaited_disk_test.go`, `TestMayNeedAbsentDisk` and `TestAwaitedDiskIsKeptUntilTheUpgradeEnds`. `TestKnownBugStartOnAnOldDirectoryGivesUpTheOnlyCopy` showed what remained, and has become `TestOnlyCopyReturnsAfterAStartOnAnotherDirectory`.
Each fix has a test that fails without it. The fixes were checked in the simulation, and that of the upgrade only in a unit test. The finder's cases were not repeated on real processes.
