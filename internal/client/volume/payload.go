package volume

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The payload of a record is empty if no block changed. Otherwise its first
// byte is one of these formats, or of a load's in package wire. The record's checksum covers the payload, and
// a chunk's identifier covers the chunk.
const (
	// formatDeltas is followed by block deltas (package delta) in ascending
	// block order. A chunk has this format too, with whole blocks of one shard.
	formatDeltas = 1
	// formatChunkIndex is followed by a chunkIndex (package codec).
	formatChunkIndex = 2
)

// chunkReference says that a chunk holds some of the blocks in [firstBlock, lastBlock].
type chunkReference struct {
	id                    wire.ChunkID
	firstBlock, lastBlock uint64
}

// CodeFields implements codec.Value.
func (r *chunkReference) CodeFields(c *codec.Codec) {
	r.id.CodeFields(c)
	codec.CodeInteger(c, &r.firstBlock)
	codec.CodeInteger(c, &r.lastBlock)
}

// chunkIndex describes a commit that is too large for one record.
type chunkIndex struct {
	blockCount uint64
	// chunksByShard lists the chunks of each shard in ascending block order.
	chunksByShard [][]chunkReference
}

// CodeFields implements codec.Value.
func (i *chunkIndex) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &i.blockCount)
	codec.CodeSlice(c, &i.chunksByShard, codec.CodeValues[chunkReference])
}

// change is a block delta, linked to the earlier ones that it builds on. It is immutable once its layer has linked it.
type change struct {
	delta.Block
	isWhole  bool
	lsn      uint64
	previous *change
}

// commit is a decoded payload. At most one of changes, chunks, loadSize and commitsLoad is set.
type commit struct {
	changes []change
	chunks  *chunkIndex
	// loadSize is the size in bytes that the intent of a load names.
	loadSize    uint64
	commitsLoad bool
	// spill, if not nil, is the spill file of the transaction that wrote chunks.
	spill *spillfile.File
	// payloadSize is the number of bytes in changes.
	payloadSize int
}

// decodePayload decodes the payload of a record. The result aliases payload, and reuses the memory of scratch.
func decodePayload(payload []byte, layout placement.Layout, scratch []change) (commit, error) {
	if len(payload) == 0 {
		return commit{}, nil
	}
	if size, isCommit := wire.DecodeLoadIntent(payload), wire.IsLoadCommit(payload); size > 0 || isCommit {
		return commit{loadSize: size, commitsLoad: isCommit}, nil
	}
	if payload[0] == formatChunkIndex {
		return decodeChunkIndex(payload[1:], layout)
	}
	changes, err := decodeDeltas(payload, scratch)
	return commit{changes: changes, payloadSize: len(payload)}, err
}

func decodeChunkIndex(data []byte, layout placement.Layout) (commit, error) {
	var index chunkIndex
	if err := codec.DecodeValue(data, &index); err != nil {
		return commit{}, fmt.Errorf("%w: chunk index: %w", ErrCorrupt, err)
	}
	if len(index.chunksByShard) != int(layout.ShardCount) {
		return commit{}, fmt.Errorf("%w: chunk index has %d shards, expected %d", ErrCorrupt, len(index.chunksByShard), layout.ShardCount)
	}
	return commit{chunks: &index}, nil
}

// decodeDeltas decodes a payload in formatDeltas. The result aliases payload, and reuses the memory of scratch.
func decodeDeltas(payload []byte, scratch []change) ([]change, error) {
	if len(payload) == 0 || payload[0] != formatDeltas {
		return nil, fmt.Errorf("payload has unknown format %x: a newer version of Picket may have written it", payload[:min(len(payload), 1)])
	}
	changes := scratch[:0]
	for remaining := payload[1:]; len(remaining) > 0; {
		block, rest, err := delta.ParseBlock(remaining)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if count := len(changes); count > 0 && block.Index <= changes[count-1].Index {
			return nil, fmt.Errorf("%w: block %d follows block %d", ErrCorrupt, block.Index, changes[count-1].Index)
		}
		changes = append(changes, change{Block: block, isWhole: block.IsWhole()})
		remaining = rest
	}
	return changes, nil
}
