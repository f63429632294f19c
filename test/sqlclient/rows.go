package sqlclient

import (
	"context"
	"database/sql"
	"strings"
)

// QueryRows returns the rows of statement as the sqlite3 shell prints them.
func QueryRows(ctx context.Context, connection *sql.Conn, statement string) (string, error) {
	rows, err := connection.QueryContext(ctx, statement)
	if err != nil {
		return "", err
	}
	defer func() { _ = rows.Close() }()
	columns, err := rows.Columns()
	if err != nil {
		return "", err
	}
	values, destinations := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		destinations[index] = &values[index]
	}
	var lines []string
	for rows.Next() {
		if err := rows.Scan(destinations...); err != nil {
			return "", err
		}
		for index, value := range values {
			columns[index] = value.String
		}
		lines = append(lines, strings.Join(columns, "|"))
	}
	return strings.Join(lines, "\n"), rows.Err()
}
