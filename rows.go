package picket

import (
	"cmp"
	"database/sql/driver"
	"errors"
	"io"
	"reflect"
	"slices"

	"github.com/mattn/go-sqlite3"
)

var errRowsAborted = addResultCode(errors.New("picket: a later write has ended these rows of a transaction that was rolled back"), int(sqlite3.ErrAbort))

// guardedRows has the rows of a write, or of a statement that the driver has prepared for one query.
type guardedRows struct {
	*sqlite3.SQLiteRows
	connection *Conn
	// ownStatement is closed with the rows. It may be nil.
	ownStatement *statement
	// bufferedRows have been read from SQLiteRows, and not yet returned.
	bufferedRows [][]driver.Value
	// endError is io.EOF or errRowsAborted once the statement has ended. Another step would run a write again.
	endError error
	// abortedColumns describes the columns after abortWrite has closed SQLiteRows.
	abortedColumns []columnType
}

// discardedRows replaces the rows of a read that a context has interrupted after the commit of its batch.
type discardedRows struct{}

func (discardedRows) Columns() []string         { return nil }
func (discardedRows) Next([]driver.Value) error { return ErrResultDiscarded }
func (discardedRows) Close() error              { return nil }

type columnType struct {
	databaseTypeName string
	scanType         reflect.Type
}

func (r *guardedRows) Next(destination []driver.Value) error {
	if len(r.bufferedRows) == 0 {
		return r.readRow(destination)
	}
	copy(destination, r.bufferedRows[0])
	r.bufferedRows[0], r.bufferedRows = nil, r.bufferedRows[1:]
	return nil
}

func (r *guardedRows) readRow(destination []driver.Value) error {
	if r.endError != nil {
		return r.endError
	}
	err := r.SQLiteRows.Next(destination)
	if errors.Is(err, io.EOF) {
		r.endError = err
	}
	return err
}

// bufferRows reads up to maxRowCount rows. It closes r after an error.
func (r *guardedRows) bufferRows(maxRowCount int) error {
	for len(r.bufferedRows) < maxRowCount {
		row := make([]driver.Value, len(r.Columns()))
		if err := r.readRow(row); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			_ = r.Close() // err must keep its type, which callers assert.
			return err
		}
		r.bufferedRows = append(r.bufferedRows, row)
	}
	return nil
}

func (r *guardedRows) ColumnTypeDatabaseTypeName(index int) string {
	if r.abortedColumns != nil {
		return r.abortedColumns[index].databaseTypeName
	}
	return r.SQLiteRows.ColumnTypeDatabaseTypeName(index)
}

func (r *guardedRows) ColumnTypeScanType(index int) reflect.Type {
	if r.abortedColumns != nil {
		return r.abortedColumns[index].scanType
	}
	return r.SQLiteRows.ColumnTypeScanType(index)
}

func (r *guardedRows) Close() (err error) {
	r.connection.streamedWrites = slices.DeleteFunc(r.connection.streamedWrites, func(other *guardedRows) bool { return other == r })
	if r.ownStatement != nil {
		defer func() { err = cmp.Or(err, r.ownStatement.Close()) }() // A callback can panic.
	}
	return r.SQLiteRows.Close()
}

// abortWrite resets the statement of r, unless that has ended.
func (r *guardedRows) abortWrite() {
	if r.endError != nil {
		return
	}
	columns := make([]columnType, len(r.Columns()))
	for index := range columns {
		columns[index] = columnType{r.ColumnTypeDatabaseTypeName(index), r.ColumnTypeScanType(index)}
	}
	r.abortedColumns, r.bufferedRows, r.endError = columns, nil, errRowsAborted
	_ = r.SQLiteRows.Close() // The write has been rolled back.
}

// abortStreamedWrites requires autocommit mode. An active write prevents a commit, so the transactions of those were rolled back.
// They remain active, and SQLite would commit no other write until they end.
func (c *Conn) abortStreamedWrites() {
	for _, rows := range c.streamedWrites {
		rows.abortWrite()
	}
	c.streamedWrites = nil
}
