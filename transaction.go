package picket

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"

	"github.com/mattn/go-sqlite3"
)

// The driver keeps three invariants, so that no write succeeds in another transaction than its caller assumes:
//
//   - A transaction that a failed call has begun ends before the pool reuses its connection, and after SQLITE_IOERR
//     at once. A ROLLBACK directly after that still succeeds. The holder of an sql.Conn can continue it, as on a local file.
//   - A transaction that the holder of an sql.Conn has begun ends with that sql.Conn, if a call has failed in it.
//   - If an error has rolled back the transaction of an sql.Tx, its statements and its Commit fail.

var errTransactionAborted = errors.New("picket: an earlier error has rolled back the transaction, expected Rollback")

// transaction is the driver.Tx of a Conn.
type transaction struct {
	driver.Tx
	connection *Conn
	// isEndedByProgram is true after a statement of the program, such as COMMIT, has returned to autocommit mode.
	isEndedByProgram bool
	// hasLocalFailure says that another error than SQLITE_IOERR, such as a conflict, has rolled it back.
	hasLocalFailure bool
}

// BeginTx implements driver.ConnBeginTx.
func (c *Conn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	begun, err := runCall(c, false, func() (driver.Tx, error) {
		if err := c.endFailedTransaction(); err != nil {
			return nil, err
		}
		return c.SQLiteConn.BeginTx(ctx, options)
	})
	if err != nil {
		return nil, err
	}
	c.transaction = &transaction{Tx: begun, connection: c}
	return c.transaction, nil
}

// isAborted is false for a nil t. It needs no record of errors, so it also covers those of Rows.Next.
func (t *transaction) isAborted() bool {
	return t != nil && !t.isEndedByProgram && t.connection.AutoCommit()
}

// getAbortError has the code SQLITE_IOERR if an outage may be the cause. No call sees the errors of Rows.Next.
func (t *transaction) getAbortError() error {
	if t.hasLocalFailure {
		return addResultCode(errTransactionAborted, int(sqlite3.ErrAbortRollback))
	}
	return addResultCode(errTransactionAborted, int(sqlite3.ErrIoErr))
}

func (t *transaction) Commit() error {
	t.connection.transaction = nil
	if t.isAborted() {
		return t.getAbortError()
	}
	if err := t.connection.endFailedTransaction(); err != nil {
		return err
	}
	err := t.Tx.Commit()
	if err != nil {
		t.connection.handle.ReleaseRetainedLock()
	}
	return err
}

func (t *transaction) Rollback() error {
	t.connection.transaction = nil
	if t.isAborted() {
		return nil
	}
	return t.Tx.Rollback()
}

// runCall calls run, which executes the statements of one call of database/sql. isRollback says that the first is a ROLLBACK.
func runCall[Result any](c *Conn, isRollback bool, run func() (Result, error)) (result Result, err error) {
	if c.transaction.isAborted() {
		return result, c.transaction.getAbortError()
	}
	wasAutoCommit, hasSucceeded := c.AutoCommit(), false
	if isRollback && wasAutoCommit && c.expectsRollback {
		_, _ = c.Exec("BEGIN", nil) // After a failure, the ROLLBACK fails too.
	}
	c.expectsRollback = false
	c.hasFailedBatch = c.hasFailedBatch && !wasAutoCommit
	defer func() { // The pool also reuses the connection after the panic of a callback.
		c.hasFailedBatch = c.hasFailedBatch || wasAutoCommit && !hasSucceeded
		c.hasFailedCall = c.hasFailedCall && !wasAutoCommit || !hasSucceeded
		// SQLite rolls back after that code from a step, but not from a load of the schema.
		if sqliteError, _ := errors.AsType[sqlite3.Error](err); wasAutoCommit && sqliteError.Code == sqlite3.ErrIoErr {
			c.endFailedBatch()
		}
	}()
	if result, err = run(); err != nil {
		if sqliteError, _ := errors.AsType[sqlite3.Error](err); c.transaction.isAborted() {
			c.transaction.hasLocalFailure = sqliteError.Code != sqlite3.ErrIoErr
		}
		c.handle.ReleaseRetainedLock()
		return result, err
	}
	hasSucceeded, c.expectsRollback = true, false
	c.transaction.recordSuccess()
	return result, nil
}

// recordSuccess follows a successful statement. It has no effect for a nil t.
func (t *transaction) recordSuccess() {
	if t != nil {
		t.isEndedByProgram = t.connection.AutoCommit()
	}
}

// hasAbandonedTransaction reports whether the Close of an sql.Conn is returning c to the pool in a transaction that its
// holder has begun, and in which a call has failed. A program with one connection can continue any other transaction.
func (c *Conn) hasAbandonedTransaction() bool {
	return c.hasFailedCall && !c.wasBorrowedInTransaction && !c.AutoCommit() && isCalledByMethod(".(*Conn).Close")
}

// endFailedBatch leaves hasFailedTransaction set if the rollback fails. The next statement then repeats the attempt.
func (c *Conn) endFailedBatch() {
	if c.hasFailedBatch {
		c.hasFailedBatch, c.hasFailedTransaction = false, true
		_ = c.endFailedTransaction()
	}
}

// endFailedTransaction fails if an authorizer or an interrupt prevents the ROLLBACK.
func (c *Conn) endFailedTransaction() error {
	if c.hasFailedTransaction && !c.AutoCommit() {
		if _, err := c.Exec("ROLLBACK", nil); err != nil {
			return fmt.Errorf("picket: roll back after a failed RELEASE or batch: %w", err)
		}
		c.expectsRollback = true
	}
	c.hasFailedTransaction = false
	return nil
}
