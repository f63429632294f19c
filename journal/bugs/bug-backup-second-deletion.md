# A service never recorded the second deletion of a name

A model that tested the operator's tools reused deleted names for 2 s, while `create` or a second service gave them a point. After 73 s the backup had no deletion, and `restore --all` brought the databases back.

The service of a deleted series remembered that its last pass had found no database, and audited only series with one. No listing had shown the name meanwhile.

A service now also audits the series without a database, in a rotation of their own, and starts a pass if the newest point is a state. A service that has added a point also keeps that series until it has recorded the deletion.
The tombstone in the listing was rejected as evidence, because a purge can drop it between two rounds.

After a point of `create`, the deletion is recorded with that audit: after 10 s, or 0.3 s for each deleted database.

**Cost.** Up to three listings and three reads a second while the backup has deleted databases.

**Tests.** `TestServiceRecordsTheDeletionOfADatabaseThatItHasNeverListed` and `TestMemberKeepsADeletedDatabaseUntilItHasRecordedTheDeletion`.
