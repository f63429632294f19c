package picket

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

// needsGuard is false only if runGuarded would have no effect on any statement of query, and none commits an sql.Tx.
// A semicolon within a literal or a comment can make it true, which costs only time.
func (c *Conn) needsGuard(query string) bool {
	if c.hasFailedTransaction || len(c.streamedWrites) > 0 && (strings.Contains(query, ";") || c.AutoCommit()) {
		return true
	}
	for part := range strings.SplitSeq(query, ";") {
		if startsWithRelease(part) || c.transaction != nil && startsWithCommit(part) {
			return true
		}
		if linked.SkipSeparators(part) == "" && strings.ContainsAny(part, "-/") { // A comment may continue after the semicolon.
			return strings.Contains(strings.ToUpper(query), releaseKeyword)
		}
	}
	return false
}

// runLeadingStatements executes all statements of query but the last, which it returns with its arguments.
// SQLite's parser finds their ends. The caller closes the result. hasCommitted is set after each statement that may have committed.
func (c *Conn) runLeadingStatements(ctx context.Context, query string, arguments []driver.NamedValue, hasCommitted *bool) (*statement, []driver.NamedValue, error) {
	for start, offset := 0, 0; ; {
		current, err := c.prepareStatement(ctx, query)
		if err != nil {
			return nil, nil, c.shiftErrorOffset(ctx, query, offset, err)
		}
		end := start + current.NumInput()
		if end > len(arguments) {
			_ = current.Close() // It has not run.
			return nil, nil, fmt.Errorf("not enough args to execute query: want %d got %d", end-start, len(arguments)-start)
		}
		selected := selectArguments(arguments, start, end)
		length, isFound := c.handle.GetStatementLength(query)
		if !isFound && linked.SkipSeparators(query) != "" {
			_ = current.Close() // It has not run.
			return nil, nil, fmt.Errorf("picket: no prepared statement has the text at offset %d of the query", offset)
		}
		tail := strings.TrimLeftFunc(query[length:], unicode.IsSpace) // As in mattn/go-sqlite3. SQLite knows fewer spaces.
		if linked.SkipSeparators(tail) == "" {
			return current, selected, nil
		}
		mayCommit := current.mayCommit()
		if _, err := current.executeAndClose(ctx, selected); err != nil {
			return nil, nil, err
		}
		c.transaction.recordSuccess()
		*hasCommitted = *hasCommitted || mayCommit && c.AutoCommit()
		start, offset, query = end, offset+len(query)-len(tail), strings.TrimSpace(tail)
	}
}

// shiftErrorOffset adds offset to the SQLOffset of err, the error from preparing tail. That field is private, so it prepares tail again behind spaces.
func (c *Conn) shiftErrorOffset(ctx context.Context, tail string, offset int, err error) error {
	if sqliteError, _ := errors.AsType[sqlite3.Error](err); sqliteError.SQLOffset() < 0 {
		return err
	}
	prepared, shiftedError := c.prepareStatement(ctx, strings.Repeat(" ", offset)+tail)
	if shiftedError == nil {
		_ = prepared.Close() // It has not run.
	}
	return cmp.Or(shiftedError, err)
}

func (s *statement) executeAndClose(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	defer func() { _ = s.Close() }() // executeStatement has reset it, and returned that result.
	return s.executeStatement(ctx, arguments)
}

// selectArguments returns what mattn/go-sqlite3 binds to one statement of a batch: arguments[start:end], and all other named ones.
func selectArguments(arguments []driver.NamedValue, start, end int) (selected []driver.NamedValue) {
	selected = append(selected, arguments[start:end]...)
	for index, argument := range arguments {
		if start < end && argument.Name != "" && (index < start || index >= end) {
			selected = append(selected, argument)
		}
	}
	for index := range selected {
		selected[index].Ordinal = index + 1
	}
	return selected
}
