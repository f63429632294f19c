package wire

import "github.com/pumice-fleetworks/picket/internal/protocol/codec"

// ChunkReference says that a chunk holds some of the blocks in [FirstBlock, LastBlock].
type ChunkReference struct {
	ID                    ChunkID
	FirstBlock, LastBlock uint64
}

// CodeFields implements codec.Value.
func (r *ChunkReference) CodeFields(c *codec.Codec) {
	r.ID.CodeFields(c)
	codec.CodeInteger(c, &r.FirstBlock)
	codec.CodeInteger(c, &r.LastBlock)
}

// ChunkIndex describes a commit that is too large for one record. It follows the kind of a RecordChunkIndex.
type ChunkIndex struct {
	BlockCount uint64
	// ChunksByShard lists the chunks of each shard in ascending block order.
	ChunksByShard [][]ChunkReference
}

// CodeFields implements codec.Value.
func (i *ChunkIndex) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &i.BlockCount)
	codec.CodeSlice(c, &i.ChunksByShard, codec.CodeValues[ChunkReference])
}

// ListChunks returns the chunks of all shards.
func (i *ChunkIndex) ListChunks() (ids []ChunkID) {
	for _, references := range i.ChunksByShard {
		for _, reference := range references {
			ids = append(ids, reference.ID)
		}
	}
	return ids
}
