# A restore added the snapshot of an earlier database

A model that tested backups deleted a database with its snapshot, reused the name, and deleted it again. The restore of the second database had the snapshot of the first.

A deleted database regains the snapshots whose deletion is recorded after its last state, but `create` recorded deletions last. It now records them first.
The passes of a service have no such order, so the pass of a reused name records the deletions of its snapshots before it adds its point.
Storing the time of the listing in the deletion was rejected, because a service can add the point before its next listing.

A snapshot that was deleted [just before the last commit](bug-backup-snapshot-deletion-is-late.md) needed another fix.

**Cost.** The first pass of a reused name lists all series.

**Tests.** `TestDeletedDatabaseRegainsNoSnapshotFromBeforeItsLastState` and `TestServiceRecordsTheDeletionOfSnapshotsBeforeThePointOfAReusedName`.
