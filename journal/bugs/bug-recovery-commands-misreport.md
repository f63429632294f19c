# Recovery commands and the status reported what had not happened

Models that tested the operator's tools, and one that checked the promises under faults, found four cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `node abandon --force` said `nothing has changed` after it had given up the disks | The leader crashed after the commit. The result was only in its memory, and the next leader found no waiting group | The attempt's ID, which the history keeps, starts with the request's token. The next leader finds it, and computes the report from the map and two surveys | `TestRecoveryIsReportedAfterAnElection` |
| `restore-map` of release 0.2.1 reported success, and the map stayed frozen | It sends the map without its history, so the new timeline covered no node | The leader refuses a map of cluster version 3 without timelines | `TestMonitorsThatLostTheMapWaitForRestore` |
| `restore-map` restored an older map, and then said that nothing was left to restore | A node that was added after the snapshots is in no restored map and not in `admin.json` | The leader reports the addresses of the conflicting nodes. The command asks them, and without `--force` needs their answers | `TestRestoreMapAsksANodeThatWasAddedAfterTheSnapshots` |
| The status called an empty disk old, and suggested `accept-old-disk` | The map keeps the record of an earlier restore, and the status applied it to any awaited process | The node reports whether it has an old copy | `TestStatusCallsNoEmptyDiskOld` |

For the first case, the command could have compared the recoveries in the history from before and after its request. It would then know that some recovery was committed, but not whose, and would have no list of the damage.

## Cost

Two attempts for one request share 32 of the 64 bits of their IDs, so 31 random bits tell them apart. `MonitorReport` and `NodeReport` gain a field in `picket/5`.
