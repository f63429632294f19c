package volume

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxFetchAttemptCount bounds the attempts of a read that checkpoints keep overtaking.
const maxFetchAttemptCount = 32

// headBlockCount is the size of a fetch from block 0. The header is read first, and the roots of the first tables follow it.
const headBlockCount = 4

type fetchMode uint8

const (
	fetchOnDemand fetchMode = iota
	fetchAhead
	fetchUncached
)

// segment is the part of a caller's buffer that lies in one block.
type segment struct {
	block uint64
	// offset is the position of data in the block.
	offset int
	data   []byte
}

// copyFrom fills the segment from the content of its block.
func (s segment) copyFrom(content []byte) { copy(s.data, content[s.offset:]) }

// splitSegments divides p, which starts at offset in the volume, at block boundaries.
func splitSegments(p []byte, offset int64) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		for len(p) > 0 {
			offsetInBlock := int(offset % blockSize)
			size := min(len(p), blockSize-offsetInBlock)
			if !yield(segment{block: uint64(offset / blockSize), offset: offsetInBlock, data: p[:size]}) {
				return
			}
			p, offset = p[size:], offset+int64(size)
		}
	}
}

// readBelowSize implements io.ReaderAt for size bytes that read can fill.
func readBelowSize(p []byte, offset, size int64, read func(p []byte, offset int64) error) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at negative offset %d", offset)
	}
	count := int(max(min(int64(len(p)), size-offset), 0))
	if err := read(p[:count], offset); err != nil {
		return 0, err
	}
	if count < len(p) {
		return count, io.EOF
	}
	return count, nil
}

// ReadAt reads the latest committed bytes, and returns io.EOF if p extends past
// the end. During a commit each block is wholly before or after it. ReadAt does
// not check the lease; see CheckLease.
func (v *Volume) ReadAt(p []byte, offset int64) (int, error) {
	return readBelowSize(p, offset, v.GetSize(), v.readCommitted)
}

func (v *Volume) readCommitted(p []byte, offset int64) error {
	if err := v.checkOpen(); err != nil {
		return err
	}
	var missing []segment
	for part := range splitSegments(p, offset) {
		if !v.readCached(part) {
			missing = append(missing, part)
		}
	}
	return v.fetchSegments(missing, fetchOnDemand)
}

// fetchSegments fills the ascending segments in missing, one request after another.
func (v *Volume) fetchSegments(missing []segment, mode fetchMode) error {
	for len(missing) > 0 {
		limit := v.findTransfer(missing[0].block).end
		count := 1
		for count < len(missing) && missing[count].block == missing[count-1].block+1 && missing[count].block < limit {
			count++
		}
		if err := v.readMissing(missing[:count], mode); err != nil {
			return fmt.Errorf("read database %q at block %d: %w", v.name, missing[0].block, err)
		}
		missing = missing[count:]
	}
	return nil
}

// ReadUncached is ReadAt for a reader of the whole volume. It fetches each block
// from the cluster, and neither reads ahead nor caches, so the caller should overlap its calls.
func (v *Volume) ReadUncached(p []byte, offset int64) (int, error) {
	return readBelowSize(p, offset, v.GetSize(), func(p []byte, offset int64) error {
		if err := v.checkOpen(); err != nil {
			return err
		}
		return v.fetchSegments(slices.Collect(splitSegments(p, offset)), fetchUncached)
	})
}

// readCached fills part from the cache, or from a read-ahead request in flight.
func (v *Volume) readCached(part segment) bool {
	key := v.getKey(part.block)
	priority, isFound := v.cache.Visit(key, part.copyFrom)
	if !isFound && v.readAhead.waitForBlock(part.block) {
		priority, isFound = v.cache.Visit(key, part.copyFrom)
	}
	if !isFound {
		v.counters.cacheMisses.Add(1)
		return false
	}
	v.counters.cacheHits.Add(1)
	if priority == blockcache.Prefetched {
		v.advanceReadAhead(blockRange{part.block, part.block + 1}, false)
	}
	return true
}

// readMissing fills the segments of consecutive blocks that one request can fetch.
func (v *Volume) readMissing(parts []segment, mode fetchMode) error {
	blocks := blockRange{parts[0].block, parts[0].block + uint64(len(parts))}
	if mode != fetchUncached {
		v.advanceReadAhead(blocks, true)
	}
	for _, part := range parts {
		clear(part.data) // A concurrent commit can truncate the block.
	}
	if blocks.first == 0 {
		blocks.end = max(blocks.end, min(headBlockCount, v.findTransfer(0).end))
	}
	err := v.fetchBlocks(blocks, mode, func(block uint64, content []byte) {
		if index := int(block - blocks.first); index < len(parts) {
			parts[index].copyFrom(content)
			parts[index].data = nil
		}
	})
	if !slices.ContainsFunc(parts, func(part segment) bool { return part.data != nil }) {
		return nil // Any error concerns a block that was not requested.
	}
	return err
}

// findTransfer returns the largest request that includes block. It is aligned, and within one stripe.
func (v *Volume) findTransfer(block uint64) blockRange {
	stripeBlockCount, transferBlockCount := uint64(v.layout.StripeBlockCount), uint64(v.manager.limits.TransferBlockCount)
	stripeFirst, transferFirst := block-block%stripeBlockCount, block-block%transferBlockCount
	return blockRange{max(stripeFirst, transferFirst), min(stripeFirst+stripeBlockCount, transferFirst+transferBlockCount)}
}

