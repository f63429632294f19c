package volume

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// readNextChunk returns the blocks of current.chunks[0], which may alias current.buffer. It takes them
// from the spill file if the chunk is one run of blocks, and the file's copy has the chunk's checksum.
func (v *Volume) readNextChunk(ctx context.Context, current *cursor) ([]change, error) {
	reference := current.chunks[0]
	blocks := blockRange{reference.firstBlock, reference.lastBlock + 1}
	buildChunk := func(file io.ReaderAt) ([]byte, error) {
		if current.buffer == nil {
			current.buffer = v.manager.acquireBuffer()
		}
		return v.encodeChunk(*current.buffer, func(visit blockVisitor) error { return v.manager.visitFileBlocks(file, blocks, visit) })
	}
	if current.source != nil {
		payload, err := buildChunk(current.source)
		if err != nil {
			return nil, err
		}
		return decodeDeltas(payload, nil)
	}
	if current.spill != nil && blocks.getCount() <= v.manager.limits.TransferBlockCount {
		if payload, err := buildChunk(current.spill); err == nil && wire.ComputeChunkChecksum(payload) == reference.id.Checksum {
			return decodeDeltas(payload, nil)
		}
	}
	return v.downloadChunk(ctx, reference)
}

// downloadChunk returns the blocks of a chunk in ascending order.
func (v *Volume) downloadChunk(ctx context.Context, reference chunkReference) ([]change, error) {
	payload, err := v.session.ReadChunk(ctx, reference.id)
	if isCorruptEverywhere(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var changes []change
	if err == nil {
		changes, err = decodeDeltas(payload, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("read the chunk of record %d for blocks %d to %d: %w", reference.id.LSN, reference.firstBlock, reference.lastBlock, err)
	}
	return changes, nil
}

type loadedChunk struct {
	name    string
	id      wire.ChunkID
	changes []change
}

// chunkCache is a direct-mapped cache of the chunks that reads used last.
type chunkCache [8]atomic.Pointer[loadedChunk]

// chunkFinder looks up ascending blocks of one shard in sealed layers.
type chunkFinder struct {
	volume *Volume
	// loaded keeps each chunk that was used, whatever the shared cache evicts.
	loaded []*loadedChunk
}

// findChange returns the latest change to block in source, or nil.
func (f *chunkFinder) findChange(source *layer, block uint64) (*change, error) {
	if source.chunks == nil {
		return source.getLatestChanges()[block], nil
	}
	references := source.chunks.chunksByShard[f.volume.layout.GetShard(block)]
	index, _ := slices.BinarySearchFunc(references, block, func(r chunkReference, block uint64) int { return cmp.Compare(r.lastBlock, block) })
	if index == len(references) || block < references[index].firstBlock {
		return nil, nil
	}
	chunk, err := f.loadChunk(references[index])
	if err != nil {
		return nil, err
	}
	index, isFound := slices.BinarySearchFunc(chunk.changes, block, func(c change, block uint64) int { return cmp.Compare(c.Index, block) })
	if !isFound {
		return nil, nil
	}
	return &chunk.changes[index], nil
}

func (f *chunkFinder) loadChunk(reference chunkReference) (*loadedChunk, error) {
	for _, chunk := range f.loaded {
		if chunk.id == reference.id {
			return chunk, nil
		}
	}
	v := f.volume
	slot := &v.manager.recentChunks[reference.id.Checksum%uint64(len(v.manager.recentChunks))]
	chunk := slot.Load()
	if chunk == nil || chunk.id != reference.id || chunk.name != v.name {
		changes, err := v.downloadChunk(v.ctx, reference)
		if err != nil {
			return nil, err
		}
		chunk = &loadedChunk{name: v.name, id: reference.id, changes: changes}
		slot.Store(chunk)
	}
	f.loaded = append(f.loaded, chunk)
	return chunk, nil
}
