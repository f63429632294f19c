package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// chunkStore encodes, uploads and downloads the chunks of a database.
type chunkStore struct {
	*database
	// markKey is the key of markChunk.
	markKey uint64
}

func (d *database) getChunkStore() chunkStore { return chunkStore{d, d.ownerToken} }

// encodeBlocks appends to dst the deltas of the blocks that visitBlocks supplies.
func (s chunkStore) encodeBlocks(dst []byte, visitBlocks func(blockVisitor) error) ([]byte, error) {
	dst = append(dst, byte(wire.RecordDeltas))
	err := visitBlocks(func(index uint64, content []byte) {
		dst = delta.AppendWholeBlock(dst, index, delta.ComputeChecksum(s.checksumSeed, index, content), content)
	})
	return dst, err
}

// encodeChunk is encodeBlocks for an empty dst, with a mark. Only equal blocks then give one checksum.
func (s chunkStore) encodeChunk(dst []byte, visitBlocks func(blockVisitor) error) ([]byte, error) {
	payload, err := s.encodeBlocks(dst, visitBlocks)
	if err != nil {
		return nil, err
	}
	start := 1
	for rest := payload[1:]; len(rest) > 0; _, rest, _ = delta.SplitBlock(rest) {
		start = len(payload) - len(rest)
	}
	return markChunk(payload, start, s.markKey), nil
}

func (s chunkStore) uploadChunk(visitBlocks func(blockVisitor) error) (wire.ChunkID, error) {
	buffer := s.manager.acquireBuffer()
	defer s.manager.transferBuffers.PutBuffer(buffer)
	payload, err := s.encodeChunk(*buffer, visitBlocks)
	if err != nil {
		return wire.ChunkID{}, err
	}
	s.counters.chunkBytes.Add(uint64(len(payload)))
	return s.session.WriteChunk(payload)
}

// downloadChunk returns the blocks of a chunk in ascending order.
func (s chunkStore) downloadChunk(ctx context.Context, reference wire.ChunkReference) ([]change, error) {
	payload, err := s.session.ReadChunk(ctx, reference.ID)
	if isCorruptEverywhere(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	var changes []change
	if err == nil {
		changes, err = decodeDeltas(payload, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("read the chunk of record %d for blocks %d to %d: %w", reference.ID.LSN, reference.FirstBlock, reference.LastBlock, err)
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

// errChunkSkipped reports a block of a speculative read whose chunk was not downloaded.
var errChunkSkipped = errors.New("the chunk is not in memory")

// chunkFinder looks up ascending blocks of one shard in one sealed layer after another. It holds one chunk at a time.
type chunkFinder struct {
	chunkStore
	// A speculative read downloads no chunk without a slot. If it is also scattered it downloads none, because each block can cost a chunk.
	isSpeculative, isScattered bool
	// current is the chunk that was used last, whatever the shared cache evicts.
	current *loadedChunk
	// hasWaited is set from the first download on, and hasSlot if the finder has one of manager.chunkReadSlots.
	hasWaited, hasSlot bool
}

// admitDownload limits the chunks that the reads of a process hold in memory. Its timeout
// keeps the reads of an unreachable group from blocking those of other databases.
func (f *chunkFinder) admitDownload() bool {
	if f.isSpeculative && f.isScattered {
		return false
	}
	if !f.hasWaited {
		ctx, cancel := context.WithTimeout(f.ctx, timing.ChunkReadSlotTimeout)
		defer cancel()
		f.hasWaited, f.hasSlot = true, f.manager.chunkReadSlots.Acquire(ctx, 1) == nil
	}
	return f.hasSlot || !f.isSpeculative
}

func (f *chunkFinder) releaseSlot() {
	if f.hasSlot {
		f.manager.chunkReadSlots.Release(1)
	}
}

// findChange returns the latest change to block in source, or nil.
func (f *chunkFinder) findChange(source *layer, block uint64) (*change, error) {
	if source.chunks == nil {
		return source.getLatestChanges()[block], nil
	}
	references := source.chunks.ChunksByShard[f.layout.GetShard(block)]
	index, _ := slices.BinarySearchFunc(references, block, func(r wire.ChunkReference, block uint64) int { return cmp.Compare(r.LastBlock, block) })
	if index == len(references) || block < references[index].FirstBlock {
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

func (f *chunkFinder) loadChunk(reference wire.ChunkReference) (*loadedChunk, error) {
	if f.current != nil && f.current.id == reference.ID {
		return f.current, nil
	}
	f.current = nil
	slot := &f.manager.recentChunks[reference.ID.Checksum%uint64(len(f.manager.recentChunks))]
	chunk := slot.Load()
	if chunk == nil || chunk.id != reference.ID || chunk.name != f.name {
		if !f.admitDownload() {
			return nil, errChunkSkipped
		}
		changes, err := f.downloadChunk(f.ctx, reference)
		if err != nil {
			return nil, err
		}
		chunk = &loadedChunk{name: f.name, id: reference.ID, changes: changes}
		slot.Store(chunk)
	}
	f.current = chunk
	return chunk, nil
}
