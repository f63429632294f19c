package picket

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"

	"github.com/mattn/go-sqlite3"
)

// The driver keeps two invariants, so that no write succeeds in another transaction than its caller assumes:
//
//   - A call that fails leaves no transaction that it has begun. A ROLLBACK directly after it still succeeds.
//   - If an error has rolled back the transaction of an sql.Tx, its statements and its Commit fail.

var errTransactionAborted = addResultCode(errors.New("picket: an earlier error has rolled back the transaction, expected Rollback"), int(sqlite3.ErrAbortRollback))

// transaction is the driver.Tx of a Conn.
type transaction struct {
	driver.Tx
	connection *Conn
	// isEndedByProgram is true after a statement of the program, such as COMMIT, has returned to autocommit mode.
	isEndedByProgram bool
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

func (t *transaction) Commit() error {
	t.connection.transaction = nil
	if t.isAborted() {
		return errTransactionAborted
	}
	if err := t.connection.endFailedTransaction(); err != nil {
		return err
	}
	return t.Tx.Commit()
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
		return result, errTransactionAborted
	}
	needsRollback := c.AutoCommit()
	if isRollback && needsRollback && c.expectsRollback {
		_, _ = c.Exec("BEGIN", nil) // After a failure, the ROLLBACK fails too.
	}
	c.expectsRollback = false
	defer func() { // The pool also reuses the connection after the panic of a callback.
		if needsRollback {
			c.hasFailedTransaction = true
			_ = c.endFailedTransaction() // The error of run must keep its type. The next statement repeats the attempt.
		}
	}()
	if result, err = run(); err != nil {
		return result, err
	}
	needsRollback, c.expectsRollback = false, false
	if c.transaction != nil {
		c.transaction.isEndedByProgram = c.AutoCommit()
	}
	return result, nil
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
