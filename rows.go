package picket

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"io"
	"reflect"

	"github.com/mattn/go-sqlite3"
)

// These locate the statement and the context of a query, which mattn/go-sqlite3 does not expose.
var (
	statementField, _ = reflect.TypeFor[sqlite3.SQLiteRows]().FieldByName("s")
	contextField, _   = reflect.TypeFor[sqlite3.SQLiteRows]().FieldByName("ctx")
)

func validateRowsType() error {
	if statementField.Type != reflect.TypeFor[*sqlite3.SQLiteStmt]() || contextField.Type != reflect.TypeFor[context.Context]() {
		return errors.New("picket: SQLiteRows lacks the field s or ctx, expected the version of mattn/go-sqlite3 in Picket's go.mod")
	}
	return nil
}

func isWrite(rows *sqlite3.SQLiteRows) bool {
	source := (*sqlite3.SQLiteStmt)(reflect.ValueOf(rows).Elem().FieldByIndex(statementField.Index).UnsafePointer())
	return source != nil && !source.Readonly()
}

// detachContext returns the context of rows. Its end then only interrupts a step, and no longer replaces the result of one that has committed.
func detachContext(rows *sqlite3.SQLiteRows) context.Context {
	field := (*context.Context)(reflect.ValueOf(rows).Elem().FieldByIndex(contextField.Index).Addr().UnsafePointer())
	ctx := *field
	*field = context.WithoutCancel(ctx)
	return ctx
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
	c.recordResult(err)
	rows, isSQLite := result.(*sqlite3.SQLiteRows)
	if err != nil || !isSQLite || !isWrite(rows) || !c.AutoCommit() {
		return result, err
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
func (c *Conn) QueryContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Rows, error) {
	return c.finishWrite(c.SQLiteConn.QueryContext(ctx, query, arguments))
}

func (s *statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	return s.connection.finishWrite(s.SQLiteStmt.QueryContext(ctx, arguments))
}
