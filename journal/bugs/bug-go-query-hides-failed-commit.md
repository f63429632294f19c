# The Go driver's `QueryRow` reported success for a failed commit

A model that tested the clients ran `QueryRowContext(ctx, "INSERT ... RETURNING id").Scan` beside a reader that blocked the commit, with deadlines that fell within `Scan`.
92 of 442,445 calls returned nil, and no row was stored. Release 0.2.0 has it too, as does mattn/go-sqlite3 on a local file.

## Cause

SQLite commits a write with unread rows in `sqlite3_reset`, which the driver calls in `Rows.Close`. When the context ends, database/sql calls that method itself and drops its error,
and the `Close` of `Row.Scan` then returns nil. A program that defers `rows.Close()` after one row drops it too.

## Fix

Outside a transaction, a query runs a write to its end and buffers the rows (`rows.go`), directly and as a prepared statement. `Exec` already resets its statement and reports the result.

mattn/go-sqlite3 does not expose the statement of a query, so the driver first read that field by reflection. It [no longer does](../driver-without-reflection.md).
Preparing every query was rejected, because it loses the statement cache and queries with several statements. Reading one row ahead would have left writes with several rows.

The first version returned the context's error if it ended during the commit, although the write was stored: in 5,436 calls of a model that tested it, against 85 before.
The buffering now detaches the context, whose end then only interrupts a step and rolls back.

## Rows that outlast a rollback

Rows of a write within a transaction stream. If they stayed unread after a rollback on one `sql.Conn`, their statement stayed active, and a later write succeeded without its commit, as on a local file.
The driver now lists such rows, and resets their statements before a write in autocommit mode, also [within a batch](bug-failed-release-leaves-transaction-open.md#fix). Their `Next` then gives `SQLITE_ABORT`.
Buffering them was rejected, because a large `DELETE ... RETURNING` would need unbounded memory for rows that were never stored.

## Cost

The rows of such a write are in memory. On one `sql.Conn`, the writes of a loop over them are separate commits, so the changelog has an upgrade step. The rows of a write that was rolled back cannot be read after the next write.

## Tests

`TestQueryReportsFailedCommitAfterContextEnds`, `TestQuerySucceedsIfContextEndsDuringCommit`, `TestQueryCommitsWriteBeforeItsRowsAreRead` and `TestWriteAfterRollbackBesideUnreadRows` fail without the fix.
`TestRowsOutlastStatementsThatTheyDoNotDelay` checks that no other rows end.
