package picket

import (
	"context"
	"database/sql/driver"
	"errors"

	"github.com/mattn/go-sqlite3"
)

// statement is a prepared statement that its connection closes at the latest. SQLite defers the close of a
// connection with an open statement, and with it the release of the lease. database/sql leaves those of sql.Conn open.
type statement struct {
	*sqlite3.SQLiteStmt
	connection *Conn
}

func (s *statement) Close() error {
	s.connection.statements.Delete(s)
	return s.SQLiteStmt.Close()
}

func (s *statement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	result, err := s.SQLiteStmt.ExecContext(ctx, arguments)
	s.connection.recordResult(err)
	return result, err
}

// ExecContext implements driver.ExecerContext.
func (c *Conn) ExecContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Result, error) {
	result, err := c.SQLiteConn.ExecContext(ctx, query, arguments)
	c.recordResult(err)
	return result, err
}

// recordResult notes a transaction that a failed outermost RELEASE has rolled back and left open. It would take in the
// writes of the pool's next user. A transaction that is intact after SQLITE_FULL still has its write lock.
func (c *Conn) recordResult(err error) {
	if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code == sqlite3.ErrIoErr || sqliteError.Code == sqlite3.ErrFull {
		isWriting, _ := c.queryPragma("main", "picket_is_writing") // Without an answer, the connection is kept.
		c.hasFailedTransaction = c.hasFailedTransaction || isWriting == "0"
	}
	c.hasFailedTransaction = c.hasFailedTransaction && !c.AutoCommit()
}

// Prepare implements driver.Conn.
func (c *Conn) Prepare(query string) (driver.Stmt, error) {
	return c.PrepareContext(context.Background(), query)
}

// PrepareContext implements driver.ConnPrepareContext.
func (c *Conn) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	prepared, err := c.SQLiteConn.PrepareContext(ctx, query)
	if err != nil {
		return nil, err
	}
	tracked := &statement{prepared.(*sqlite3.SQLiteStmt), c}
	c.statements.Store(tracked, nil)
	return tracked, nil
}

func (c *Conn) closeStatements() (err error) {
	for tracked := range c.statements.Range {
		err = errors.Join(err, tracked.(*statement).Close())
	}
	return err
}
