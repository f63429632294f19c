package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxFetchAttemptCount bounds the attempts of a read that checkpoints keep superseding.
const maxFetchAttemptCount = 32

type fetchMode uint8

const (
	fetchOnDemand fetchMode = iota
	fetchAhead
	fetchUncached
	// fetchToCache is that of StartFetch, which holds committedState.mutex while it completes blocks.
	fetchToCache
	// fetchSpeculative is fetchAhead for blocks that no statement needs yet.
	fetchSpeculative
	// fetchToDisk is fetchUncached for a fill of the disk cache. It calls receive under committedState.mutex, and only for blocks that are still current.
	fetchToDisk
)

func (m fetchMode) isAhead() bool { return m == fetchAhead || m == fetchSpeculative }

// fetchBlocks reads and verifies blocks, caches them as mode says, and passes
// them to receive. It skips the blocks from the end of the volume on. The blocks outside missed count as prefetched.
func (r *reader) fetchBlocks(blocks blockset.Set, missed blockset.Range, mode fetchMode, receive func(block uint64, content []byte)) error {
	scratch := r.manager.blockPool.Get().(*[blockSize]byte)
	defer r.manager.blockPool.Put(scratch)
	if mode == fetchOnDemand || mode.isAhead() {
		r.state.disk.awaitSync()
	}
	for attemptCount := 1; ; attemptCount++ {
		r.state.mutex.Lock()
		attempt := fetch{reader: r, blocks: blocks, snapshot: r.state.memtable.takeSnapshot(blocks, nil), missed: missed, mode: mode, receive: receive, scratch: scratch[:]}
		attempt.repeatsDiskRead = attemptCount < maxDiskAttemptCount
		attempt.findOnDiskLocked()
		r.state.mutex.Unlock()
		err := attempt.readBlocks()
		attempt.releaseDiskRead()
		r.state.mutex.Lock()
		r.state.memtable.releaseSnapshot()
		r.state.mutex.Unlock()
		if err == nil || attemptCount == maxFetchAttemptCount || !errors.Is(err, errDiskOvertaken) && !attempt.isSuperseded(err) {
			return err
		}
	}
}

// fetch is one attempt to read blocks as of a snapshot.
type fetch struct {
	reader *reader
	blocks blockset.Set
	snapshot
	missed  blockset.Range
	mode    fetchMode
	receive func(block uint64, content []byte)
	scratch []byte
	// pending lists, in ascending order, the blocks that need a replica's copy.
	pending []pendingBlock
	// diskRead is nil unless the disk cache has the blocks.
	diskRead        *diskcache.Read
	repeatsDiskRead bool
	// hasChunkError is set if a chunk could not be loaded.
	hasChunkError bool
}

type pendingBlock struct {
	index   uint64
	history history
}

func (f *fetch) readBlocks() error {
	if err := f.readMemtable(); err != nil || len(f.pending) == 0 {
		return err
	}
	if f.diskRead != nil {
		if isOvertaken := f.readDisk(); len(f.pending) == 0 {
			return nil
		} else if isOvertaken && f.repeatsDiskRead {
			return errDiskOvertaken
		}
	}
	return f.readReplicas(f.reader.ctx, f.getShardVersion())
}

func (f *fetch) getShardVersion() uint64 {
	return f.checkpoint.GetShardVersion(f.reader.layout.GetShard(f.blocks.First))
}

// readMemtable completes the blocks whose whole content is in the memtable, and leaves the others pending.
func (f *fetch) readMemtable() error {
	f.pending = slices.Grow(f.pending[:0], len(f.activeChanges))
	for offset := range f.activeChanges {
		f.pending = append(f.pending, pendingBlock{index: f.blocks.GetBlock(offset)})
	}
	err := f.addOlderChanges(func(offset int) (*change, error) { return f.activeChanges[offset], nil })
	chunks := chunkFinder{chunkStore: f.reader.getChunkStore(), isSpeculative: f.mode.isAhead(), isScattered: f.blocks.List != nil}
	defer chunks.releaseSlot()
	for index := len(f.sealedLayers) - 1; index >= 0 && err == nil; index-- {
		err = f.addOlderChanges(func(offset int) (*change, error) {
			return chunks.findChange(f.sealedLayers[index], f.pending[offset].index)
		})
	}
	return err
}

// addOlderChanges extends the history of each pending block with one layer's changes, which findChange returns for
// an offset in f.pending. It delivers a block as soon as it is complete, so that no history keeps a chunk in memory.
func (f *fetch) addOlderChanges(findChange func(offset int) (*change, error)) error {
	remaining := f.pending[:0]
	for offset, block := range f.pending {
		latest, err := findChange(offset)
		if errors.Is(err, errChunkSkipped) {
			continue
		} else if err != nil {
			f.hasChunkError = true
			return err
		}
		if block.history = block.history.addOlderChanges(latest); !block.history.isComplete() {
			remaining = append(remaining, block)
		} else if !f.completeBlock(block, replicaBlock{}) {
			return fmt.Errorf("%w: the commit log's copy of block %d has a wrong checksum", ErrCorrupt, block.index)
		}
	}
	clear(f.pending[len(remaining):])
	f.pending = remaining
	return nil
}

// getPendingBlocks includes the blocks between the pending ones, unless the fetch is of scattered blocks, or the disk cache has left few.
func (f *fetch) getPendingBlocks() blockset.Set {
	blocks := blockset.Set{Range: blockset.Range{First: f.pending[0].index, End: f.pending[len(f.pending)-1].index + 1}}
	if f.blocks.List != nil || f.diskRead != nil && len(f.pending) < blocks.GetCount() && len(f.pending) <= wire.MaxListedBlockCount {
		for _, block := range f.pending {
			blocks.List = append(blocks.List, block.index)
		}
	}
	return blocks
}

