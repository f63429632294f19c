package wire

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// WatchTimeout is the time after which a node answers a WatchLeases. It is below the timeout of a call.
const WatchTimeout = 8 * time.Second

// Evict makes a home member refuse the renewals, grants and adoptions of the owner with Token, under every epoch, for one lease duration.
// The sender repeats it until its own barrier has fenced that owner. It shortens no lease, and needs placement.OwnershipVersion.
type Evict struct {
	Route
	Token uint64
}

// CodeFields implements codec.Value.
func (e *Evict) CodeFields(c *codec.Codec) {
	e.Route.CodeFields(c)
	codec.CodeFixed64(c, &e.Token)
}

// GetType implements Message.
func (*Evict) GetType() Type { return 191 }

// Eviction is an Evict that a member still applies.
type Eviction struct {
	Token     uint64
	Remaining time.Duration
}

// CodeFields implements codec.Value.
func (e *Eviction) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &e.Token)
	codec.CodeInteger(c, &e.Remaining)
}

// WatchLeases is answered with StatusOK at the next HandoverRequest or Evict for a lease whose Acquire or Renew has named WatchID.
// The sender then learns the details from a renewal. After WatchTimeout, or another request with WatchID, the status is StatusNotFound.
// It needs placement.OwnershipVersion.
type WatchLeases struct {
	// WatchID is random, and identifies the sender's process.
	WatchID uint64
}

// CodeFields implements codec.Value.
func (w *WatchLeases) CodeFields(c *codec.Codec) { codec.CodeFixed64(c, &w.WatchID) }

// GetType implements Message.
func (*WatchLeases) GetType() Type { return 192 }

// ValidateOwnerAddress accepts an Owner.Address, which may be empty.
func ValidateOwnerAddress(address string) error {
	if len(address) > MaxOwnerTextSize || !utf8.ValidString(address) || strings.ContainsFunc(address, unicode.IsControl) {
		return fmt.Errorf("owner_address is %.300q, expected at most %d bytes of UTF-8 text without control characters", address, MaxOwnerTextSize)
	}
	return nil
}

func init() {
	registerMessage[Evict]()
	registerMessage[WatchLeases]()
}
