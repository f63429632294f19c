// Package picket registers the database/sql driver "picket": mattn/go-sqlite3
// with its databases stored in a Picket cluster.
//
//	database, err := sql.Open("picket", "orders?config=/etc/picket/client.json&_journal_mode=WAL")
//
// The data source name is a database name, taken literally up to the first '?',
// or a "file:" URI with a percent-encoded name. Its parameters are config,
// group_commit, lock_timeout, owner_address, reacquire, run_ahead, share, takeover, and those of SQLite and mattn/go-sqlite3.
//
// The process owns a database while it has a connection to it that is not
// read-only. Close the sql.DB before exiting, or the next owner has to wait for
// the lease to expire.
package picket

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

// settlementTimeout is how long the pool waits to learn whether a connection has survived an outage.
const settlementTimeout = time.Second

// cancellationInterval is the time between two cancellations of one open. The agent ignores one that precedes the open.
const cancellationInterval = 100 * time.Millisecond

func init() {
	sql.Register("picket", &Driver{})
}

// GetLastError returns the cause of the most recent I/O error of any database
// in the process, or nil. Statements return a plain sqlite3.Error.
func GetLastError() error {
	return engine.GetLastError()
}

// Driver opens Picket databases. Register another one to set extensions or a connect hook.
type Driver struct {
	SQLite sqlite3.SQLiteDriver
}

// Open implements driver.Driver.
func (d *Driver) Open(dataSourceName string) (driver.Conn, error) {
	connector, err := d.OpenConnector(dataSourceName)
	if err != nil {
		return nil, err
	}
	return connector.Connect(context.Background())
}

// OpenConnector implements driver.DriverContext.
func (d *Driver) OpenConnector(dataSourceName string) (driver.Connector, error) {
	request, uri, err := parseDataSourceName(dataSourceName)
	if err != nil {
		return nil, fmt.Errorf("picket: data source name %q: %w", dataSourceName, err)
	}
	return &connector{driver: d, request: request, uri: uri}, linked.RegisterVFS()
}

type connector struct {
	driver  *Driver
	request engine.OpenRequest
	uri     string
	opens   pendingOpens
}

func (c *connector) Driver() driver.Driver { return c.driver }

// Connect takes the lease before SQLite opens the file, so that ctx applies and the error has its cause.
func (c *connector) Connect(ctx context.Context) (driver.Conn, error) {
	for pending := c.opens.takeAbandonedOpen(); pending != nil; pending = c.opens.takeAbandonedOpen() {
		// The cause of an earlier call's failure may have ended.
		if connection, err := c.awaitConnection(ctx, pending); err == nil || errors.Is(err, ctx.Err()) {
			return connection, err
		}
	}
	var database *engine.Database
	// SQLite does not pass an empty name to the VFS, so Acquire has to refuse it.
	if c.request.Name == "" || !linked.UsesAgent(c.request.Parameters) {
		var err error
		if database, err = engine.Acquire(ctx, c.request); err != nil {
			return nil, convertOpenError(err)
		}
	}
	if ctx.Done() == nil {
		return c.openConnection(ctx, database)
	}
	return c.awaitConnection(ctx, c.opens.startOpen(func() (driver.Conn, error) { return c.openConnection(ctx, database) }))
}

func (c *connector) awaitConnection(ctx context.Context, pending pendingOpen) (driver.Conn, error) {
	result, isFinished := c.opens.awaitOpen(ctx, pending)
	if deadline, hasDeadline := ctx.Deadline(); isFinished && (result.err == nil || ctx.Err() == nil && (!hasDeadline || time.Now().Before(deadline))) {
		return result.connection, result.err
	}
	<-ctx.Done() // The agent can notice the deadline first.
	return nil, convertOpenError(fmt.Errorf("open database %q: %w", c.request.Name, ctx.Err()))
}

// openConnection takes over the reference to database, which is nil if the agent owns it.
func (c *connector) openConnection(ctx context.Context, database *engine.Database) (driver.Conn, error) {
	uri := c.uri
	if database == nil { // An abandoned open must not take the database from its owner.
		openSuffix, cancelSuffix := c.request.FormatContext(ctx)
		if uri += openSuffix; cancelSuffix != "" {
			defer repeatAfterCancel(ctx, cancellationInterval, func() {
				_, _, _ = linked.OpenConnection(new(sqlite3.SQLiteDriver), c.uri+cancelSuffix) // It always fails.
			})()
		}
	}
	connection, handle, err := linked.OpenConnection(&c.driver.SQLite, uri)
	if err != nil && database == nil {
		return nil, c.convertAgentError(ctx, err)
	} else if err != nil {
		if sqliteError, isSQLite := errors.AsType[sqlite3.Error](err); isSQLite && sqliteError.Code == sqlite3.ErrIoErr {
			err = errors.Join(err, database.GetLastError())
		}
		return nil, errors.Join(err, database.Release())
	}
	return &Conn{SQLiteConn: connection, handle: handle, database: database}, nil
}

// convertAgentError adds the cause and the owner to an error of SQLite's open. The agent reports only text.
func (c *connector) convertAgentError(ctx context.Context, err error) error {
	failed, hasCause := errors.AsType[*linked.OpenError](err)
	if !hasCause {
		return err
	}
	err = fmt.Errorf("%w: %s", err, failed.Cause)
	if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code != sqlite3.ErrBusy {
		return err
	}
	if locked, _ := engine.FindOwner(ctx, c.request); locked != nil {
		return &LockedError{convertOwner(locked), err}
	}
	return &LockedError{cause: err}
}

// addResultCode makes cause also match a sqlite3.Error with extendedCode.
func addResultCode(cause error, extendedCode int) error {
	code := sqlite3.ErrNo(extendedCode & int(sqlite3.ErrNoMask))
	return fmt.Errorf("%w: %w", sqlite3.Error{Code: code, ExtendedCode: sqlite3.ErrNoExtended(extendedCode)}, cause)
}