// buildRead returns the request for blocks, which is a result of getPendingBlocks.
func (f *fetch) buildRead(blocks blockset.Set, minVersion uint64) quorum.BlockRead {
	return quorum.BlockRead{
		FirstBlock:    blocks.First,
		BlockCount:    blocks.GetCount(),
		Blocks:        blocks.List,
		MinVersion:    minVersion,
		MaxVersion:    f.head.LSN,
		IsPrefetch:    f.mode != fetchOnDemand,
		IsSpeculative: f.mode == fetchSpeculative || f.mode == fetchToDisk,
	}
}

// completeBlocks completes the pending blocks of which reply, the answer to a request for blocks, has a valid copy.
func (f *fetch) completeBlocks(blocks blockset.Set, reply *wire.BlockRange) error {
	f.pending = slices.DeleteFunc(f.pending, func(block pendingBlock) bool {
		offset := blocks.CountBelow(block.index)
		return f.completeBlock(block, replicaBlock{reply.Data[offset*blockSize:][:blockSize], reply.Checksums[offset], reply.AppliedLSN, reply.MaxWrittenLSN})
	})
	if len(f.pending) > 0 {
		return &quorum.CorruptBlockError{Block: f.pending[0].index}
	}
	return nil
}

// readReplicas completes the pending blocks, each from any replica that has a valid copy.
func (f *fetch) readReplicas(ctx context.Context, minVersion uint64) error {
	r := f.reader
	blocks := f.getPendingBlocks()
	if f.mode != fetchToDisk {
		r.counters.countFetch(blocks.GetCount())
	}
	err := r.session.ReadBlocks(ctx, f.buildRead(blocks, minVersion), func(reply *wire.BlockRange) error {
		if f.mode.isAhead() {
			r.state.cache.WaitForMemory(len(f.pending))
		}
		return f.completeBlocks(blocks, reply)
	})
	if f.mode == fetchToDisk && err == nil { // The nodes refuse many of these.
		r.counters.countFetch(blocks.GetCount())
	}
	if isCorruptEverywhere(err) {
		block := f.pending[0].index
		return fmt.Errorf("%w: no valid copy of block %d in stripe %d of shard %d: %w",
			ErrCorrupt, block, r.layout.GetStripe(block), r.layout.GetShard(block), err)
	}
	return err
}

// completeBlock applies the block's history to a replica's copy, and delivers
// the result if it has the expected checksum.
func (f *fetch) completeBlock(block pendingBlock, stored replicaBlock) (isValid bool) {
	content, seed := stored.content, f.reader.checksumSeed
	if len(block.history) > 0 {
		content, isValid = f.scratch, block.history.buildBlock(f.scratch, stored, seed)
	} else {
		isValid = delta.ComputeChecksum(seed, block.index, content) == stored.checksum
	}
	if isValid {
		f.deliverBlock(block.index, content)
	}
	return isValid
}

// deliverBlock takes the content that block has at f.head.
func (f *fetch) deliverBlock(block uint64, content []byte) {
	if f.mode == fetchToCache {
		f.cacheBlockLocked(block, content, blockcache.Missed)
	} else if f.mode == fetchToDisk {
		f.reader.state.mutex.Lock()
		defer f.reader.state.mutex.Unlock()
		if f.isCurrentLocked(block) {
			f.receive(block, content)
		}
	} else if f.receive(block, content); f.mode != fetchUncached {
		f.reader.state.mutex.Lock()
		defer f.reader.state.mutex.Unlock()
		f.cacheBlockLocked(block, content, blockcache.UsedOnce)
	}
}

// isCurrentLocked reports whether block is unchanged since the snapshot, in a volume that is still open.
func (f *fetch) isCurrentLocked(block uint64) bool {
	// A reader's next transaction can be in another history, whose LSNs say nothing about this snapshot.
	s := f.reader.state
	return (s.memtable.head == f.head || s.readerGroup == nil && s.memtable.isUnchangedSince(block, f.head.LSN)) && !f.reader.isClosed.Load()
}

// cacheBlockLocked gives priority to a block in f.missed. It omits a block that a commit has changed since the snapshot.
func (f *fetch) cacheBlockLocked(block uint64, content []byte, priority blockcache.Priority) {
	if r := f.reader; f.isCurrentLocked(block) {
		if block < f.missed.First || block >= f.missed.End {
			priority = blockcache.Prefetched
		}
		r.state.cache.PutUnchanged(r.state.getKey(block), content, priority)
		if r.state.cachedVersion != nil {
			r.state.readerGroup.addStripe(r.findChecksumRange(block).First, r.state.namespace.Load())
			r.state.disk.storeLocked(block, content, false)
		}
	}
}

func (c *counters) countFetch(blockCount int) {
	c.fetches.Add(1)
	c.fetchedBlocks.Add(uint64(blockCount))
}

// isSuperseded reports whether this owner's own checkpoint can explain err, by
// writing past the snapshot or freeing its chunks.
func (f *fetch) isSuperseded(err error) bool {
	f.reader.state.mutex.Lock()
	defer f.reader.state.mutex.Unlock()
	current := &f.reader.state.memtable
	if f.hasChunkError {
		return current.checkpoint.LSN > f.checkpoint.LSN
	}
	return current.head.LSN > f.head.LSN && (errors.Is(err, wire.StatusShardAhead) || errors.Is(err, ErrCorrupt))
}

// isCorruptEverywhere reports whether err means that every copy is bad, and not that the good ones are unreachable.
func isCorruptEverywhere(err error) bool {
	return errors.Is(err, quorum.ErrNoCopy) && errors.Is(err, wire.StatusCorrupt)
}
