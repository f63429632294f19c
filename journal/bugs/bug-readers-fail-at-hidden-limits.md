# Readers and exports failed at limits that no document had

Found by models that tested backups, limits and recorded histories. Each gave `SQLITE_IOERR` in a healthy cluster.

| Trigger | Cause |
|---|---|
| 256 open transactions at different checkpoints | A limit on pinned versions, because each changed block was added to every one |
| 200 such transactions and an update of 48 MB, or one and 4 GiB | A limit of 2^20 saved blocks, which counted a block once for each version |
| A shard shrinks by over 256 MiB | A limit on the delay of that batch |
| All replicas of a shard move | A former replica dropped the shard with its pins |

## Fix

A changed block is saved only in the newest version, and a read follows the later versions to the first saved copy. A released version passes its blocks to its predecessor.
The work for a change no longer depends on the number of versions, so that limit is gone, and saved blocks may take half of the disk.
A shrink saves its whole tail. Postponing the truncation would avoid that copy, but every fold and read would need two extents.

A former replica keeps a pinned shard. Alone, that let a busy reader of an idle database block a drain forever, because it renews one pin for all its transactions. A new transaction now replaces a pin that has a former holder.

An export and a transaction on a database of 2.9 GiB, on three local nodes, both returned the first state after an update of a third of it, a `DELETE` of 96%, a `VACUUM` and three added nodes.
The slowest of 2,000 commits after the `VACUUM` took 40 ms.

## Cost

The checkpoint of a large shrink waits for the copy of its tail while a reader is open. A drain waits for open read transactions. A read at an old version makes one lookup for each later one.

## Tests

`TestManyPinnedVersionsShareSavedBlocks`, which replaces the test of the limit, `TestPinSurvivesLargeShrink`, `TestPinsSurviveReleasesInAnyOrder`, and `reader_move_test.go` in the simulation.
`TestSavedBlockLimitEndsOnlyLargestPin` has a limit of 3 instead of 4, since a block now counts once.
