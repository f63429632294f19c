package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// PinAction selects what a PinShard does.
type PinAction uint8

const (
	// PinCreate pins the replica's current version. It renews a pin that exists.
	PinCreate PinAction = iota
	// PinRenew restarts the timeout of a pin, or fails with StatusPinLost.
	PinRenew
	// PinRelease ends a pin, if it exists.
	PinRelease
)

// PinShard controls a pin, which keeps one version of a replica readable for one lease duration.
// A pin is not durable. The reply to PinCreate is a PinnedVersion.
type PinShard struct {
	Route
	Shard placement.ShardIndex
	// PinID is random. The sender uses the same one on each replica.
	PinID  uint64
	Action PinAction
}

// CodeFields implements codec.Value.
func (p *PinShard) CodeFields(c *codec.Codec) {
	p.Route.CodeFields(c)
	codec.CodeInteger(c, &p.Shard)
	codec.CodeFixed64(c, &p.PinID)
	codec.CodeInteger(c, &p.Action)
}

// GetType implements Message.
func (*PinShard) GetType() Type { return 140 }

// PinnedVersion says that each block at a pin has the content of some LSN in [AppliedLSN, MaxWrittenLSN].
type PinnedVersion struct {
	AppliedLSN    uint64
	MaxWrittenLSN uint64
}

// IsWithin reports whether the pin can serve a ReadBlocks with these bounds.
func (p PinnedVersion) IsWithin(minVersion, maxVersion uint64) bool {
	return p.AppliedLSN >= minVersion && p.MaxWrittenLSN <= maxVersion
}

// CodeFields implements codec.Value.
func (p *PinnedVersion) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &p.AppliedLSN)
	codec.CodeInteger(c, &p.MaxWrittenLSN)
}

// GetType implements Message.
func (*PinnedVersion) GetType() Type { return 141 }

// ReadPinnedBlocks is ReadBlocks at a pin. It fails with StatusPinLost unless the replica has
// that pin, at a version within the bounds.
type ReadPinnedBlocks struct {
	ReadBlocks
	PinID uint64
}

// CodeFields implements codec.Value.
func (r *ReadPinnedBlocks) CodeFields(c *codec.Codec) {
	r.ReadBlocks.CodeFields(c)
	codec.CodeFixed64(c, &r.PinID)
}

// GetType implements Message.
func (*ReadPinnedBlocks) GetType() Type { return 142 }

func init() {
	registerMessage[PinShard]()
	registerMessage[PinnedVersion]()
	registerMessage[ReadPinnedBlocks]()
}
