package runahead

import (
	"encoding/hex"
	"errors"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

var errUnknownExpansion = errors.New("the expanded text differs from the statement's outside a parameter")

// supportedKeywords start the statements that read and write rows, and do nothing else.
var supportedKeywords = []string{"SELECT", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"}

// isSupported reports whether a shadow may run the first statement of sql.
func isSupported(sql string) bool {
	for {
		sql = strings.TrimLeft(sql, " \t\n\f\r;\ufeff")
		if comment, isComment := strings.CutPrefix(sql, "--"); isComment {
			_, sql, _ = strings.Cut(comment, "\n")
		} else if comment, isComment := strings.CutPrefix(sql, "/*"); isComment {
			_, sql, _ = strings.Cut(comment, "*/")
		} else {
			break
		}
	}
	for _, keyword := range supportedKeywords {
		if len(sql) > len(keyword) && strings.EqualFold(sql[:len(keyword)], keyword) {
			return true
		}
	}
	return false
}

// bindLiterals binds the values of expanded, which is the sqlite3_expanded_sql of sql. The texts differ only at parameters,
// and no literal starts with the first character of one.
func bindLiterals(statement *sqlite3.Stmt, sql, expanded string) (err error) {
	for maxIndex := 0; ; {
		for sql != "" && expanded != "" && sql[0] == expanded[0] {
			sql, expanded = sql[1:], expanded[1:]
		}
		if sql == "" {
			return nil
		}
		rest := strings.TrimLeftFunc(sql[1:], func(r rune) bool { return '0' <= r && r <= '9' || sql[0] != '?' && isNameCharacter(r) })
		index := maxIndex + 1
		if name := sql[:len(sql)-len(rest)]; len(name) > 1 && name[0] == '?' {
			index, _ = strconv.Atoi(name[1:])
		} else if name != "?" {
			index = statement.BindIndex(name)
		}
		if expanded, err = bindLiteral(statement, index, expanded); err != nil {
			return err
		}
		sql, maxIndex = rest, max(maxIndex, index)
	}
}

func isNameCharacter(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || r == '_' || r == '$' || r >= 0x80
}

// bindLiteral binds the literal at the start of text, and returns what follows it.
func bindLiteral(statement *sqlite3.Stmt, index int, text string) (rest string, err error) {
	if rest, isNull := strings.CutPrefix(text, "NULL"); isNull {
		return rest, statement.BindNull(index)
	}
	if text, isBlob := strings.CutPrefix(text, "x'"); isBlob {
		digits, rest, _ := strings.Cut(text, "'")
		value, err := hex.DecodeString(digits)
		return rest, errors.Join(err, statement.BindBlob(index, value))
	}
	if text, isZeroBlob := strings.CutPrefix(text, "zeroblob("); isZeroBlob {
		digits, rest, _ := strings.Cut(text, ")")
		size, err := strconv.ParseInt(digits, 10, 32)
		return rest, errors.Join(err, statement.BindZeroBlob(index, size))
	}
	if text, isText := strings.CutPrefix(text, "'"); isText {
		for _, rest, isText = strings.Cut(text, "'"); strings.HasPrefix(rest, "'"); {
			_, rest, isText = strings.Cut(rest[1:], "'")
		}
		if !isText {
			return "", errUnknownExpansion
		}
		return rest, statement.BindText(index, strings.ReplaceAll(text[:len(text)-len(rest)-1], "''", "'"))
	}
	number := text[:measureNumber(text)]
	if value, err := strconv.ParseInt(number, 10, 64); err == nil {
		return text[len(number):], statement.BindInt64(index, value)
	}
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return "", errUnknownExpansion
	}
	return text[len(number):], statement.BindFloat(index, value)
}

// measureNumber returns the length of the decimal number at the start of text.
func measureNumber(text string) int {
	for index, character := range []byte(text) {
		isSign := character == '-' && index == 0 || (character == '-' || character == '+') && index > 0 && text[index-1] == 'e'
		if !isSign && (character < '0' || character > '9') && character != '.' && character != 'e' {
			return index
		}
	}
	return len(text)
}
