package wire

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// MaxNameSize is the limit in bytes of a database name.
const MaxNameSize = 255

// ErrInvalidName reports a database name that ValidateName rejects.
var ErrInvalidName = errors.New("invalid database name")

// ValidateName accepts 1 to MaxNameSize bytes of UTF-8 without control
// characters. A name is opaque text: '/' and ".." have no meaning.
func ValidateName(name string) error { return validateText(name, ErrInvalidName) }

func validateText(name string, errInvalid error) error {
	switch {
	case len(name) == 0 || len(name) > MaxNameSize:
		return fmt.Errorf("%w: it has %d bytes, expected 1 to %d", errInvalid, len(name), MaxNameSize)
	case !utf8.ValidString(name):
		return fmt.Errorf("%w: %q is not valid UTF-8", errInvalid, name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%w: %q contains a control character", errInvalid, name)
	}
	return nil
}

// ErrInvalidLabel reports a snapshot label that ValidateLabel rejects.
var ErrInvalidLabel = errors.New("invalid snapshot label")

// ValidateLabel accepts the same text as ValidateName.
func ValidateLabel(label string) error { return validateText(label, ErrInvalidLabel) }

// ValidateLockName accepts the name of a database or of a snapshot.
func ValidateLockName(name string) error {
	database, label, isSnapshot := placement.SplitSnapshotName(name)
	if err := ValidateName(database); err != nil || !isSnapshot {
		return err
	}
	return ValidateLabel(label)
}

// ValidateShardName accepts the results of placement.GetShardName.
func ValidateShardName(name string) error {
	lockName, origin, hasOrigin := placement.SplitShardName(name)
	if err := ValidateLockName(lockName); err != nil || !hasOrigin {
		return err
	}
	return ValidateName(origin)
}
