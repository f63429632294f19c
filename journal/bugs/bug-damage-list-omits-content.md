# A recovery listed no damage for a database that had lost content

Found by the simulation's incident seeds, and by a model that read this journal. `node abandon` listed no database, although it gave up every copy of a large commit's chunk. The status and
`db check` did not know of it afterwards either. Its prediction also omitted a bulk load without a checkpoint, and a block that was bad on the only remaining replica.

## Cause

The survey had the records, the stored checkpoints and the versions of the shards. A record of a large commit or a bulk load only names its content, which other disks may hold, and a replica's version says nothing of its blocks.

## Fix

The survey also has each log's chunks, the chunks that its records index, the checkpoint that a bulk load implies, and the damaged shards. A lost chunk raises the required LSN beyond the end of
the log. The database is then damaged as after a lost record, so opens, readers, the status and `db check` needed no change.

Only a record that an open would use counts. One that a checkpoint has passed or a later owner has replaced can stay on a member long after its chunks are gone.

A model that tested the fix saw in the code that a new owner can write during the survey of a group that still has a majority. So the records come from one survey, and the chunks from a second (`TestChunkOfARunningOwnerIsNotLost`).

Comparing chunks in each audit was rejected without a build. Every status would read the indexes from the disks, and only a recovery can lose all copies of a chunk while its group continues.

## Cost

A forced recovery makes one more survey. The survey reads each chunk index above a checkpoint, and the format of that index has moved to package `wire`. The prediction also lists a database whose remaining replicas of a shard are all
damaged, although repair can combine them if the blocks differ. `db check` decides that after the recovery.

## Tests

`TestLostChunksAreListed`, `TestLostContentIsPredicted` and `TestLostChunksOfAReplacedRecordAreNoDamage`. The operator of the incident seeds no longer searches for lost chunks by opening every database.
