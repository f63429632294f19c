package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/codec"
	"github.com/pumice-fleetworks/picket/internal/delta"
	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// uploadChunks stores the dirty blocks in chunks, and returns the payload that indexes them.
//
// A chunk holds blocks of one shard, so that a checkpoint reads it once. Where
// possible it ends at a multiple of transferBlockCount, as read-ahead requests do.
func (v *Volume) uploadChunks() ([]byte, error) {
	transferBlockCount := uint64(v.manager.limits.TransferBlockCount)
	group, ctx := errgroup.WithContext(v.ctx)
	references := make([][]*chunkReference, v.layout.ShardCount)
	collected := make([][]uint64, v.layout.ShardCount)
	startUpload := func(shard int) error {
		blocks := collected[shard]
		if len(blocks) == 0 {
			return nil
		}
		if err := acquireSlot(ctx, v.manager.uploadSlots); err != nil {
			return err
		}
		reference := &chunkReference{firstBlock: blocks[0], lastBlock: blocks[len(blocks)-1]}
		references[shard], collected[shard] = append(references[shard], reference), nil
		group.Go(func() (err error) {
			defer v.manager.uploadSlots.Release(1)
			defer panics.Capture(&err)
			reference.id, err = v.uploadChunk(blocks)
			return err
		})
		return nil
	}
	group.Go(func() (err error) {
		defer panics.Capture(&err)
		for block := range v.dirtyBlocks.listBlocks() {
			shard := int(v.layout.GetShard(block))
			if blocks := collected[shard]; 2*uint64(len(blocks)) >= transferBlockCount &&
				blocks[len(blocks)-1]/transferBlockCount != block/transferBlockCount {
				if err := startUpload(shard); err != nil {
					return err
				}
			}
			collected[shard] = append(collected[shard], block)
		}
		for shard := range collected {
			if err := startUpload(shard); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	index := chunkIndex{blockCount: uint64(v.dirtyBlocks.getCount()), chunksByShard: make([][]chunkReference, len(references))}
	for shard := range references {
		for _, reference := range references[shard] {
			index.chunksByShard[shard] = append(index.chunksByShard[shard], *reference)
		}
	}
	return codec.AppendValue([]byte{formatChunkIndex}, &index), nil
}

func (v *Volume) uploadChunk(blocks []uint64) (wire.ChunkID, error) {
	buffer := v.manager.acquireBuffer(1 + len(blocks)*delta.MaxWholeBlockSize)
	defer v.manager.bufferPool.Put(buffer)
	payload := append(*buffer, formatDeltas)
	err := v.dirtyBlocks.visitBlocks(blocks, func(index uint64, content []byte) {
		payload = delta.AppendWholeBlock(payload, index, delta.ComputeChecksum(v.checksumSeed, index, content), content)
	})
	if err != nil {
		return wire.ChunkID{}, err
	}
	v.counters.chunkBytes.Add(uint64(len(payload)))
	return v.session.WriteChunk(payload)
}

// downloadChunk returns the blocks of a chunk in ascending order.
func (v *Volume) downloadChunk(ctx context.Context, reference chunkReference) ([]change, error) {
	payload, err := v.session.ReadChunk(ctx, reference.id)
	if isCorruptEverywhere(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var changes []change
	if err == nil {
		changes, err = decodeDeltas(payload)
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
		return source.latestChanges[block], nil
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
