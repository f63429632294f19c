package volume

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// change is a block delta, linked to the earlier ones that it builds on. It is immutable once its layer has linked it.
type change struct {
	delta.Block
	isWhole  bool
	lsn      uint64
	previous *change
}

func newChange(block delta.Block) change { return change{Block: block, isWhole: block.IsWhole()} }

// commit is a decoded payload. kind says which of changes, chunks and bulkLoadSize is set.
type commit struct {
	kind    wire.RecordKind
	changes []change
	chunks  *wire.ChunkIndex
	// bulkLoadSize is the size in bytes that the intent of a bulk load names.
	bulkLoadSize uint64
	// spill, if not nil, is the spill file of the transaction that wrote chunks.
	spill *spillfile.File
}

// decodePayload decodes the payload of a record. The result aliases payload, and reuses the memory of scratch.
func decodePayload(payload []byte, layout placement.Layout, scratch []change) (content commit, err error) {
	content.kind = wire.GetRecordKind(payload)
	switch content.kind {
	case wire.RecordEmpty, wire.RecordBulkLoadCommit, wire.RecordOrigin:
	case wire.RecordBulkLoadIntent:
		content.bulkLoadSize = wire.DecodeBulkLoadIntent(payload)
	case wire.RecordChunkIndex:
		content.chunks, err = decodeChunkIndex(payload[1:], layout)
	default:
		content.changes, err = decodeDeltas(payload, scratch)
	}
	return content, err
}

func decodeChunkIndex(data []byte, layout placement.Layout) (*wire.ChunkIndex, error) {
	var index wire.ChunkIndex
	if err := codec.DecodeValue(data, &index); err != nil {
		return nil, fmt.Errorf("%w: chunk index: %w", ErrCorrupt, err)
	}
	if len(index.ChunksByShard) != int(layout.ShardCount) {
		return nil, fmt.Errorf("%w: chunk index has %d shards, expected %d", ErrCorrupt, len(index.ChunksByShard), layout.ShardCount)
	}
	return &index, nil
}

// decodeDeltas decodes a payload of kind wire.RecordDeltas. The result aliases payload, and reuses the memory of scratch.
func decodeDeltas(payload []byte, scratch []change) ([]change, error) {
	if wire.GetRecordKind(payload) != wire.RecordDeltas {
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
		changes = append(changes, newChange(block))
		remaining = rest
	}
	return changes, nil
}
