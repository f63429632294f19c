package sqlscript

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

// minPrefixLength is the first number of bytes in which prepareFirstStatement looks for a statement.
const minPrefixLength = 256

type connection struct {
	*sqlite3.SQLiteConn
	handle linked.Handle
}

// runStatements stops at the first error, which names the number of its statement if there are several.
func (c connection) runStatements(ctx context.Context, script string) (results []ResultSet, err error) {
	for number := 1; linked.SkipSeparators(script) != ""; number++ {
		var result ResultSet
		if result, script, err = c.runFirstStatement(ctx, linked.SkipSeparators(script)); err != nil && number > 1 {
			return nil, fmt.Errorf("statement %d: %w", number, err)
		} else if err != nil {
			return nil, err
		}
		if len(result.Columns) > 0 {
			results = append(results, result)
		}
	}
	return results, nil
}

// prepareFirstStatement tries doubling prefixes, because a preparation copies its whole argument. length is 0 if script has no statement.
func (c connection) prepareFirstStatement(ctx context.Context, script string) (statement driver.Stmt, length int, err error) {
	for end := minPrefixLength; ; end *= 2 {
		// A PRAGMA takes effect during its preparation, so no prefix may end within its value.
		if index := strings.IndexByte(script[min(end, len(script)):], ';'); index >= 0 {
			end += index + 1
		} else {
			end = len(script)
		}
		if statement, err = c.PrepareContext(ctx, script[:end]); err == nil {
			// A statement that fills a prefix may continue, because the last semicolon can be in a comment.
			if length, _ = c.handle.GetStatementLength(script[:end]); length < end || end == len(script) {
				return statement, length, nil
			}
			_ = statement.Close() // It has had no step.
		} else if sqliteError, _ := errors.AsType[sqlite3.Error](err); end == len(script) || sqliteError.Code != sqlite3.ErrError {
			return nil, 0, err
		}
	}
}

func (c connection) runFirstStatement(ctx context.Context, script string) (result ResultSet, tail string, err error) {
	statement, length, err := c.prepareFirstStatement(ctx, script)
	if err != nil {
		return result, "", err
	}
	defer func() { _ = statement.Close() }() // Its error is that of the last step.
	if count := statement.NumInput(); count > 0 || length == 0 {
		return result, "", fmt.Errorf("%.40q has %d parameters, expected a complete statement without any", script, count)
	}
	rows, err := statement.(driver.StmtQueryContext).QueryContext(ctx, nil)
	if err != nil {
		return result, "", err
	}
	defer func() { _ = rows.Close() }() // The same.
	// mattn/go-sqlite3 would otherwise convert the values of DATETIME and BOOLEAN columns, and replace those that it cannot parse.
	clear(rows.(*sqlite3.SQLiteRows).DeclTypes())
	for result.Columns = rows.Columns(); ; {
		values, row := make([]driver.Value, len(result.Columns)), make([]any, len(result.Columns))
		if err := rows.Next(values); errors.Is(err, io.EOF) {
			return result, script[length:], nil
		} else if err != nil {
			return result, "", err
		}
		for index, value := range values {
			row[index] = value
		}
		result.Rows = append(result.Rows, row)
	}
}

// explainError adds what SQLite's message omits.
func (c connection) explainError(err error) error {
	switch sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.Code {
	case sqlite3.ErrAuth:
		return fmt.Errorf("%w: the statements run in one transaction, so omit BEGIN, COMMIT, ROLLBACK and ATTACH, and set foreign_keys only in the first", err)
	case sqlite3.ErrIoErr, sqlite3.ErrBusy, sqlite3.ErrFull:
		if causes, _ := c.runStatements(context.Background(), "PRAGMA picket_last_error"); len(causes) > 0 && len(causes[0].Rows) > 0 {
			return fmt.Errorf("%w: %v", err, causes[0].Rows[0][0])
		}
	}
	return err
}
