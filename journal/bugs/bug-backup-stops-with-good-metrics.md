# The backup stopped while its metrics stayed good

Models that tested backups and the assumptions about S3 found four routes. `healthy` was 1, `lag_seconds` 3, and `verify` passed, but a restore lacked every later commit.

| Trigger | Cause | Fix |
|---|---|---|
| An unmount of 2 s | Bundles went to the directory below the mount, and counted as stored | Each operation checks the descriptor in the directory that it then uses. S3 reads it before and after each write |
| Services on a backup and on its copy | The group's name came from the salt, so they divided the databases | The name includes the location |
| Two first points | Each writer had its own key, and the delayed, older state had the higher number | First writers reserve one number |
| A name created again after a restore of disks | A log from LSN 0 passed for complete without a point | A log counts only after a point |

The common cause is that the service trusted its memory. It now audits each database in rotation with the restore's code, and writes a new point if the bucket has less than it claims.

An open `os.Root` for the life of the service was rejected: it makes `umount` fail, and refuses a `log` that is a symbolic link.
One limit remains in the group's name. Two copies on different network file systems with the same path, inode number and birth time would still share it.

**Cost.** Two more reads for each write to S3. One more write, listing and deletion for each new series. Audits use up to 20 reads a second of each kind, and download a large database once a day.

**Tests.** `TestServiceWritesOnlyToItsOwnDirectory`, `TestServicesOfABackupAndItsCopyEachTakeAllDatabases`, `TestDelayedFirstPointHidesNoLaterOne`, `TestLogWithoutAPointNeedsAPass` and `TestServiceReplacesWhatTheBucketHasLost`.
`TestClaimsHoldOnAFaultyBucket` runs seeded histories of real processes on a faulty S3 gateway, and compares every claim with a restore. Three of its first four seeds fail on 0.3.0. A seed takes about 50 s.
