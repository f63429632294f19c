# After a restore of all servers, another import was taken for the lost one

Found by a model that tested the core. A name was imported or cloned after the disk snapshots, and a process read it. All servers were restored, and the operator repeated the import with other content of the same size.
That process then returned lost rows, also through a new connection. Its commits were deltas against the lost blocks, which corrupted the database on all replicas. Release 0.2.0 has the bug too.

## Cause

A cache is kept if the log has the position at which it was filled. A position's checksum covers every record, but the content of a bulk load is in no record. The intent had only the size.

## Fix

The intent ends with the owner's random token, so the checksums of two loads differ from there on. A hash of the content would not do for a clone, which never reads it.

The other kinds of record were checked. Deltas and chunk indexes cover their content, and the others change no block or leave an empty database.

## Cost

Eight bytes for each import, clone or snapshot. Release 0.2.0 ignores them.

## Tests

`TestSurvivingCacheIsNotUsedForAnotherBulkLoad`.
