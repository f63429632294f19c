# After a restore, a node was refused because its peers had copied its commits

Found by a model that tested the [comparison of log ends](bug-returning-node-with-unreported-writes.md) on the real programs. That comparison caused it, and no release has it. **Part of it is open.**

## How it showed

Three of four nodes were restored from snapshots, and the fourth had later commits. Nothing wrote after the restore. The fourth node exited with `has continued without its commit`, at every start.
Its peers had adopted its checkpoints, whose shards only it had, so 14 to 24 of 24 databases were unreadable.
That happened in 2 of 46 starts of all nodes together, and in 7 of 8 if the restored nodes had run before.

## Cause

Any log that was longer than the stored end counted as a continuation. But one peer could store an end without the commits, and another could copy them before their holder's own comparison.

## Fix

A longer log now counts only if it is not proven to be of the disk's history. The node reads the record headers of the members, and follows their checksums.

| The member's log | Result |
|---|---|
| Ends with the disk's last record, or extends it | Accepted |
| Is a part of the disk's log, such as its checkpoint | Accepted, unless another owner has an unreleased lock of the same or a lower epoch. A restore reuses epochs, so that owner can have written equal records, and its next one would conflict |
| Is on another disk that precedes the loss, and has copied nothing | Ignored |
| Any other, also if a checkpoint has trimmed the linking records | Refused |

The peers' comparison of their sources uses the same function.

## Cost

One read of the headers from each source, for each database whose log has grown since a loss and differs from the disk's. A failed read repeats the catch-up. No format or message has changed.

## What remains

The node is still refused if the peers copy its commits, and the database then gets further commits and a checkpoint before the node has compared its disk. The same holds if they copy a later checkpoint from a second holder.
No record then links the logs. `TestKnownBugReturningNodeIsRefusedAfterCheckpointOfItsCommits` and `TestKnownBugReturningNodeIsRefusedAfterLaterCheckpointOfSecondHolder` show the two cases.

Accepting the node if some member has once copied its last record was considered and rejected. Three other members can continue without that record meanwhile, and the node's shards would then replace later commits.

## Tests

All four cases of `TestReturningNodeAcceptsCopiesOfItsCommits` fail without the fix. `TestListLostRequiresRecordOutsideDiskLog` covers the partial copies and the logs that diverge.
