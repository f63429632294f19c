package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ListChangedBlocks asks a replica which blocks of its shard in [FirstBlock, EndBlock) may have changed after the LSN Since.
// The reply is a ChangedBlockPage. It needs placement.Map.HasOwnershipVersion.
type ListChangedBlocks struct {
	Route
	Shard                placement.ShardIndex
	Since                uint64
	FirstBlock, EndBlock uint64
	// MinVersion is the lowest ShardState.AppliedLSN that may answer. A later version lists a superset.
	MinVersion uint64
	// PinID, unless it is 0, must name a pin between MinVersion and MaxVersion. That proves that the replica has a reader's history.
	PinID, MaxVersion uint64
}

// CodeFields implements codec.Value.
func (l *ListChangedBlocks) CodeFields(c *codec.Codec) {
	l.Route.CodeFields(c)
	codec.CodeInteger(c, &l.Shard)
	for _, field := range []*uint64{&l.Since, &l.FirstBlock, &l.EndBlock, &l.MinVersion, &l.MaxVersion} {
		codec.CodeInteger(c, field)
	}
	codec.CodeFixed64(c, &l.PinID)
}

// GetType implements Message.
func (*ListChangedBlocks) GetType() Type { return 211 }

// ChangedBlockPage answers ListChangedBlocks for the blocks below NextBlock.
type ChangedBlockPage struct {
	// Distances has the distance of each listed block from its predecessor, or from the request's FirstBlock.
	Distances []uint64
	// NextBlock is the FirstBlock of the next page. In the last page it is at least the request's EndBlock.
	NextBlock uint64
}

// CodeFields implements codec.Value.
func (p *ChangedBlockPage) CodeFields(c *codec.Codec) {
	codec.CodeSlice(c, &p.Distances, codec.CodeInteger)
	codec.CodeInteger(c, &p.NextBlock)
}

// GetType implements Message.
func (*ChangedBlockPage) GetType() Type { return 212 }

func init() {
	registerMessage[ListChangedBlocks]()
	registerMessage[ChangedBlockPage]()
}
