package wire

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// SetLimit asks the leading monitor to add or change the limit of a prefix. It needs the admin role.
type SetLimit struct {
	Limit placement.Limit
	// KeepsMaxSize and KeepsMaxWriteRate select the value that the prefix has, if any, instead of that of Limit.
	KeepsMaxSize, KeepsMaxWriteRate bool
}

// CodeFields implements codec.Value.
func (s *SetLimit) CodeFields(c *codec.Codec) {
	s.Limit.CodeFields(c)
	codec.CodeBool(c, &s.KeepsMaxSize)
	codec.CodeBool(c, &s.KeepsMaxWriteRate)
}

// GetType implements Message.
func (*SetLimit) GetType() Type { return 172 }

// DeleteLimit asks the leading monitor to remove the limit of Prefix. It needs the admin role.
type DeleteLimit struct {
	Prefix string
}

// CodeFields implements codec.Value.
func (d *DeleteLimit) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &d.Prefix)
}

// GetType implements Message.
func (*DeleteLimit) GetType() Type { return 173 }

var errInvalidPrefix = errors.New("invalid prefix")

// ValidateLimitPrefix accepts a database name, and the empty prefix of all databases.
func ValidateLimitPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return validateText(prefix, errInvalidPrefix)
}

// CheckSizeLimit wraps StatusSizeLimit if limits forbids the growth of lockName to size bytes.
func CheckSizeLimit(limits *placement.LimitTable, lockName string, size uint64) error {
	if limit := limits.FindLimit(lockName); limit.MaxSize > 0 && size > limit.MaxSize {
		return fmt.Errorf("%w: the database would grow to %d bytes, and the prefix %q has a maximum size of %d bytes; see `picket limit list`",
			StatusSizeLimit, size, limit.Prefix, limit.MaxSize)
	}
	return nil
}

func init() {
	registerMessage[SetLimit]()
	registerMessage[DeleteLimit]()
}
