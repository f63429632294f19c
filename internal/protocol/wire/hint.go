package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// WriteHint makes a member of the shard's group store a part that a replica has missed, without
// applying it. The reply is sent once the part and all earlier ones of its batch are durable.
type WriteHint struct {
	WriteShard
}

// GetType implements Message.
func (*WriteHint) GetType() Type { return 150 }

// ReadHint reads one part of the stored batch that takes a replica at Version the furthest. The reply is a Hint.
type ReadHint struct {
	Name      string
	Shard     placement.ShardIndex
	Version   uint64
	PartIndex uint32
}

// CodeFields implements codec.Value.
func (r *ReadHint) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &r.Name)
	codec.CodeInteger(c, &r.Shard)
	codec.CodeInteger(c, &r.Version)
	codec.CodeInteger(c, &r.PartIndex)
}

// GetType implements Message.
func (*ReadHint) GetType() Type { return 151 }

// Hint is a stored part, and the epoch of the owner that sent it.
type Hint struct {
	Name  string
	Shard placement.ShardIndex
	Epoch uint64
	Part  ShardPart
}

// CodeFields implements codec.Value.
func (h *Hint) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &h.Name)
	codec.CodeInteger(c, &h.Shard)
	codec.CodeInteger(c, &h.Epoch)
	h.Part.CodeFields(c)
}

// GetType implements Message.
func (*Hint) GetType() Type { return 152 }

// HintRange says that a node's hints take a replica from any version in [Base, Target] to Target.
type HintRange struct {
	Name         string
	Shard        placement.ShardIndex
	Base, Target uint64
}

// CodeFields implements codec.Value.
func (h *HintRange) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &h.Name)
	codec.CodeInteger(c, &h.Shard)
	codec.CodeInteger(c, &h.Base)
	codec.CodeInteger(c, &h.Target)
}

// AdvancesVersion reports whether the hints raise a replica at version.
func (h *HintRange) AdvancesVersion(version uint64) bool {
	return h.Base <= version && version < h.Target
}

// ComputeReachableVersion returns the version to which ranges, all of one shard, take a replica at version.
func ComputeReachableVersion(version uint64, ranges []HintRange) uint64 {
	for index := 0; index < len(ranges); index++ {
		if ranges[index].AdvancesVersion(version) {
			version, index = ranges[index].Target, -1
		}
	}
	return version
}

func init() {
	registerMessage[WriteHint]()
	registerMessage[ReadHint]()
	registerMessage[Hint]()
}
