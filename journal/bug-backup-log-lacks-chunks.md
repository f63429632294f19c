# The backup's log lacked every transaction in chunks

A model that read the journal listed this. A transaction above 3 MiB, or far less under memory pressure, is stored in chunks, and its record only indexes them.
The owner omitted that record. Until the next restore point, a restore lacked it and all later commits, and no time in between was restorable.

The owner now copies the chunks as it uploads them, and forwards them with the record. The rule: **the log has a record only with every chunk that it indexes.**
The service and a restore compare the chunks with the checksums in that index, which the record's chained checksum covers.

Chunks take only the first half of the owner's 32 MiB of queues. A full destination, or one whose request has timed out, drops records with chunks first.
A service of release 0.3.0 does not get them, and closes the gap as before.

With `file://` on a loaded machine, three transactions of 5 MB were restorable after 0.8 to 1.2 s, without a pass.

## Chunks displaced other commits

A model that tested the fix found two regressions.

- In an outage of the bucket, chunks filled the service, and the refused record blocked its owner's others. Chunks now get half of the service's memory, and an owner drops them after a refusal. The other records can thus have only 128 MiB.
- At 20 Mbit/s, small commits waited behind up to 32 MiB of chunks. After each request with chunks, the records of other databases now go first.

The tests are `TestChunksLeaveRoomForOtherRecords`, `TestRefusedChunksAreDropped` and `TestRecordsOvertakeOnlyTheChunksOfOtherDatabases`.

## What remains

- A record still waits for a request with chunks that is in flight. If its process exits first, only the next point has that commit. A second connection for chunks was not built. `TestKnownBugChunksInFlightOutlastTheCloseOfAnotherDatabase` shows it.
- A record and its chunks travel in one message and are stored in one run, so the limit is 7 MiB. Fragments in both would move it to the owner's memory bound, and were not built.
- A new owner that recovers such a record has no copy of its chunks, and neither has one that settles a commit with an unknown outcome after its transaction has ended.
- The commits of a process that exits while no service runs are still missing.

The service cannot rely on the nodes' logs for these. A checkpoint frees the records and chunks, and an owner makes one after each commit in chunks, and at its close.
Holding them for a service that is slow or absent would fill the log's space, and commits would then wait for the backup. That was reasoned, not built.

**Cost.** While a service runs, an owner copies up to 7 MiB of each large transaction, also of one that then exceeds the limit. The time of that was not measured.
A close after such a commit can use more of its 0.5 s. On a link below 0.7 MiB/s, each such record can delay the others by 10 s. The log grows by those pages, and needs fewer passes.
The wire protocol and the runs gain a field.

**Tests.** `TestLogHasTransactionsInChunks`, which also shows the limit, `TestRecordsWithChunksAreRestoredAfterARegrouping`, `TestRecordWithOtherChunksThanItsIndexIsRefused`,
`TestRecordIsForwardedOnlyWithAllItsChunks`, `TestChunksDisplaceNoOtherRecord` and `TestChunksThatTimeOutBlockNoOtherRecord`. `TestClaimsHoldOnAFaultyBucket -row-count 4000` passed three seeds.
