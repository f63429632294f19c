# The repair of a damaged database dropped its snapshots

A model that tested the operator's tools followed the manual after `node abandon`: it deleted a damaged database with its intact snapshots, and restored it. The restore succeeded without the snapshots, and a prune later erased them.
Beside two services, a restore within seconds of any `db delete --with-snapshots` could omit them too.

A restore keeps deleted snapshots only for a database whose deletion is recorded. The damaged one had no point since the loss, so it did not count as deleted, but its snapshots did. Two services recorded the deletions in any order.

The pass of a missing snapshot now looks at its database. It waits for a running delete, records the deletion of a missing database first, and fails if that does not count as deleted.
Keeping every snapshot that was deleted after the last commit was rejected: an idle database would regain those that were deleted on purpose.

If an application creates the name again before the restore, the snapshots count as deleted. A restore with an earlier `--at` returns them for the retention, and then reports their erasure.
That was left, because the operator has deleted them; `TestReusedNameOfALostDatabaseKeepsItsSnapshotsForTheRetention` checks it.

The wait for a running delete has no test.

**Cost.** One more request to the nodes for each deleted snapshot, and a listing and a read if its database is missing. The snapshots of a database that may be lost stay as long as it does.

**Tests.** `TestDatabaseThatDoesNotCountAsDeletedKeepsItsSnapshots` and `TestDeletionOfADatabaseIsRecordedBeforeThoseOfItsSnapshots`.