// fetchBlocks reads and verifies blocks of one stripe, caches them as mode says, and passes
// them to receive. It skips the blocks from the end of the volume on.
func (v *Volume) fetchBlocks(blocks blockRange, mode fetchMode, receive func(block uint64, content []byte)) error {
	scratch := v.manager.blockPool.Get().(*[blockSize]byte)
	defer v.manager.blockPool.Put(scratch)
	for attemptCount := 1; ; attemptCount++ {
		v.mutex.Lock()
		attempt := fetch{volume: v, snapshot: v.overlay.takeSnapshot(blocks), mode: mode, receive: receive, scratch: scratch[:]}
		v.mutex.Unlock()
		err := attempt.readBlocks(blocks.first)
		v.mutex.Lock()
		v.overlay.releaseSnapshot()
		v.mutex.Unlock()
		if err == nil || attemptCount == maxFetchAttemptCount || !attempt.isOvertaken(err) {
			return err
		}
	}
}

// fetch is one attempt to read blocks as of a snapshot.
type fetch struct {
	volume *Volume
	snapshot
	mode    fetchMode
	receive func(block uint64, content []byte)
	scratch []byte
	// pending lists, in ascending order, the blocks that need a replica's copy.
	pending []pendingBlock
	// hasChunkError is set if a chunk could not be loaded.
	hasChunkError bool
}

type pendingBlock struct {
	index   uint64
	history history
}

func (f *fetch) readBlocks(firstBlock uint64) error {
	f.pending = make([]pendingBlock, 0, len(f.activeChanges))
	chunks := chunkFinder{volume: f.volume}
	for offset, latest := range f.activeChanges {
		block := pendingBlock{index: firstBlock + uint64(offset), history: history(nil).addOlderChanges(latest)}
		for _, older := range slices.Backward(f.sealedLayers) {
			if block.history.isComplete() {
				break
			}
			latest, err := chunks.findChange(older, block.index)
			if err != nil {
				f.hasChunkError = true
				return err
			}
			block.history = block.history.addOlderChanges(latest)
		}
		if !block.history.isComplete() {
			f.pending = append(f.pending, block)
		} else if !f.completeBlock(block, nil, 0) {
			return fmt.Errorf("%w: the commit log's copy of block %d has a wrong checksum", ErrCorrupt, block.index)
		}
	}
	if len(f.pending) == 0 {
		return nil
	}
	return f.readReplicas()
}

// readReplicas completes the pending blocks, each from any replica that has a valid copy.
func (f *fetch) readReplicas() error {
	v := f.volume
	first := f.pending[0].index
	read := quorum.BlockRead{
		FirstBlock: first,
		BlockCount: int(f.pending[len(f.pending)-1].index-first) + 1,
		MinVersion: f.checkpoint.GetShardVersion(v.layout.GetShard(first)),
		MaxVersion: f.head.LSN,
		IsPrefetch: f.mode != fetchOnDemand,
	}
	v.counters.fetchedBlocks.Add(uint64(read.BlockCount))
	err := v.session.ReadBlocks(v.ctx, read, func(reply *wire.BlockRange) error {
		f.pending = slices.DeleteFunc(f.pending, func(block pendingBlock) bool {
			offset := block.index - first
			return f.completeBlock(block, reply.Data[offset*blockSize:][:blockSize], reply.Checksums[offset])
		})
		if len(f.pending) > 0 {
			return &quorum.CorruptBlockError{Block: f.pending[0].index}
		}
		return nil
	})
	if isCorruptEverywhere(err) {
		block := f.pending[0].index
		return fmt.Errorf("%w: no valid copy of block %d in stripe %d of shard %d: %w",
			ErrCorrupt, block, v.layout.GetStripe(block), v.layout.GetShard(block), err)
	}
	return err
}

// completeBlock applies the block's history to a replica's copy, and delivers
// the result if it has the expected checksum.
func (f *fetch) completeBlock(block pendingBlock, content []byte, checksum uint64) bool {
	v := f.volume
	if len(block.history) > 0 {
		copy(f.scratch, content)
		content, checksum = f.scratch, block.history[0].Checksum
		block.history.applyChanges(content)
	}
	if delta.ComputeChecksum(v.checksumSeed, block.index, content) != checksum {
		return false
	}
	f.receive(block.index, content)
	if f.mode == fetchUncached {
		return true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isClosed.Load() && v.overlay.isUnchangedSince(block.index, f.head.LSN) {
		priority := blockcache.UsedOnce
		if f.mode == fetchAhead {
			priority = blockcache.Prefetched
		}
		v.cache.Put(v.getKey(block.index), content, priority)
	}
	return true
}

// isOvertaken reports whether this owner's own checkpoint can explain err, by
// writing past the snapshot or freeing its chunks.
func (f *fetch) isOvertaken(err error) bool {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	current := &f.volume.overlay
	if f.hasChunkError {
		return current.checkpoint.LSN > f.checkpoint.LSN
	}
	return current.head.LSN > f.head.LSN && (errors.Is(err, wire.StatusShardAhead) || errors.Is(err, ErrCorrupt))
}

func (v *Volume) countBlocks() uint64 { return placement.CountBlocks(uint64(v.GetSize())) }

// isCorruptEverywhere reports whether err means that every copy is bad, and not that the good ones are unreachable.
func isCorruptEverywhere(err error) bool {
	return errors.Is(err, wire.StatusCorrupt) && !errors.Is(err, quorum.ErrUnavailable)
}
