# One lost reply or unreadable object blocked restores and passes

Models that tested the assumptions about S3, other systems' bug reports and suspicions from reading found these:

| Fault | Effect | Fix |
|---|---|---|
| A repeated write of a marker, after a regrouping | The marker reported a lost bundle | A regrouping first stores a receipt with its bundles' keys |
| An object that the storage cannot read | Every restore failed, and `create --full` too | It counts as damage if the descriptor can be read, and so fails only the restores that need it |
| A download that is cut, or a write that gets 409 | The command failed | Both are repeated |
| A repeated write of a manifest | The point got no summary | The writer recognizes its own object |
| A command of root on a `file://` backup | The service could not read the new files | They go to the descriptor's owner |
| Databases that had grown in the log | `restore --all` overfilled `$TMPDIR` | It reserves the largest size in the log |

The first fix covered only bundles. Four of 60 seeds of `TestClaimsHoldOnAFaultyBucket` then showed the same for a pruned segment. A rewritten segment now gets a receipt too, and `verify` ignores the marker of an expired one.
Delaying the deletion of bundles was rejected, because a service repeats a write for as long as an outage lasts.

**Cost.** One more object for each regrouping, for a day. A restore into a cluster reads the directories of the segments twice.

**Tests.** `TestRepeatedMarkerAndUnreadableBundleBlockNoRestore`, `TestFalseAbsenceNeitherShortensARestoreNorMisleadsAPrune`, `TestRepeatedMarkerOfAPrunedSegmentIsNoDamage`, `TestSuperuserGivesNewFilesToTheOwnerOfTheBackup` and `TestMaxSizeIncludesGrowthInTheLog`.
