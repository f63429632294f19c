# Readers' pins made commits fail for space

**Found by** a model that tested heavy use by several tenants. Eleven read transactions kept 390 MiB on each node, and another tenant got `SQLITE_FULL`.

**Cause.** The undo file can take half of the disk. Pins ended only while their own shard saved another block.

**Fix.** Before a chunk is written, and before a shard checks for space, `ReclaimPinnedSpace` ends the oldest pins of the largest shards and punches their pages out at once. It ends none if the whole file is too small to restore the reserve, since the write would fail anyway.

**Cost.** Such a reader loses its transaction, although a state should last as long as that. A full disk cannot both keep it and take the write, and the other choice lets a read-only certificate stop every writer. `TestKnownBugFullDiskEndsPin` shows it. A file system without holes returns the space only when the last saved block is released.

**Tests.** `TestPinsEndBeforeWriteIsRefusedForSpace`.

## A regression of the fix

A model that tested the fix lost a pin although no write would have been refused: a fold asked for the free space only to choose its mode, and that question ended pins. Only a check that would refuse a write ends them now. The test has that case too.
