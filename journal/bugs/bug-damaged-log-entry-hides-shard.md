# One damaged entry in all three shard logs makes the shard unreadable (open)

Found by a model that checked every promise before the release, in two of two runs. Release 0.3.0 has it too.

**How it showed.** One byte of a row was changed in the shard log of all three stopped nodes. After their start, other blocks of that shard gave `SQLITE_IOERR` too, and `db check` listed the shard. No answer was wrong.

**Cause.** A replica cannot tell which blocks a damaged entry has changed, so it returns to the version before that entry. With the same damage on all three, none has the version that reads require.

**Cost.** None, since nothing has changed.

**Test.** `TestKnownBugDamagedLogEntryAffectsOtherBlocks` is expected to fail. `TestDamagedLogNeverServesStaleBlocks` shows the lower version on one replica.

## No fix in the stored format

Only the entry names its blocks. Later entries repeat the shard's header, and the files have valid checksums for the earlier content.
A change of block 13 and a change of block 40 leave disks with equal bytes once the entry's sector is lost. `TestLostLogEntryLeavesNoTraceOfItsBlocks` compares their logs.
A replica that served either block at the later version would give a wrong answer on one of those disks. The same holds for every block of the shard, and the commit log is trimmed by then.

Two partial fixes for a single changed byte were tried outside the store:

| Attempt | Result |
|---|---|
| Parse the damaged entry, and accept it if at most one delta fails its block's checksum. Only that block is lost | Wrong answers. Of 2,655,825 changes of one byte in 20 entries of eight deltas, it accepted 2,427,202, and 3,382 of those left a changed block with its old rows. In 3,380 the byte was a block's index, and in 2 a later delta vanished |
| Search for the byte that restores the entry's checksum | The time is quadratic in the size. From the measured time of a hash, it is 0.25 s for 4 KiB and nearly two hours for 1 MiB, during a node's start. It does nothing for two bytes or a sector |

A fix needs a second list of each entry's blocks in another sector, which changes the format and helps no existing log. The damage takes three disks, and the promise covers one in a group.
