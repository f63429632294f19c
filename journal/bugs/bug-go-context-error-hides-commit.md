# Go's errors after a commit looked like a rollback

A model that reviewed the [earlier fix](bug-go-driver-continues-failed-transaction.md) found that `ErrResultDiscarded` was neither a success nor an error that the guarantees list. The same search found three more cases in which a context ended after a commit.

| Call | Before | Now |
|---|---|---|
| `QueryRowContext` of a write with a row | `ErrResultDiscarded`, without a result code | The same with `SQLITE_IOERR`, after which a program must read before it repeats |
| The same without a row | `ErrResultDiscarded` | `sql.ErrNoRows`, as with a live context |
| `QueryContext` of a batch whose final read is interrupted | `ErrResultDiscarded` | Success. Its rows have the error |
| `QueryContext` of a batch whose later write is prevented | `SQLITE_INTERRUPT` | `SQLITE_IOERR` |
| `ExecContext` of such batches | The context's error | `SQLITE_IOERR` |

## Cause

`SQLITE_INTERRUPT` and a context's error otherwise mean that nothing is stored. `ExecContext` passed a batch to mattn/go-sqlite3, which does not know that an earlier statement has committed.

## Why QueryRowContext cannot succeed

After the driver returns its rows, database/sql starts a goroutine that records the context's error. `Row.Scan` returns that error without another call of the driver. So with an ended context the two race.
An attempt returned the rows. Of 3,000 inserts whose context ended in the commit, 2,998 succeeded, and 2 gave the context's error although they were stored. That is the earlier bug, so the attempt was dropped.

A commit in `Rows.Close` does not help. That goroutine closes the rows too, and the driver cannot tell whether `Scan` has copied the row by then. If it has, `Row.Scan` succeeds whatever the close returns.

## No fix exists for Scan

The driver can commit at three times, and a context can end directly after each. This follows from `Rows.awaitDone`, `Rows.Err` and `Row.Scan` in database/sql of Go 1.26.

| Commit | Result of `Scan` |
|---|---|
| In the query | The context's error, without another call of the driver |
| In the driver's `Next` | `Rows.Err` prefers the context's error to the driver's, and `Rows.Scan` returns it once the rows are closed. It would then also follow a context that ends during the commit |
| In the driver's `Close` | Success without a commit, if the goroutine closes the rows after the copy and the commit fails |

database/sql watches the caller's own context, which a driver cannot replace. Refusing such a query would fail every `INSERT ... RETURNING` under the context of an HTTP request.
`TestKnownBugScanReturnsContextErrorAfterCommit` shows the first row.

## Cost

Under a context that can end, `ExecContext` prepares the statements of a batch itself, without the statement cache. This was not measured.

## Test

`TestQueryRowReportsCommitAfterContextEnds` fails without the fix.
