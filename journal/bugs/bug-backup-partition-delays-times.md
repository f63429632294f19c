# Commits had late times after a partition from the backup service

A model that tested backups dropped an app server's packets to the service for 20 to 75 s. `list` showed an interval there, but `restore --at` gave an earlier state.

A service dates records by the arrival of their request, unless that has a bound of the service's clock from an earlier reply. A process had none before its first reply and after each failure.
The bound was also useless after a delayed request, and after hours without one. TCP delivers a request when the partition ends, so its records got that time.

An owner now sends an empty request first, unless its bound is accurate to 0.5 s. Keeping the bound across failures would have fixed only one of the four cases.
The bound also names the service's process. A restarted service has another clock after a step, and an old bound could antedate records. That was found by reading.

Records are still late if both the empty request and the next one are delayed, by the shorter of the two delays.

**Cost.** One more round trip to the service for a process's first records, after a failure or a slow request, and after 4 idle minutes. It counts toward the 0.5 s that a close waits.

**Tests.** `TestPartitionFromAServiceDelaysNoRecordTime`.

## Two regressions

A model that tested the fix found both.

- **A restart, then a partition.** The new process ignored its predecessor's reading and dated the records by their arrival, 1.5 s late within a listed interval. It now refuses the request, and the owner measures again at once. That costs two round trips after a restart.
- **Short-lived processes.** At round trips of 130 to 150 ms, the empty request outlasted a close, and only 1 or 2 of 8 commits reached the log. A longer wait would break the bound of 0.5 s. So after 0.4 s a close sends a copy that is marked as late, and 8 of 8 are restorable. If the process exits before the exact copy, `list` shows a gap before such a commit. Deletions and records with chunks get no late copy.

**Tests.** `TestClockOfAnotherProcessDatesNoRecord`, `TestRefusedReadingIsReplacedWithoutADelay` and `TestFlushSendsALateCopyIfTheClockMeasurementIsSlow`.
