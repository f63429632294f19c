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

## Clones without their source

If the source is deleted or shares less, the clones still start from each other, because a thousand whole copies could fill the disk. The first one's rows are then in the shared base, under the others' deltas.

After its deletion, the node copies each window with bytes that all remaining users have replaced to a new frozen file, with zeros for those bytes. Each user then commits an image with that file, and the old windows are freed.
No frozen file changes, so no cache can be stale, and a crash leaves each user with the old or the new image. A copy also no longer takes the small deltas of a sibling.

That costs up to one more write of the base, a fold of its users, and up to 256 MiB of space meanwhile. It also follows the deletion of a clone that has clones of its own. The time was not measured.

## What remains

A copy still shares run files above 1 MiB with the sibling that it starts from, and those can have that sibling's rows. `TestKnownBugCopySharesLargeRunFilesOfASibling` shows it.
Rows also stay while the disk is full, if the deleted clone's name is in use again within seconds, and in a window that was copied while a clone of the deleted one still needed them.
`TestKnownBugReusedNameKeepsRowsOfADeletedClone` and `TestKnownBugCopiedWindowKeepsRowsOfADeletedClone` show the last two.
Sending the frozen base and the differences separately would end all of these, but would store those run files once for each clone.

### An attempt that was discarded

A model made a copy that starts from another clone end like a replacement, which writes back every window with a difference and erases the logged deltas. The deleted clone's rows were then gone in that test.
But ten clones of a deleted source of 4 MiB, each with 100 bytes changed in every MiB, took 40.2 MiB on the repaired node instead of 4.1. A disk replacement could so fill the new disk, which is worse than the bug.
Writing back only when the first clone is deleted would postpone the same cost. The receiver cannot limit it to that clone's own rows, because a difference does not show which of the two has changed.

### An attempt that was undone

Commit `6a903fbe` zeroed, after a deletion and after each start, every byte of a frozen base that all remaining users had replaced by a delta. That needed no space and no new transfer, and passed its tests.

A model that tested it got the deleted clone's rows from a later clone, in 38 of 50 rows. The read cache and the adoption of a relative's files both assume that a frozen file never changes: the cache kept the old block with its old checksum, while the adoption saw the zeros on disk and stored no delta. A commit on such a page then damaged all three replicas.

A count of erasures in the cache's key would close that route. It was undone instead, because the old bug returns no row, and because another lead, a power loss between the write of a block and of its checksum, had not been run.

## Tests

`TestRegressionRepairBasesNoRelativeOnACloneBesideItsSource`, `TestRegressionDeletedCloneLeavesTheBaseOfItsSibling`, `TestRowsOfADeletedCloneLeaveTheBaseOfItsSiblings`,
`TestErasureChangesNoFrozenFile` and `TestErasureSurvivesFaultAtEveryOperation`.
