package runahead

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

// If SQLite does not find the entry that it deletes from an index on an expression, as in a substitute, it searches the whole index.
// So a shadow deletes no row of a table with such an index. A temporary trigger looks up the row's entries instead.

// indexColumnQuery has a row for each key column of the complete indexes of those tables, if they have row IDs.
const indexColumnQuery = `SELECT t.name, i.name, (SELECT sql FROM sqlite_schema WHERE name = i.name AND c.cid = -2), c.seqno, c.name, c.coll
	FROM sqlite_schema t, pragma_index_list(t.name) i, pragma_index_xinfo(i.name) c
	WHERE t.name IN (SELECT s.tbl_name FROM sqlite_schema s, pragma_index_info(s.name) e WHERE s.type = 'index' AND e.cid = -2)
		AND t.type = 'table' AND NOT EXISTS (SELECT 1 FROM pragma_index_info(t.name)) AND NOT i.partial AND c.key`

var (
	// tokenPattern matches a quoted text, a comment, or one character.
	tokenPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?s)'[^']*'|"[^"]*"|\x60[^\x60]*\x60|\[[^]]*]|--[^\n]*|/\*.*?\*/|.`)
	})
	orderPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)\b(ASC|DESC)\s*$`) })
)

// findIndexTerm returns the expression of one column of a CREATE INDEX statement.
func findIndexTerm(sql string, columnIndex int) string {
	var term strings.Builder
	depth := 0
	for _, token := range tokenPattern().FindAllString(sql, -1) {
		if token == ")" {
			depth--
		}
		switch {
		case depth == 1 && token == "," || depth == 0 && token == ")":
			columnIndex--
		case strings.HasPrefix(token, "--") || strings.HasPrefix(token, "/*"):
			term.WriteByte(' ')
		case depth > 0 && columnIndex == 0:
			term.WriteString(token)
		}
		if token == "(" {
			depth++
		}
	}
	return strings.TrimSpace(orderPattern().ReplaceAllString(term.String(), ""))
}

func (s *shadow) replaceDeletesWithLookups() error {
	query, _, err := s.connection.Prepare(indexColumnQuery)
	if err != nil {
		return err
	}
	lookupsByTable := map[string]string{}
	for query.Step() {
		table, columnIndex := sqlite3.QuoteIdentifier(query.ColumnText(0)), query.ColumnInt(3)
		if columnIndex == 0 {
			lookupsByTable[table] += fmt.Sprintf("; SELECT 1 FROM %s INDEXED BY %s WHERE _rowid_ = old._rowid_", table, sqlite3.QuoteIdentifier(query.ColumnText(1)))
		}
		if indexSQL := query.ColumnText(2); indexSQL != "" {
			lookupsByTable[table] += fmt.Sprintf(" AND (%s) IS (SELECT %[1]s FROM %s WHERE _rowid_ = old._rowid_)", findIndexTerm(indexSQL, columnIndex), table)
		} else {
			lookupsByTable[table] += fmt.Sprintf(" AND %s COLLATE %s IS old.%[1]s", sqlite3.QuoteIdentifier(query.ColumnText(4)), sqlite3.QuoteIdentifier(query.ColumnText(5)))
		}
	}
	err = query.Close()
	for table, lookups := range lookupsByTable {
		err = errors.Join(err, s.connection.Exec(fmt.Sprintf("CREATE TEMP TRIGGER %s BEFORE DELETE ON main.%[1]s BEGIN %s; SELECT RAISE(IGNORE); END", table, lookups[1:])))
	}
	return err
}
