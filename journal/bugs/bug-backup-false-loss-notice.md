# The backup reported a loss for a database that was only opened

A model that tested backups restored all disks, and the prunes of a database without a lost commit then failed. An open and a close append records, and the backup compared only positions.

A pass that suspects a loss now compares the database's content with the end of the backup's log. If a service has logged the new history too, the replaced records are read, and count only if they have a payload.

A database that changes before any pass or service sees it still gets the notice. No record links its state to the log, and the nodes keep no earlier checksums, so [the backup alone cannot decide](bug-backup-misses-loss.md#no-fix-within-the-backup).

**Cost.** Such a pass can extract the database in `$TMPDIR`. If that fails, the notice stays.

**Tests.** `TestLostRecordsWithoutPayloadAreNoLoss` and `TestRestoreOfDisksIsALossOnlyForChangedDatabases`. `TestKnownBugChangeAfterARestoreOfDisksCountsAsALoss` shows the rest.
