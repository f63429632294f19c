package transport

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// upgradeAdvice ends every error that a difference between two releases causes.
const upgradeAdvice = "compare `picket version` on both sides, and upgrade every monitor and node before any client"

// ErrIncompatible reports a server that supports none of the client's protocol versions.
var ErrIncompatible = errors.New("the server runs a release without the wire version " + strings.Join(wire.ListProtocols(), " or "))

// markIncompatible wraps ErrIncompatible around a server's refusal of the offered versions.
func markIncompatible(err error) error {
	if !hasAlert(err, alertNoApplicationProtocol) {
		return err
	}
	return fmt.Errorf("%w (%w): %s", ErrIncompatible, err, upgradeAdvice)
}

// explainMalformed describes the failure of receiver to decode a message on the link.
func (l *link) explainMalformed(receiver string, err error) error {
	return fmt.Errorf("the %s cannot decode a message as %v (%w): %s", receiver, l.version, err, upgradeAdvice)
}
