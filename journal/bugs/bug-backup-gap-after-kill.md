# A killed backup service left a gap in each busy database

A model that read the journal listed this. A service acknowledges records a second before it stores them, and owners then forgot them. The passes that closed the gaps run at 40 a second.

Each reply now has the service's process ID, and the numbers of its latest and its stored bundle. An owner retains records until theirs is stored, and sends them again if the ID changes or the member leaves.
An idle owner asks for that receipt once a second. A close still waits only for the acknowledgement, so a process that exits in the second before a kill leaves a gap.

**Cost.** An owner holds one or two seconds of its records, within its existing 32 MiB for destinations, and sends one or two empty requests after its last commit. After a restart of the service, the log can have those records twice.

**Tests.** `TestOwnerResendsWhatAKilledServiceHasNotStored`, `TestUnstoredRecordsOutlastTheKillOfAService`, `TestRetainedRecordsCostBoundedMemory` and `TestReceiptCoversOnlyStoredRecords`.
