# An idle reader with `immutable=1` or `nolock=1` kept its pins

A model that tested the operator's tools found that an idle connection to `snapshot=LABEL&immutable=1` read all rows long after the snapshot's deletion, and blocked `node drain` until its close.
`mode=ro&nolock=1` blocked a drain too. In 0.2.0 a drain did not wait for readers. The deleted rows did not stay in the nodes' files.

## Cause

With either parameter SQLite never calls `xUnlock`, which ends a read. The client renewed the pins of that read indefinitely.

## Fix

At the end of the open of a read-only connection, `picket_enable_locking` resets the fields of SQLite's pager that these parameters have set. The connection then behaves as one without them.
It does so only if the URI has one of them and the fields have exactly the expected values. An unknown pager layout keeps the earlier behaviour.

| Option | Result |
|---|---|
| Refuse `immutable=1` for snapshots too | Rejected: programs for 0.2.0 use it |
| Change the URI in `xOpen` | Rejected: the newest SQLite reads `immutable` before that call |
| End the read after an idle period | Rejected: SQLite would still answer from its page cache after the deletion |
| Reset the pager's fields | Chosen |

The first version made `PRAGMA journal_mode=WAL` fail with `SQLITE_READONLY`, which SQLite ignores without locks. Such a connection now treats that PRAGMA as a query, unless it has attached databases, for which it may be meant.

## Cost

Each transaction of such a connection asks the nodes, and so fails in an outage. With attached databases, a PRAGMA that would change its journal mode to or from WAL fails, as with `mode=ro`.

## Tests

`test/sqlite/unlocked_reader_test.go`.
