package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ListRecentBlocks asks a replica which blocks the latest small commits have changed. The reply is a BlockList.
type ListRecentBlocks struct {
	Route
	Shard placement.ShardIndex
}

// CodeFields implements codec.Value.
func (l *ListRecentBlocks) CodeFields(c *codec.Codec) {
	l.Route.CodeFields(c)
	codec.CodeInteger(c, &l.Shard)
}

// GetType implements Message.
func (*ListRecentBlocks) GetType() Type { return 153 }

// BlockList holds block indexes.
type BlockList struct {
	Blocks []uint64
}

// CodeFields implements codec.Value.
func (b *BlockList) CodeFields(c *codec.Codec) { codec.CodeSlice(c, &b.Blocks, codec.CodeInteger) }

// GetType implements Message.
func (*BlockList) GetType() Type { return 154 }

func init() {
	registerMessage[ListRecentBlocks]()
	registerMessage[BlockList]()
}
