package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printTable aligns the tab-separated cells of rows.
func printTable(output io.Writer, rows []string) error {
	buffer := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, strings.Join(rows, "\n")+"\n")
	return errors.Join(err, table.Flush(), buffer.Flush())
}

// escapeText replaces the characters that a terminal could interpret with Go escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
