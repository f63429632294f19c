package main

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/sqlscript"
)

// The values of sqlResult.Status.
const (
	sqlSucceeded = "succeeded"
	sqlSkipped   = "skipped"
	sqlFailed    = "failed"
)

type sqlResult struct {
	Name       string         `json:"name"`
	Status     string         `json:"status"`
	Error      string         `json:"error,omitempty"`
	ResultSets []sqlResultSet `json:"results"`
}

type sqlResultSet struct {
	Columns []string `json:"columns"`
	Rows    [][]any  `json:"rows"`
}

// sqlBlob keeps a BLOB apart from text.
type sqlBlob struct {
	Hex string `json:"hex"`
	// IsText marks a TEXT value that is not valid UTF-8.
	IsText bool `json:"text,omitempty"`
}

func (b sqlBlob) String() string { return "x'" + b.Hex + "'" }

// convertResultSets replaces the values that JSON lacks.
func convertResultSets(resultSets []sqlscript.ResultSet) []sqlResultSet {
	converted := []sqlResultSet{}
	for _, resultSet := range resultSets {
		for _, row := range resultSet.Rows {
			for index, value := range row {
				row[index] = convertValue(value)
			}
		}
		converted = append(converted, sqlResultSet{resultSet.Columns, append([][]any{}, resultSet.Rows...)})
	}
	return converted
}

func convertValue(value any) any {
	switch value := value.(type) {
	case []byte:
		return sqlBlob{Hex: hex.EncodeToString(value)}
	case string:
		if !utf8.ValidString(value) {
			return sqlBlob{Hex: hex.EncodeToString([]byte(value)), IsText: true}
		}
	case float64:
		text := strconv.FormatFloat(value, 'g', -1, 64)
		if math.IsInf(value, 0) {
			text = strings.NewReplacer("+", "", "Inf", "9e999").Replace(text) // As in SQLite's JSON.
		} else if magnitude := math.Abs(value); magnitude >= 1 && magnitude < 1e15 {
			text = strconv.FormatFloat(value, 'f', -1, 64)
		}
		if !strings.ContainsAny(text, ".e") {
			text += ".0"
		}
		return json.Number(text)
	}
	return value
}

// formatRow separates the values by "|", as the sqlite3 shell does. NULL is empty.
func formatRow(row []any) string {
	values := make([]string, len(row))
	for index, value := range row {
		if value != nil {
			values[index] = escapeText(fmt.Sprint(value))
		}
	}
	return strings.Join(values, "|")
}

// printResults returns the exit status. With hasPrefix, each row starts with its database's name.
func (f *sqlFlags) printResults(command *cobra.Command, results []sqlResult, hasPrefix bool) (err error) {
	if f.isJSON {
		err = printJSON(command.OutOrStdout(), results)
	} else {
		err = printRows(bufio.NewWriter(command.OutOrStdout()), results, hasPrefix)
	}
	counts := map[string]int{}
	for _, result := range results {
		if counts[result.Status]++; result.Status == sqlFailed {
			command.PrintErrln("picket: sql:", result.Error)
		}
	}
	if hasPrefix || counts[sqlSkipped] > 0 {
		command.PrintErrf("%d succeeded, %d skipped, %d failed\n", counts[sqlSucceeded], counts[sqlSkipped], counts[sqlFailed])
	}
	if counts[sqlFailed] > 0 {
		return cmp.Or[error](err, exitCode(1))
	}
	return err
}

func printRows(output *bufio.Writer, results []sqlResult, hasPrefix bool) error {
	for _, result := range results {
		for _, resultSet := range result.ResultSets {
			for _, row := range resultSet.Rows {
				if hasPrefix {
					row = append([]any{result.Name}, row...)
				}
				_, _ = output.WriteString(formatRow(row) + "\n") // Flush returns the error.
			}
		}
	}
	return output.Flush()
}
