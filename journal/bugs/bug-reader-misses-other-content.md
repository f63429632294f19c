# A reader did not notice that its name had other content

Found by models that tested backups, the connectors and the extension. None of the cases needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| After `snapshot delete` and `snapshot create` with one label, an open connection read the new snapshot | A snapshot's reader followed its name as any reader does | It remembers the version of shard 0, which is the LSN of the snapshot's bulk load, and fails for good if that changes or the name is gone |
| After an import with another FTS5 `rank`, queries kept the old order | The shown schema cookie followed only `sqlite_schema`. FTS5 has a cookie of its own, which was equal in both files | The hash also covers each virtual table's `_config` table, and the node size of an R*Tree, which had the same fault |
| After an import with another text encoding, every statement failed, and `picket_check_connection` answered `ok` | SQLite sets `DBFLAG_EncodingFixed` when it reads a schema, and no call clears it | The connection fails for good with that cause, so a pool replaces it. It cannot follow |
| After a direct `xFileSize`, the next transaction missed commits | That call started a read that nothing ended, and `xLock` then took the read for current | Each `xLock` of a reader reaches Go. A direct `xFileSize` or `xRead` outside a transaction ends its own read |

## Options that were not built

- A snapshot's position is no identity, because any open of the name adds a barrier. LSNs never fall, also after a purge, so the version is one.
- Raising the cookie whenever an import cannot be excluded would raise it at every commit: an import over existing content is an ordinary commit.
  Each retry of a statement could then see another cookie, until SQLite gives up with `SQLITE_SCHEMA`.

FTS3 and FTS4 take their options from the schema, and FTS5 checks its cached structure against `PRAGMA data_version`. A virtual table from elsewhere that caches other tables' rows must check that too.

## Cost

After each change, a reader also reads one page for each FTS5 table and one path for each R*Tree, usually from its cache. If one is unreadable, it reloads the schema instead of failing.

## Tests

`TestSnapshotConnectionEndsWithItsSnapshot`, `TestReaderNoticesReplacedOptionsOfVirtualTables`, `TestReaderFailsAfterAChangeOfEncoding` and `TestFileSizeKeepsNoStateOfAReader`.
