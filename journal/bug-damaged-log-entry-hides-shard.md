# One damaged entry in all three shard logs makes the shard unreadable (open)

Found by a model that checked every promise before the release, in two of two runs. Release 0.3.0 has it too.

**How it showed.** One byte of a row was changed in the shard log of all three stopped nodes. After their start, other blocks of that shard gave `SQLITE_IOERR` too, and `db check` listed the shard. No answer was wrong.

**Cause.** A replica cannot tell which blocks a damaged entry has changed, so it returns to the version before that entry. With the same damage on all three, none has the version that reads require.

**Why it stays.** No fix was attempted. One would need a list of each entry's blocks with a checksum of its own, which changes the format. It takes three damaged disks.

**Cost.** None, since nothing has changed.

**Test.** None expects the failure. `TestDamagedLogNeverServesStaleBlocks` shows the lower version on one replica.
