# The first use of SQLite's pager had faults of its own

A model that tested [that change](bug-locking-mode-conversion-fails.md) found them, with Python, debug builds and a memory checker.

| Fault | Cause | Fix |
|---|---|---|
| An acknowledged commit of another connection was lost | The VFS ended a hidden transaction by writing the pager's state, and left an unfinished journal open. Its later playback was stored | SQLite ends that transaction itself, after a request for an invalid page. The sync of a rollback is never stored |
| A refused `COMMIT` kept the local half | A WAL that opened late and then became exclusive got no guard | `xLock` installs it too |
| A refused `PRAGMA journal_mode=WAL` changed a local file in `MEMORY` mode | SQLite writes that change without a journal | The guard tests for a closed journal, not for `OFF` |
| Reads failed after a `ROLLBACK` of two databases | Its sync was refused like a commit | `changeCountDone` tells the two apart |
| A guard used a closed connection during a backup to a shared cache | A backup does not update `BtShared.db` | The guard only compares that pointer with those of the Picket writers |
| A backup gave `SQLITE_SCHEMA` after a [hidden end](bug-exclusive-mode-hides-transactions.md#the-pragma-inside-a-transaction) | Only statements restart | An owner with a valid lease continues under its shared lock |
| A debug build aborted after a hidden end | The journal stayed open | SQLite's own unlock closes it |
| A connection stayed failed after an outage and a hidden end | SQLite's check for a hot journal failed first | `xFileSize` completes the end too |
| A crash with `empty_result_callbacks` and an ignored PRAGMA | The row was NULL | It is skipped |
| A `Pager` with one more flag was accepted | Padding hid it | `useJournal` and the padding are checked |

Removing the page getter was considered, and would bring back stale reads without an error.

## Cost

After a hidden end, a backup still fails once with `SQLITE_SCHEMA` if the connection is read-only, has rolled back a write, or must renew its lease first. It copies no stale page. A fuzzer got that error once from `sqlite3_blob_open` too, after a reset of the schema.

## Tests

`pager_test.go`. The closed connection, the abort and the two layouts were checked only with the finder's scripts, which need special builds of SQLite.
`TestOpenStatementReadsNoRevokedCommit` covers the revocation of a published WAL commit, which a refusal in the first database no longer reaches.
