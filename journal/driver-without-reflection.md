# The Go driver uses no private field of mattn/go-sqlite3

For [the rows of a write](bugs/bug-go-query-hides-failed-commit.md) and [a failed `RELEASE`](bugs/bug-failed-release-leaves-transaction-open.md), release 0.2.1 read six private fields by reflection, and wrote two.
`go.mod` sets only a minimum version, so an application's upgrade could fail every `sql.Open`. A model that reviewed the design found that one of the fields was only four months old.

## Replacements

| Field | Purpose | Now |
|---|---|---|
| `SQLiteConn.db` | `sqlite3_txn_state` | SQLite passes the handle to the VFS during the open, on the same thread |
| `SQLiteRows.s` | Whether a direct query writes | Its keywords decide the usual cases (`keywords.go`). The driver prepares any other query, and asks `Readonly` |
| `SQLiteRows.ctx` | No error of the context after a commit | The write runs without the context, and the driver calls `sqlite3_interrupt` itself |
| `SQLiteStmt.s` | Ending a write that was rolled back | Reading one row ahead shows whether it is active. `Rows.Close` ends it |
| `SQLiteStmt.cls` | Closing a statement with its rows | The driver's rows do so |
| `SQLiteStmt.tailOffset` | Dividing a batch | The length of `sqlite3_sql` of the prepared statement |

The own interrupt also ends a wrong answer. `Query` returned the context's error for a stored write, if the context ended during a first step that committed.

Rejected without a build:

| Option | Fault |
|---|---|
| Prepare every query | `_stmt_cache_size` would have no effect on queries |
| Search the connection for an active write after each query | The context must be detached before the first step |
| A context whose `Err` becomes nil after the first step | It breaks the contract of `Context`, and package `context` panics on that |
| `sqlite3_complete` at each semicolon | Its time is quadratic for a literal with many semicolons |
| A second preparation, for its tail | Many PRAGMAs act when they are prepared |
| A copy of the module | It would clash with the application's own in the linker, and `sqlite3.Error` would be another type |

The first version lost the handle if a connect hook opened another connection. `TestBatchAfterConnectHookOpensAnotherConnection` found that.

## Cost

A query bypasses the optional statement cache if it has a semicolon before its end, if it is a `WITH` that contains the keyword of a write, or if it starts with another keyword than those and `SELECT`.
`QueryRow` of an `UPDATE ... RETURNING` makes 18 allocations instead of 19, and 27 instead of 26 with a context that can end. Times on the loaded machine varied by a factor of four, and decide nothing. `Exec` and `Commit` are unchanged.

## Tests

`TestDriverWithRenamedFieldsOfItsModule` and `TestQueryReturnsContextErrorOnlyForUncommittedWrite` fail with the driver of 0.2.1.
The driver's tests pass with v1.14.58, which is the newest, and with v1.14.57. With v1.14.54 one crashes, as it does with the driver of 0.2.1, because that release cannot execute an empty prepared statement.
Earlier releases lack `IsValid` and `SQLOffset`. Only a `replace` directive can select any of the older ones.
