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
	isRelease  bool
	isCommit   bool
	isRollback bool
}

func (s *statement) mayCommit() bool { return s.isCommit || s.isRelease || !s.Readonly() }

func (s *statement) Close() error {
	s.connection.statements.Delete(s)
	return s.SQLiteStmt.Close()
}

func (s *statement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	return runCall(s.connection, s.isRollback, func() (driver.Result, error) { return s.executeStatement(ctx, arguments) })
}

func (s *statement) executeStatement(ctx context.Context, arguments []driver.NamedValue) (result driver.Result, err error) {
	err = s.runGuarded(func() error {
		result, err = s.SQLiteStmt.ExecContext(ctx, arguments)
		return err
	})
	return result, err
}

// ExecContext implements driver.ExecerContext.
func (c *Conn) ExecContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Result, error) {
	return runCall(c, c.expectsRollback && startsWithRollback(query), func() (driver.Result, error) { return c.executeBatch(ctx, query, arguments) })
}

func (c *Conn) executeBatch(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Result, error) {
	// mattn/go-sqlite3 would return the error of ctx after an earlier statement has committed.
	if !c.needsGuard(query) && (ctx.Done() == nil || !mayBeBatch(query)) {
		return c.SQLiteConn.ExecContext(ctx, query, arguments)
	}
	var hasCommitted bool
	last, arguments, err := c.runLeadingStatements(ctx, query, arguments, &hasCommitted)
	if err != nil {
		return nil, replaceContextError(err, hasCommitted)
	}
	result, err := last.executeAndClose(ctx, arguments)
	return result, replaceContextError(err, hasCommitted)
}

// runGuarded calls run, which executes s. It ends the two states in which SQLite would accept a write and not commit it.
func (s *statement) runGuarded(run func() error) error {
	c := s.connection
	if err := c.endFailedTransaction(); err != nil {
		return err
	}
	if len(c.streamedWrites) > 0 && !s.Readonly() && c.AutoCommit() {
		c.abortStreamedWrites()
	}
	mayCommit := s.isRelease && c.handle.IsWriting()
	err := run()
	if err != nil && mayCommit && !c.handle.IsWriting() {
		// SQLite has rolled back. After a failed commit, it still turns autocommit off and keeps the savepoints.
		c.hasFailedTransaction = true
		_ = c.endFailedTransaction() // err must keep its type. The next statement repeats the attempt.
	}
	return err
}

// Prepare implements driver.Conn.
func (c *Conn) Prepare(query string) (driver.Stmt, error) {
	return c.PrepareContext(context.Background(), query)
}

// PrepareContext implements driver.ConnPrepareContext.
func (c *Conn) PrepareContext(ctx context.Context, query string) (driver.Stmt, error) {
	tracked, err := c.prepareStatement(ctx, query)
	if err != nil {
		c.hasFailedCall = true
		return nil, err
	}
	c.statements.Store(tracked, nil)
	return tracked, nil
}

// prepareStatement prepares the first statement of query.
func (c *Conn) prepareStatement(ctx context.Context, query string) (*statement, error) {
	prepared, err := c.SQLiteConn.PrepareContext(ctx, query)
	if err != nil {
		return nil, err
	}
	return &statement{prepared.(*sqlite3.SQLiteStmt), c, startsWithRelease(query), startsWithCommit(query), startsWithRollback(query)}, nil
}

func (c *Conn) closeStatements() (err error) {
	for tracked := range c.statements.Range {
		err = errors.Join(err, tracked.(*statement).Close())
	}
	return err
}
