# A deleted database regained a snapshot that was deleted before its last commit

A model that fixed the backup listed this from reading. A service recorded the deletion of a snapshot at its next round, but a commit at once. So their order could be reversed for 5 s.

`snapshot delete` now reports its time through the forwarder, and the service records the deletion with that time.
Forwarding every deletion was rejected. `db delete --with-snapshots` appends its barrier just before it deletes them, and the barrier's time can be late, so the last state would lose its snapshots.

Without the report, as from release 0.3.0 or a killed command, the deletion has the time of the round, like any change in a gap of the log.

**Cost.** `snapshot delete` waits up to 0.5 s more for a service.

**Tests.** `TestServiceRecordsTheDeletionOfASnapshotWithoutAListing`, `TestDeletionHasItsReportedTimeUnlessThePointIsLater` and `TestDeletionIsReportedOnlyToAServiceThatKnowsIt`.
