# A restore succeeded with an older or a foreign state

Models that tested backups, other systems' bug reports and the assumptions about S3 found these:

- A service that had refused a recreated cluster still stored its log, whose checksums continued the old point. It now announces itself only to the backup's cluster, and accepts only records of that cluster's timelines.
- A service kept writing to a backup that had replaced its own. Each write is now bound to the descriptor.
- The S3 library reports a proxy's plain 404 as `NoSuchKey`, so a reader took a bundle for regrouped. Only an S3 error document counts now, and a reader lists again before it omits an object.
- Unsorted listings selected another point. Readers sort them. Writers refuse such a bucket, and one that ignores `If-None-Match`.
- After a clock had been ahead, later points had times in the future, and `--at` skipped them. It now fails for such times while those points are still in the future. The order of times alone cannot tell which of two readings was wrong.

**Cost.** A command that writes to S3 starts with one listing and one refused write. The path gains eight empty objects.

**Tests.** `TestServiceOfAnEmptiedClusterStoresNothing`, `TestServiceWritesOnlyToItsOwnDirectory`, `TestFalseAbsenceNeitherShortensARestoreNorMisleadsAPrune`, `TestUnsupportedBucketIsRefused` and `TestRestoreFailsBeforePointsThatAClockHasPostdated`.
