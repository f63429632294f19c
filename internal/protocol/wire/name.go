package wire

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxNameSize is the limit in bytes of a database name.
const MaxNameSize = 255

// ErrInvalidName reports a database name that ValidateName rejects.
var ErrInvalidName = errors.New("invalid database name")

// ValidateName accepts 1 to MaxNameSize bytes of UTF-8 without control
// characters. A name is opaque text: '/' and ".." have no meaning.
func ValidateName(name string) error {
	switch {
	case len(name) == 0 || len(name) > MaxNameSize:
		return fmt.Errorf("%w: it has %d bytes, expected 1 to %d", ErrInvalidName, len(name), MaxNameSize)
	case !utf8.ValidString(name):
		return fmt.Errorf("%w: %q is not valid UTF-8", ErrInvalidName, name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%w: %q contains a control character", ErrInvalidName, name)
	}
	return nil
}
