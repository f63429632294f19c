# A prune deleted data that restores needed

Models that tested backups, other systems' bug reports and the assumptions about S3 found these:

| A prune deleted | Because | Now |
|---|---|---|
| The intact runs of a damaged bundle | The bundle had left the retention, but the point before it had not | The bundle stays until each affected series starts after it |
| New points | The listing was not sorted | Complete listings are sorted, and writers refuse the bucket |
| All old layers | A stopping server listed no point | An empty listing needs the next key of the backup as proof |
| The last intact point | Its successor was damaged | The successor's own layers are read first |
| Commits that only the backup still had | The cluster had lost them, and a later point existed | That point says so, and only `--discard-lost` or a deletion passes it |
| The whole retention | The service's clock had stepped forward | Its cutoff follows the monotonic clock at most |

Repeating an empty listing was rejected: behind a load balancer, both replies can come from the stopping server.
[Other clocks](bug-backup-wrong-clock.md) reveal one that is wrong from the start. The guard against a step has no test, since a test cannot step one process's clock.

The loss of commits is detected by an LSN that has not risen, by two timelines in the log, or by a history that lacks the newest point. That [missed some losses](bug-backup-misses-loss.md), and [reported false ones](bug-backup-false-loss-notice.md).

**Cost.** Each layer is downloaded once more in its life. An empty listing takes two requests.

**Tests.** `TestDamagedBundleStaysWhileARestoreNeedsIt`, `TestUnsupportedBucketIsRefused`, `TestFalseAbsenceNeitherShortensARestoreNorMisleadsAPrune`, `TestCreateAndPruneDoNotRelyOnADamagedLayer`, `TestOnlyARollbackOrAForkCountsAsALoss` and `TestBackupFollowsARestoreOfAllDisks`.