// Conn is the connection that sql.Conn.Raw provides.
//
// No statement or commit returns driver.ErrBadConn, so database/sql never
// repeats one whose outcome is unknown.
type Conn struct {
	*sqlite3.SQLiteConn
	handle   linked.Handle    // Zero after Close.
	database *engine.Database // Nil after Close, and if the agent owns the database.
	// checkedFailureCount is the process's failure count at the last successful check.
	checkedFailureCount uint64
	// hasFailedTransaction lasts from the failure of an outermost RELEASE or of a batch to the end of the transaction that it leaves.
	hasFailedTransaction bool
	// hasFailedBatch says that a failed call has begun the open transaction, if there is one.
	hasFailedBatch bool
	// hasFailedCall says that a call has failed in the open transaction, if there is one.
	hasFailedCall bool
	// wasBorrowedInTransaction says that a transaction was open when the pool last lent the connection.
	wasBorrowedInTransaction bool
	// expectsRollback lasts from the driver's rollback of that transaction to the next call, which may be the program's.
	expectsRollback bool
	// transaction is that of the open sql.Tx, or nil.
	transaction *transaction
	// streamedWrites has the open rows of writes that have started within a transaction.
	streamedWrites []*guardedRows
	// statements has the open results of Prepare and PrepareContext as keys.
	statements sync.Map
}

var (
	_ driver.DriverContext   = (*Driver)(nil)
	_ driver.Validator       = (*Conn)(nil)
	_ driver.SessionResetter = (*Conn)(nil)
)

func (c *Conn) isClosed() bool { return c.handle == linked.Handle{} }

// IsValid implements driver.Validator, so that the pool discards a connection
// whose main database or one of whose attached databases has failed. The pool calls it when it gets a connection back.
func (c *Conn) IsValid() bool {
	if c.isClosed() || c.database != nil && c.database.GetFailure() != nil || !c.SQLiteConn.IsValid() {
		return false
	}
	c.hasFailedBatch = c.hasFailedBatch || c.hasAbandonedTransaction()
	c.endFailedBatch()
	if c.hasFailedTransaction = c.hasFailedTransaction && !c.AutoCommit(); c.hasFailedTransaction {
		return false
	}
	if failureCount := engine.GetFailureCount(); failureCount != c.checkedFailureCount || c.database == nil {
		if _, err := c.Exec("PRAGMA main.picket_check_connection", nil); err != nil {
			return false
		}
		c.checkedFailureCount = failureCount
	}
	return true
}

// ResetSession implements driver.SessionResetter, so that the pool replaces a connection that failed while idle.
func (c *Conn) ResetSession(ctx context.Context) error {
	if c.database != nil && c.database.HasUnsettledCommit() {
		ctx, cancel := context.WithTimeout(ctx, settlementTimeout)
		defer cancel()
		_ = c.database.SettleCommit(ctx) // The statement waits for the rest of the attempt, and reports its error.
	}
	if !c.IsValid() {
		return driver.ErrBadConn
	}
	c.wasBorrowedInTransaction = !c.AutoCommit()
	return nil
}

// Serialize returns the content of the database called schema, or of main if schema is empty.
// It fails if a page cannot be read, where SQLite before 3.55 would return zeros for that page.
func (c *Conn) Serialize(schema string) ([]byte, error) {
	schema = cmp.Or(schema, "main")
	// sqlite3_serialize takes the page size before it starts a transaction, so this statement keeps one open.
	transaction, err := c.Query(formatPragma(schema, "page_count"), nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = transaction.Close() }() // The end of a read has no effect on content.
	if err := transaction.Next(make([]driver.Value, 1)); err != nil {
		return nil, fmt.Errorf("serialize schema %q: %w", schema, err)
	}
	initialCount, err := c.queryPragma(schema, "picket_read_failure_count")
	if err != nil {
		return nil, err
	}
	content, serializeErr := c.SQLiteConn.Serialize(schema)
	finalCount, err := c.queryPragma(schema, "picket_read_failure_count")
	if err != nil {
		return nil, err
	}
	if finalCount == initialCount {
		return content, serializeErr
	}
	cause, err := c.queryPragma(schema, "picket_last_error")
	return nil, errors.Join(addResultCode(fmt.Errorf("serialize schema %q: %s", schema, cause), int(sqlite3.ErrIoErrRead)), err)
}

func formatPragma(schema, name string) string {
	return fmt.Sprintf(`PRAGMA "%s".%s`, strings.ReplaceAll(schema, `"`, `""`), name)
}

// queryPragma returns the answer of schema's VFS to a PRAGMA, which is empty for a local database.
func (c *Conn) queryPragma(schema, name string) (string, error) {
	rows, err := c.Query(formatPragma(schema, name), nil)
	if err != nil {
		return "", err
	}
	row := make([]driver.Value, 1)
	if err = rows.Next(row); errors.Is(err, io.EOF) {
		err = nil
	}
	answer, _ := row[0].(string)
	return answer, errors.Join(err, rows.Close())
}

// Close implements driver.Conn. Closing the last connection to a database releases its lease.
// If that fails, the error has the code SQLITE_IOERR, and no commit is lost.
func (c *Conn) Close() error {
	if c.isClosed() {
		return nil
	}
	database := c.database
	c.database, c.handle = nil, linked.Handle{}
	closeErr := errors.Join(c.closeStatements(), c.SQLiteConn.Close())
	if database == nil {
		return closeErr
	}
	if err := database.Release(); err != nil {
		return errors.Join(closeErr, addResultCode(err, int(sqlite3.ErrIoErr)))
	}
	return closeErr
}
