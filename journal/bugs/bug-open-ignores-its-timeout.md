# An open ignored its lock_timeout or its context

Found by a model that reran the documented exceptions, and by one that tested the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| Behind another thread's open with 60 s, an open with `lock_timeout=1s` gave `SQLITE_BUSY` after 60 s | A process makes one open of a name at a time, and only a timeout of 0 was exempt from waiting for it | At its own timeout the waiting open asks for the owner, and fails if that is another process. Otherwise it asks again every second |
| During an outage, the driver's open with a context of 200 ms returned after 3 s | Joining an open database waits for its lease, without a context | That wait runs in a goroutine, which the open abandons |

SQLite's own open, which follows in the driver and reads the schema, had no context either. It now runs in a goroutine too, which closes an abandoned connection.

A default open behind a longer one waits for the whole default timeout, because it does not watch the owner's renewals itself. The cost is one round trip for such an open, and up to two goroutines for each open of the driver.

`TestOpenDoesNotWaitOutAnotherLockTimeout`, `TestOpenObeysItsContextAfterTheLeaseHasLapsed` and `TestOpenObeysItsContextWithinSQLite` show these.
