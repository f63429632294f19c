package picket

import (
	"slices"
	"strings"
	"unicode"

	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

const releaseKeyword = "RELEASE"

// startsWithKeyword is exact for a valid statement and a keyword that is no prefix of another first keyword.
func startsWithKeyword(query, keyword string) bool {
	query = linked.SkipSeparators(query)
	return len(query) >= len(keyword) && strings.EqualFold(query[:len(keyword)], keyword)
}

func startsWithRelease(query string) bool { return startsWithKeyword(query, releaseKeyword) }

func startsWithRollback(query string) bool { return startsWithKeyword(query, "ROLLBACK") }

func startsWithCommit(query string) bool {
	return startsWithKeyword(query, "COMMIT") || startsWithKeyword(query, "END")
}

// queryKind is what the text of a valid query proves about sqlite3_stmt_readonly.
type queryKind int

const (
	unknownQuery queryKind = iota // This includes any query that may have several statements.
	readQuery
	writeQuery
)

func mayBeBatch(query string) bool {
	_, tail, _ := strings.Cut(query, ";")
	return strings.TrimSpace(tail) != ""
}

func classifyQuery(query string) queryKind {
	if mayBeBatch(query) {
		return unknownQuery
	}
	kind := unknownQuery
	for word := range strings.FieldsFuncSeq(linked.SkipSeparators(query), isWordSeparator) {
		switch isAfterWith := kind == readQuery; {
		case isAfterWith && isWriteKeyword(word): // It may also be a function, or part of a literal.
			return unknownQuery
		case isAfterWith || strings.EqualFold(word, "WITH"):
			kind = readQuery
		case strings.EqualFold(word, "SELECT"):
			return readQuery
		case isWriteKeyword(word):
			return writeQuery
		default:
			return unknownQuery
		}
	}
	return kind
}

func isWordSeparator(r rune) bool { return r != '_' && !unicode.IsLetter(r) }

func isWriteKeyword(word string) bool {
	return slices.ContainsFunc([]string{"INSERT", "UPDATE", "DELETE", "REPLACE"}, func(keyword string) bool { return strings.EqualFold(word, keyword) })
}
