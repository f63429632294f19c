# A deleted clone's own rows stayed in the files of its source

Found by a model that tested the operator's tools. A customer's database was a clone of a template. After a disk replacement or a drain, and the customer's deletion, up to 147 of its rows stayed on that node under `healthy`.

## Cause

A node copies the first shard of a family whole, and starts each further one as a fork of a relative, with the differences beside it. If the clone came first, its file became the frozen base of the template.

## Fix

The database that a family began with, and its snapshots, are copied first and never start from a clone. A clone starts from the relative that shares the most with it, and among equals from that database.

The first version never let a clone start from another if it shared anything with that database. A model that tested it found 20 clones of a clone stored 20 times, 516 MiB instead of 88 (`TestRegressionRepairKeepsSharingOfNestedClones`).

Writing back each window that differs was rejected. Clones with scattered changes differ in every window, so a repaired node would need a whole copy for each.

## Cost

If the first database cannot be copied before its clones, the node stores one more whole copy. Files that were shared in this way before stay so.

## Clones that start from each other

If the source is deleted or shares less, the clones still start from each other, because a thousand whole copies could fill the disk. The first clone's rows are then in the frozen base, under a delta of each other clone.

After a deletion, the node now zeroes every byte of that base which all remaining users have replaced. This needs no space and no new kind of transfer, and also cleans the files of earlier releases at a start.
Only deltas in run files count, so the node first folds the users. A copy no longer takes another database's logged deltas or small run files, which can hold that database's rows too.

### Cost

A pass reads the run files of a family until a user needs a whole window, reads the blocks that all users have changed, and writes those that are not yet erased, without a rate limit. It runs 5 s after a deletion in a family with clones, and after each start.
A copy stores up to 1 MiB or 1/128 of a shard again that it used to share. Neither was measured.

### What remains

A copy shares a relative's run files above that size, because each clone of a changed clone would otherwise store all of those changes. That relative's rows then stay in the older run file until the copy merges it.
`TestKnownBugCopySharesLargeRunFilesOfASibling` shows it. Forcing that merge at a deletion would cost the same space, also for clones that were never repaired.

### An attempt that was discarded

A model made a copy that starts from another clone end like a replacement, which writes back every window with a difference and erases the logged deltas. The deleted clone's rows were then gone in that test.
But ten clones of a deleted source of 4 MiB, each with 100 bytes changed in every MiB, took 40.2 MiB on the repaired node instead of 4.1. A disk replacement could so fill the new disk, which is worse than the bug.
Writing back only when the first clone is deleted would postpone the same cost. The receiver cannot limit it to that clone's own rows, because a difference does not show which of the two has changed.

## Tests

`TestRegressionRepairBasesNoRelativeOnACloneBesideItsSource`, `TestRegressionDeletedCloneLeavesTheFilesOfItsSibling` and `TestRowsOfADeletedCloneLeaveTheBaseOfItsSiblings`.
