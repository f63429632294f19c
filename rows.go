package picket

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"io"
	"reflect"
	"slices"
	"unsafe"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

// These locate what mattn/go-sqlite3 does not expose.
var (
	statementField, _        = reflect.TypeFor[sqlite3.SQLiteRows]().FieldByName("s")
	contextField, _          = reflect.TypeFor[sqlite3.SQLiteRows]().FieldByName("ctx")
	statementHandleField, _  = reflect.TypeFor[sqlite3.SQLiteStmt]().FieldByName("s")
	tailOffsetField, _       = reflect.TypeFor[sqlite3.SQLiteStmt]().FieldByName("tailOffset")
	closesWithRowsField, _   = reflect.TypeFor[sqlite3.SQLiteStmt]().FieldByName("cls")
	connectionHandleField, _ = reflect.TypeFor[sqlite3.SQLiteConn]().FieldByName("db")
)

var errRowsAborted = addResultCode(errors.New("picket: a later write has ended these rows of a transaction that was rolled back"), int(sqlite3.ErrAbort))

func validateFields() error {
	isPointer := func(field reflect.StructField) bool { return field.Type != nil && field.Type.Kind() == reflect.Pointer }
	if statementField.Type != reflect.TypeFor[*sqlite3.SQLiteStmt]() || contextField.Type != reflect.TypeFor[context.Context]() ||
		tailOffsetField.Type != reflect.TypeFor[int]() || closesWithRowsField.Type != reflect.TypeFor[bool]() ||
		!isPointer(statementHandleField) || !isPointer(connectionHandleField) {
		return errors.New("picket: SQLiteRows, SQLiteStmt or SQLiteConn lacks a field, expected the version of mattn/go-sqlite3 in Picket's go.mod")
	}
	return nil
}

func getField[T any](owner *T, field reflect.StructField) reflect.Value {
	return reflect.ValueOf(owner).Elem().FieldByIndex(field.Index)
}

// getStatement returns nil for closed rows, and for those of an empty query.
func getStatement(rows *sqlite3.SQLiteRows) *sqlite3.SQLiteStmt {
	return (*sqlite3.SQLiteStmt)(getField(rows, statementField).UnsafePointer())
}

func isWrite(rows *sqlite3.SQLiteRows) bool {
	source := getStatement(rows)
	return source != nil && !source.Readonly()
}

// detachContext returns the context of rows. Its end then only interrupts a step, and no longer replaces the result of one that has committed.
func detachContext(rows *sqlite3.SQLiteRows) context.Context {
	field := (*context.Context)(getField(rows, contextField).Addr().UnsafePointer())
	ctx := *field
	*field = context.WithoutCancel(ctx)
	return ctx
}

// streamedRows has the rows of a write within a transaction. A rollback leaves that write active, and SQLite
// commits no other until it ends.
type streamedRows struct {
	*sqlite3.SQLiteRows
	connection *Conn
	isAborted  bool
}

func (r *streamedRows) Next(destination []driver.Value) error {
	if r.isAborted {
		return errRowsAborted // A step would run the write again.
	}
	return r.SQLiteRows.Next(destination)
}

func (r *streamedRows) Close() error {
	r.connection.streamedWrites = slices.DeleteFunc(r.connection.streamedWrites, func(other *streamedRows) bool { return other == r })
	return r.SQLiteRows.Close()
}

// abortStreamedWrites requires autocommit mode. An active write prevents a commit, so the transactions of those were rolled back.
func (c *Conn) abortStreamedWrites() {
	var handles []unsafe.Pointer // The rows of a prepared statement share its handle.
	for _, rows := range c.streamedWrites {
		if handle := getField(getStatement(rows.SQLiteRows), statementHandleField).UnsafePointer(); linked.IsBusy(handle) {
			rows.isAborted, handles = true, append(handles, handle)
		}
	}
	for _, handle := range handles {
		linked.ResetStatement(handle)
	}
	c.streamedWrites = nil
}

// bufferedRows has the rows of a write that is committed. SQLiteRows still describes its columns.
type bufferedRows struct {
	*sqlite3.SQLiteRows
	remainingRows [][]driver.Value
}

func (r *bufferedRows) Next(destination []driver.Value) error {
	if len(r.remainingRows) == 0 {
		return io.EOF
	}
	copy(destination, r.remainingRows[0])
	r.remainingRows[0], r.remainingRows = nil, r.remainingRows[1:]
	return nil
}

// finishWrite takes the results of a query, and runs a write outside a transaction to its end. SQLite would
// otherwise commit it in Rows.Close, whose error database/sql drops if a context has ended.
func (c *Conn) finishWrite(result driver.Rows, err error) (driver.Rows, error) {
	rows, isSQLite := result.(*sqlite3.SQLiteRows)
	if err != nil || !isSQLite || !isWrite(rows) {
		return result, err
	}
	if !c.AutoCommit() {
		streamed := &streamedRows{SQLiteRows: rows, connection: c}
		c.streamedWrites = append(c.streamedWrites, streamed)
		return streamed, nil
	}
	ctx, buffered := detachContext(rows), &bufferedRows{SQLiteRows: rows}
	for {
		row := make([]driver.Value, len(rows.Columns()))
		if err := rows.Next(row); errors.Is(err, io.EOF) {
			return buffered, nil
		} else if err != nil {
			_ = rows.Close() // err must keep its type, which callers assert.
			if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code == sqlite3.ErrInterrupt {
				err = cmp.Or(ctx.Err(), err)
			}
			return nil, err
		}
		buffered.remainingRows = append(buffered.remainingRows, row)
	}
}

// QueryContext implements driver.QueryerContext. Outside a transaction, it commits a write before it returns its rows.
func (c *Conn) QueryContext(ctx context.Context, query string, arguments []driver.NamedValue) (_ driver.Rows, err error) {
	defer func(wasAutoCommit bool) { c.endFailedBatch(wasAutoCommit, err) }(c.AutoCommit())
	if !c.needsGuard(query) {
		return c.finishWrite(c.SQLiteConn.QueryContext(ctx, query, arguments))
	}
	last, arguments, err := c.runLeadingStatements(ctx, query, arguments)
	if err != nil {
		return nil, err
	}
	*(*bool)(getField(last.SQLiteStmt, closesWithRowsField).Addr().UnsafePointer()) = true
	var rows driver.Rows
	defer func() { // A callback can panic.
		if rows == nil {
			_ = last.Close()
		}
	}()
	rows, err = last.QueryContext(ctx, arguments)
	return rows, err
}

func (s *statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (rows driver.Rows, err error) {
	err = s.runGuarded(func() error {
		rows, err = s.connection.finishWrite(s.SQLiteStmt.QueryContext(ctx, arguments))
		return err
	})
	return rows, err
}
