package linked

import (
	"strings"
	"unicode"
)

// SkipSeparators returns query from its first token that is neither a space, a comment nor a semicolon.
func SkipSeparators(query string) string {
	for {
		query = strings.TrimLeftFunc(query, func(r rune) bool { return unicode.IsSpace(r) || r == ';' || r == '\uFEFF' })
		switch {
		case strings.HasPrefix(query, "--"):
			_, query, _ = strings.Cut(query, "\n")
		case strings.HasPrefix(query, "/*"):
			_, query, _ = strings.Cut(query[len("/*"):], "*/")
		case strings.HasPrefix(query, "\x00"): // SQLite reads no further.
			return ""
		default:
			return query
		}
	}
}
