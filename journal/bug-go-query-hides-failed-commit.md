# The Go driver's `QueryRow` reported success for a failed commit

A model that tested the clients ran `QueryRowContext(ctx, "INSERT ... RETURNING id").Scan` beside a reader that blocked the commit, with deadlines that fell within `Scan`.
92 of 442,445 calls returned nil, and no row was stored. Release 0.2.0 has it too, as does mattn/go-sqlite3 on a local file.

## Cause

SQLite commits a write with unread rows in `sqlite3_reset`, which the driver calls in `Rows.Close`. When the context ends, database/sql calls that method itself and drops its error,
and the `Close` of `Row.Scan` then returns nil. A program that defers `rows.Close()` after one row drops it too.

## Fix

Outside a transaction, a query runs a write to its end and buffers the rows (`rows.go`), directly and as a prepared statement. `Exec` already resets its statement and reports the result.

mattn/go-sqlite3 does not expose the statement of a query, so the driver reads that field by reflection, and `sql.Open` fails if a later version lacks it.
Preparing every query was rejected, because it loses the statement cache and queries with several statements. Reading one row ahead would have left writes with several rows.

## Cost

The rows of such a write are in memory. On one `sql.Conn`, the writes of a loop over them are separate commits, so the changelog has an upgrade step.

## Tests

`TestQueryReportsFailedCommitAfterContextEnds` and `TestQueryCommitsWriteBeforeItsRowsAreRead` fail without the fix.
