package picket

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"io"
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/mattn/go-sqlite3"
)

// interruptInterval is the time between two interrupts of one write. SQLite ignores one that precedes the first step.
const interruptInterval = 10 * time.Millisecond

// maxCallerCount exceeds the number of frames from isCalledByMethod to a method of database/sql.
const maxCallerCount = 48

// finalReadTimeout bounds the first step of a read that follows the commit of its batch and the end of its context.
const finalReadTimeout = time.Second

// ErrResultDiscarded replaces the rows of a query whose writes are committed, if its context has ended before it could
// return them. database/sql returns no row after the end of a context. It has the code SQLITE_IOERR, as does every
// other error of Picket after which a write can be stored.
var ErrResultDiscarded = addResultCode(errors.New("picket: the write is committed, but its context has ended before its row was read"), int(sqlite3.ErrIoErr))

var errBatchInterrupted = addResultCode(errors.New("picket: the context has ended after a part of the batch was committed"), int(sqlite3.ErrIoErr))

// QueryContext implements driver.QueryerContext. Outside a transaction, it commits a write before it returns its rows.
func (c *Conn) QueryContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Rows, error) {
	return runCall(c, c.expectsRollback && startsWithRollback(query), func() (driver.Rows, error) { return c.queryBatch(ctx, query, arguments) })
}

func (c *Conn) queryBatch(ctx context.Context, query string, arguments []driver.NamedValue) (rows driver.Rows, err error) {
	// Only SQLiteConn.QueryContext uses the statement cache, but it does not say whether the statement writes.
	if kind := classifyQuery(query); kind != unknownQuery && !c.needsGuard(query) {
		if kind == readQuery {
			return c.SQLiteConn.QueryContext(ctx, query, arguments)
		}
		return c.queryWrite(ctx, func(ctx context.Context) (driver.Rows, error) {
			return c.SQLiteConn.QueryContext(ctx, query, arguments)
		})
	}
	var hasCommitted bool
	last, lastArguments, err := c.runLeadingStatements(ctx, query, arguments, &hasCommitted)
	if err != nil {
		return nil, replaceContextError(err, hasCommitted)
	}
	defer func() { // A callback can panic.
		if rows == nil {
			_ = last.Close()
		}
	}()
	var result driver.Rows
	if hasCommitted && !last.mayCommit() && c.AutoCommit() {
		result, err = last.queryAfterCommit(ctx, lastArguments)
	} else {
		result, err = last.queryStatement(ctx, lastArguments)
	}
	if err != nil {
		return nil, replaceContextError(err, hasCommitted)
	}
	if _, isDiscarded := result.(discardedRows); isDiscarded {
		return result, last.Close()
	}
	guarded := c.guardRows(result)
	guarded.ownStatement = last
	return guarded, nil
}

// replaceContextError returns errBatchInterrupted for the error of a context after a commit, which a caller would take for a rollback.
func replaceContextError(err error, hasCommitted bool) error {
	if hasCommitted && isContextError(err) {
		return errBatchInterrupted
	}
	return err
}

func isContextError(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

// queryAfterCommit runs s, a read at the end of a batch whose writes are committed.
func (s *statement) queryAfterCommit(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	stepContext := ctx
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		stepContext, cancel = context.WithTimeout(context.Background(), finalReadTimeout)
		defer cancel()
	}
	rows, err := s.queryStatement(stepContext, arguments)
	if isContextError(err) {
		rows, err = discardedRows{}, nil
	}
	if err != nil {
		return nil, err
	}
	return s.connection.checkResultDelivery(ctx, rows)
}

func (s *statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	return runCall(s.connection, s.isRollback, func() (driver.Rows, error) { return s.queryStatement(ctx, arguments) })
}

