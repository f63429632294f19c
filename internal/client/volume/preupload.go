package volume

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxInvalidatedRatio is the inverse of the fraction of early chunks that a transaction may overwrite before it uploads no more.
const maxInvalidatedRatio = 4

// preuploader uploads each aligned range of TransferBlockCount spilled blocks
// while the transaction still runs. The commit indexes the chunks whose blocks
// have not been written since. An earlier failure only leaves its blocks to the commit.
//
// Members keep a chunk that no record indexes until a checkpoint passes its
// LSN. So after a rollback no transaction uploads early until that checkpoint.
type preuploader struct {
	committer *committer
	// usedLSN is that of the last early chunks.
	usedLSN uint64

	// chunks is keyed by first block. It is nil until the transaction's first upload.
	chunks           map[uint64]*earlyChunk
	invalidatedCount int
	ctx              context.Context
	cancel           context.CancelFunc
	uploads          sync.WaitGroup
	lastError        atomic.Pointer[error]
}

type earlyChunk struct {
	blocks        blockset.Range
	isInvalidated atomic.Bool
	// id has LSN 0 unless the upload has succeeded. It is valid after uploads.Wait.
	id wire.ChunkID
}

// uploadCompleteRanges starts an upload for each range that includes one of spilled and is now complete in the spill file.
func (p *preuploader) uploadCompleteRanges(spilled []blockset.Range) {
	c := p.committer
	if !p.admitUploads() {
		return
	}
	var added []*earlyChunk
	for _, run := range spilled {
		for block := run.First; block < run.End; block = c.findTransfer(block).End {
			blocks := c.findTransfer(block)
			if blocks.GetCount() == c.manager.limits.TransferBlockCount && p.chunks[blocks.First] == nil && c.dirtyBlocks.spill.hasBlocks(blocks) {
				p.chunks[blocks.First] = &earlyChunk{blocks: blocks}
				added = append(added, p.chunks[blocks.First])
			}
		}
	}
	if ctx, cancel, file := p.ctx, p.cancel, c.dirtyBlocks.spill.file; len(added) > 0 {
		p.uploads.Go(func() { p.uploadChunks(ctx, cancel, file, added) })
	}
}

func (p *preuploader) admitUploads() bool {
	c := p.committer
	if p.chunks != nil {
		return p.ctx.Err() == nil && p.invalidatedCount*maxInvalidatedRatio <= len(p.chunks)
	}
	c.state.mutex.Lock()
	lsn, hasCapacity := c.state.memtable.head.LSN+1, c.checkpointer.hasCapacityLocked(false) && !c.checkpointer.hasDiscardedChunksLocked()
	c.state.mutex.Unlock()
	if lsn == p.usedLSN || !hasCapacity {
		return false
	}
	p.usedLSN, p.chunks = lsn, map[uint64]*earlyChunk{}
	p.ctx, p.cancel = context.WithCancel(c.ctx)
	return true
}

// uploadChunks runs beside the transaction, which invalidates a chunk before it overwrites the chunk's blocks in file.
func (p *preuploader) uploadChunks(ctx context.Context, cancel context.CancelFunc, file *spillfile.File, chunks []*earlyChunk) {
	c := p.committer
	for _, chunk := range chunks {
		if c.session.DelayWrite(ctx, chunk.blocks.GetCount()*blockSize) != nil || acquireSlot(ctx, c.manager.uploadSlots) != nil {
			return
		}
		p.uploads.Go(func() {
			defer c.manager.uploadSlots.Release(1)
			if chunk.isInvalidated.Load() {
				return
			}
			if err := p.uploadChunk(file, chunk); err != nil {
				c.manager.logger.Debug("early upload failed", "database", c.name, "block", chunk.blocks.First, "error", err)
				p.lastError.Store(&err)
				cancel()
			}
		})
	}
}

func (p *preuploader) uploadChunk(file *spillfile.File, chunk *earlyChunk) (err error) {
	defer panics.Capture(&err)
	chunk.id, err = p.committer.getChunkStore().uploadChunk(func(visit blockVisitor) error {
		return p.committer.manager.visitFileBlocks(file, chunk.blocks, visit)
	})
	return err
}

// invalidateBlock excludes the early chunk that holds block, if any, from the commit.
func (p *preuploader) invalidateBlock(block uint64) {
	if chunk := p.chunks[p.committer.findTransfer(block).First]; chunk != nil && !chunk.isInvalidated.Swap(true) {
		p.invalidatedCount++
	}
}

// invalidateTail calls invalidateBlock for the blocks from first on.
func (p *preuploader) invalidateTail(first uint64) {
	for _, chunk := range p.chunks {
		if chunk.blocks.End > first {
			p.invalidateBlock(chunk.blocks.First)
		}
	}
}

// findChunk returns the valid chunk that starts at block. stopUploads must precede it.
func (p *preuploader) findChunk(block uint64) (reference *wire.ChunkReference) {
	chunk := p.chunks[block]
	if chunk == nil || chunk.id.LSN != p.usedLSN || chunk.isInvalidated.Load() {
		return nil
	}
	return &wire.ChunkReference{ID: chunk.id, FirstBlock: block, LastBlock: chunk.blocks.End - 1}
}

// stopUploads waits for the uploads in flight, and cancels the others. It returns
// the error of one that fails meanwhile, so that a commit waits for only one timeout.
func (p *preuploader) stopUploads() error {
	if p.chunks == nil {
		return nil
	}
	p.lastError.Store(nil)
	p.cancel()
	p.uploads.Wait()
	if err := p.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *preuploader) reset() {
	_ = p.stopUploads() // The chunks are discarded.
	if c := p.committer; len(p.chunks) > 0 {
		c.state.mutex.Lock()
		// A commit with chunks starts a checkpoint anyway.
		if memtable := &c.state.memtable; memtable.head.LSN < p.usedLSN || memtable.chunkedBlockCount == 0 {
			c.checkpointer.discardedLSN = p.usedLSN
			c.checkpointer.notifyRecordLocked(false)
		}
		c.state.mutex.Unlock()
	}
	p.chunks, p.invalidatedCount = nil, 0
}
