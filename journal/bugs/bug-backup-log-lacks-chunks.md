# The backup's log lacks every transaction in chunks (open)

A model that read the journal listed this. A transaction above 3 MiB, or far less under memory pressure, is stored in chunks, and its record only indexes them.
The owner omits that record. Until the next restore point, a restore lacks it and all later commits.

## The owner reports the gap

If no commit followed, only the service's next listing found the gap: after up to 5 s, or 40 s with 40,000 databases. The owner now sends the record's position without a payload.
The service treats that like a record that does not follow its log, so the same limits space the passes. The report is never stored, and a service of release 0.3.0 gets none.

On a busy machine with three nodes and `file://`, twelve transactions of 5 MB were restorable after 1.2 to 1.8 s. With an owner or a service of release 0.3.0, twelve took 1.3 to 2.8 s, by the phase of the listing.

**Cost.** A transaction of 4 MB every 0.8 s for 20 s uploaded 109 MB in 17 passes, and 31 MB in 5 before, in one run each. One more flag in each forwarded log of protocol version 5, and about 100 bytes for each large transaction. Large transactions that are 1 to 5 s apart now each get a point, for which the nodes read the database.
The open bug costs the commits since a large transaction if the cluster is lost before the next point, and the states between the two.

**Tests.** `TestLargeTransactionGetsAPointWithoutAListing`, `TestGapIsReportedOnlyToAServiceThatKnowsIt`, `TestGapReportsReplaceNoChainOfRecords` and `TestGapReportSharesNoLogWithRecords`.

## A fix that was undone

The owner copied the chunks as it uploaded them, and forwarded them with the record, up to 7 MiB in one message. The service and a restore compared them with the record's index.
Three transactions of 5 MB were restorable after 0.8 to 1.2 s without a pass, and 48 random steps restored exactly from the log alone. Commits 480688f1 and 440607ce have the code.

A model that tested it found four regressions, each beside transactions of 5 MB:

| Situation | Result | Before |
|---|---|---|
| The bucket refuses writes for 100 s | Chunks filled the service, and 32 of 39 commits of another database were never restorable. A second version fixed this | 0 of 39 |
| 20 Mbit/s to the service, and the process exits | 4 of 4 small commits waited behind a request with chunks, and missed the log | 0 of 4 |
| No fault | The owner took 197 MiB, and the manual allows 178 | 94 MiB |
| The service is killed after 10 s without its bucket | Retained chunks had evicted all 26 records of another database | 0 of 27 |

Those lose commits of databases that have no large transaction, while a pass closes the old gap within seconds for a small database. So the fix was undone.
Chunks need their own connection, and their own memory within the owner's budget and in the service.

## Other options

The service cannot rely on the nodes' logs. A checkpoint frees the records and chunks, and an owner makes one after each commit in chunks, and at its close.
Holding them for a service that is slow or absent would fill the log's space, and commits would then wait for the backup. That was reasoned, not built.

The same holds for a process that exits while no service runs. Its checkpoints have replaced its records, so their states then exist nowhere. Keeping them takes unbounded space, or a wait for the backup.

`TestKnownBugLogLacksTransactionsInChunks` is expected to fail. It replaces the claim of `TestLogHasEveryCommit`, whose large transaction also left a gap at any size, because its service is paused.