func (s *statement) queryStatement(ctx context.Context, arguments []driver.NamedValue) (rows driver.Rows, err error) {
	startQuery := func(ctx context.Context) (driver.Rows, error) { return s.SQLiteStmt.QueryContext(ctx, arguments) }
	err = s.runGuarded(func() error {
		switch {
		case (s.isCommit || s.isRelease) && ctx.Err() == nil: // mattn/go-sqlite3 would return the error of ctx after the commit.
			if rows, err = startQuery(context.Background()); err == nil {
				rows, err = s.connection.checkResultDelivery(ctx, rows)
			}
		case s.Readonly():
			rows, err = startQuery(ctx)
		default:
			rows, err = s.connection.queryWrite(ctx, startQuery)
		}
		return err
	})
	return rows, err
}

func (c *Conn) guardRows(rows driver.Rows) *guardedRows {
	if guarded, isGuarded := rows.(*guardedRows); isGuarded {
		return guarded
	}
	return &guardedRows{SQLiteRows: rows.(*sqlite3.SQLiteRows), connection: c}
}

// queryWrite calls startQuery, which executes a write. Outside a transaction, it runs that write to its end. SQLite would
// otherwise commit it in Rows.Close, whose error database/sql drops if a context has ended.
func (c *Conn) queryWrite(ctx context.Context, startQuery func(context.Context) (driver.Rows, error)) (driver.Rows, error) {
	stepContext, maxRowCount := ctx, 1 // The first row shows whether the write remains active.
	if c.AutoCommit() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		// mattn/go-sqlite3 would return the error of ctx even from a step that has committed.
		stepContext, maxRowCount = context.Background(), math.MaxInt
		defer repeatAfterCancel(ctx, interruptInterval, c.handle.Interrupt)()
	}
	var rows *guardedRows
	result, err := startQuery(stepContext)
	if err == nil {
		rows = c.guardRows(result)
		err = rows.bufferRows(maxRowCount)
	}
	if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code == sqlite3.ErrInterrupt {
		err = cmp.Or(ctx.Err(), err)
	}
	if err != nil {
		return nil, err
	}
	if rows.endError == nil {
		c.streamedWrites = append(c.streamedWrites, rows)
	}
	return c.checkResultDelivery(ctx, rows)
}

// checkResultDelivery returns rows, those of a statement that may have committed, unless Row.Scan could return the error of ctx for them.
func (c *Conn) checkResultDelivery(ctx context.Context, rows driver.Rows) (driver.Rows, error) {
	if ctx.Err() == nil || !c.AutoCommit() || !isInQueryRow() {
		return rows, nil
	}
	defer func() { _ = rows.Close() }() // It has nothing left to commit.
	if row := make([]driver.Value, len(rows.Columns())); len(row) > 0 && errors.Is(rows.Next(row), io.EOF) {
		return nil, sql.ErrNoRows // Row.Scan would return the same.
	}
	return nil, ErrResultDiscarded
}

// isInQueryRow reports whether a QueryRowContext of database/sql has called the driver. Its Scan would return the
// error of an ended context, whereas the success of QueryContext shows the commit.
func isInQueryRow() bool { return isCalledByMethod(".QueryRowContext") }

// isCalledByMethod reports whether the caller is within a method of database/sql whose name ends with suffix.
func isCalledByMethod(suffix string) bool {
	var addresses [maxCallerCount]uintptr
	frames := runtime.CallersFrames(addresses[:runtime.Callers(0, addresses[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		if strings.HasPrefix(frame.Function, "database/sql.") && strings.HasSuffix(frame.Function, suffix) {
			return true
		}
	}
	return false
}

// repeatAfterCancel calls action once in each interval, from the end of ctx until the call of stopRepeating, which waits for it.
func repeatAfterCancel(ctx context.Context, interval time.Duration, action func()) (stopRepeating func()) {
	if ctx.Done() == nil {
		return func() {}
	}
	stopRequests := make(chan struct{})
	preventStart := context.AfterFunc(ctx, func() {
		for {
			action()
			select {
			case <-stopRequests:
				return
			case <-time.After(interval):
			}
		}
	})
	return func() {
		if !preventStart() {
			stopRequests <- struct{}{}
		}
	}
}
