package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxUnlimitedBatchSize is the size in bytes above which a batch needs a slot. A part in flight has a copy for each replica.
const maxUnlimitedBatchSize = 512 << 10

// batchPlan is the work that takes one shard from any version in [base, target] to target.
type batchPlan struct {
	shard  placement.ShardIndex
	base   uint64
	target wire.Position
	// cursors has one element for each layer that changes the shard, newest first.
	cursors []cursor
	// started, if set, receives the parts instead of a new batch to the shard.
	started batch
	// hasProgressed is set once a part has been written.
	hasProgressed bool
}

// cursor iterates over the blocks that one layer changes in one shard, in ascending order.
type cursor struct {
	changes []*change
	// size is the number of bytes in the initial changes.
	size int
	// chunks supplies further changes.
	chunks []wire.ChunkReference
	// spill is that of the layer. source is set instead for a bulk load, whose chunks exist only there and have no id.
	spill  *spillfile.File
	source io.ReaderAt
	// buffer holds the chunk last built from spill or source.
	buffer *[]byte
}

// planBatches returns a plan for each shard that the layers above its version change or shrink.
func planBatches(layout placement.Layout, layers []*layer, shardVersions []uint64, target wire.Position) []*batchPlan {
	blockCount := placement.CountBlocks(target.Size)
	plans := make([]*batchPlan, layout.ShardCount)
	for _, source := range slices.Backward(layers) {
		for index, shardCursor := range createCursors(layout, source, blockCount) {
			shard := placement.ShardIndex(index)
			hasChanges := len(shardCursor.changes) > 0 || len(shardCursor.chunks) > 0
			isShrunk := hasShardBlocks(layout, shard, blockset.Range{First: blockCount, End: placement.CountBlocks(source.maxSize)})
			if source.position.LSN <= shardVersions[shard] || !hasChanges && !isShrunk {
				continue
			}
			if plans[shard] == nil {
				plans[shard] = &batchPlan{shard: shard, base: shardVersions[shard], target: target}
			}
			// A shard that is or was empty depends on no earlier content, so replicas that have lost it can take the batch.
			// The others erase that content.
			if !hasShardBlocks(layout, shard, blockset.Range{First: 0, End: min(blockCount, placement.CountBlocks(source.minSize))}) {
				plans[shard].base = 0
			}
			plans[shard].cursors = append(plans[shard].cursors, shardCursor)
		}
	}
	return slices.DeleteFunc(plans, func(plan *batchPlan) bool { return plan == nil })
}

// createCursors returns, by shard, the changes of source to the blocks below blockCount. The changes are not sorted yet.
func createCursors(layout placement.Layout, source *layer, blockCount uint64) []cursor {
	cursors := make([]cursor, layout.ShardCount)
	for block, latest := range source.getLatestChanges() {
		if shard := layout.GetShard(block); block < blockCount {
			cursors[shard].changes = append(cursors[shard].changes, latest)
			cursors[shard].size += len(latest.Ranges)
		}
	}
	if source.chunks != nil {
		for shard, chunks := range source.chunks.ChunksByShard {
			for len(chunks) > 0 && chunks[len(chunks)-1].FirstBlock >= blockCount {
				chunks = chunks[:len(chunks)-1]
			}
			cursors[shard].chunks, cursors[shard].spill = chunks, source.spill
		}
	}
	return cursors
}

func hasShardBlocks(layout placement.Layout, shard placement.ShardIndex, blocks blockset.Range) bool {
	if blocks.End <= blocks.First {
		return false
	}
	shardCount := uint64(layout.ShardCount)
	stripeDistance := (uint64(shard) + shardCount - uint64(layout.GetShard(blocks.First))) % shardCount
	return layout.GetStripe(blocks.First)+stripeDistance <= layout.GetStripe(blocks.End-1)
}

// batchWriter writes the batches of checkpoints and bulk loads to the shards.
type batchWriter struct {
	*database
	// stopCtx ends when the volume starts to close.
	stopCtx context.Context
}

// writeBatches runs the plans in parallel, and calls markWritten, concurrently, for each that succeeds.
func (w *batchWriter) writeBatches(ctx context.Context, plans []*batchPlan, markWritten func(placement.ShardIndex)) error {
	errs := make([]error, len(plans))
	var group sync.WaitGroup
	for index, plan := range plans {
		write := func() {
			if err := w.writeBatch(ctx, plan); err != nil {
				errs[index] = fmt.Errorf("write shard %d: %w", plan.shard, err)
			} else {
				markWritten(plan.shard)
			}
		}
		if index < len(plans)-1 {
			group.Go(write)
		} else {
			write()
		}
	}
	group.Wait()
	return errors.Join(errs...)
}

// writeBatch sends the union of the ranges that the plan's layers touch, with their final values.
func (w *batchWriter) writeBatch(ctx context.Context, plan *batchPlan) (err error) {
	defer panics.Capture(&err)
	manager := w.manager
	var buffer *[]byte
	if slices.ContainsFunc(plan.cursors, func(c cursor) bool { return len(c.chunks) > 0 || c.size > maxUnlimitedBatchSize }) {
		if err := w.acquireBatchSlot(ctx); err != nil {
			return err
		}
		defer manager.batchSlots.Release(1)
		buffer = manager.acquireBuffer()
		defer manager.transferBuffers.PutBuffer(buffer)
	} else {
		buffer = manager.partBuffers.GetBuffer(0)
		defer manager.partBuffers.PutBuffer(buffer)
	}
	part := *buffer
	defer func() { *buffer = part }()
	defer plan.releaseCursors(manager)
	for _, unsorted := range plan.cursors {
		slices.SortFunc(unsorted.changes, func(a, b *change) int { return cmp.Compare(a.Index, b.Index) })
	}
	shardBatch := plan.started
	if shardBatch == nil {
		shardBatch = w.session.StartBatch(plan.shard, plan.base, plan.target)
	}
	var union delta.Union
	var changes history
	var unresolved []unresolvedBlock
	for {
		if changes, err = w.takeNextBlock(ctx, plan, changes[:0]); err != nil {
			return err
		}
		isLast := len(changes) == 0
		if isLast || len(part)+len(unresolved)*blockSize >= manager.limits.TransferBlockCount*blockSize {
			if part, err = w.insertResolvedBlocks(ctx, plan, part, unresolved); err != nil {
				return err
			}
			w.counters.checkpointBytes.Add(uint64(len(part)))
			if err := shardBatch.WritePart(ctx, part, isLast); err != nil {
				return err
			}
			manager.progress.recordPart()
			plan.hasProgressed = true
			if isLast {
				return nil
			}
			part, unresolved = part[:0], nil
		}
		part = growForBlock(part)
		switch hasCopies := changes.hasCopies(); {
		case hasCopies && !changes.isComplete():
			unresolved = append(unresolved, unresolvedBlock{len(part), slices.Clone(changes)})
		case hasCopies:
			// It needs no read, and may alias a chunk that the cursor replaces.
			if part, err = w.appendResolvedBlock(ctx, plan, part, changes); err != nil {
				return err
			}
		default:
			part = changes.appendUnion(part, &union)
		}
	}
}

// appendUnion appends one delta with the effect of h, which has no copies.
func (h history) appendUnion(part []byte, union *delta.Union) []byte {
	if len(h) == 1 {
		return delta.AppendBlock(part, h[0].Block)
	}
	for _, added := range slices.Backward(h) {
		union.AddBlock(added.Block)
	}
	return union.Flush(part)
}

// acquireBatchSlot lets the batches of a closing volume pass the queue, in which each failing batch takes 10 s or more.
func (w *batchWriter) acquireBatchSlot(ctx context.Context) error {
	queueCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.stopCtx, cancel)()
	if w.manager.batchQueue.Acquire(queueCtx, 1) == nil {
		defer w.manager.batchQueue.Release(1)
	}
	return acquireSlot(ctx, w.manager.batchSlots)
}

// releaseCursors frees the chunks that the cursors hold. A failed batch is planned again.
func (p *batchPlan) releaseCursors(manager *Manager) {
	for _, released := range p.cursors {
		if released.buffer != nil {
			manager.transferBuffers.PutBuffer(released.buffer)
		}
	}
	p.cursors = nil
}

// takeNextBlock appends to changes the history of the plan's lowest remaining block, if there is one.
func (w *batchWriter) takeNextBlock(ctx context.Context, plan *batchPlan, changes history) (history, error) {
	lowestBlock := uint64(math.MaxUint64)
	for index := range plan.cursors {
		current := &plan.cursors[index]
		for len(current.changes) == 0 && len(current.chunks) > 0 {
			loaded, err := w.readNextChunk(ctx, current)
			if err != nil {
				return nil, err
			}
			current.chunks, current.changes = current.chunks[1:], make([]*change, len(loaded))
			for offset := range loaded {
				current.changes[offset] = &loaded[offset]
			}
		}
		if len(current.changes) > 0 {
			lowestBlock = min(lowestBlock, current.changes[0].Index)
		}
	}
	if lowestBlock >= placement.CountBlocks(plan.target.Size) {
		return changes, nil
	}
	for index := range plan.cursors {
		if current := &plan.cursors[index]; len(current.changes) > 0 && current.changes[0].Index == lowestBlock {
			changes = changes.addOlderChanges(current.changes[0])
			current.changes = current.changes[1:]
		}
	}
	return changes, nil
}

// readNextChunk returns the blocks of current.chunks[0], which may alias current.buffer. It takes them
// from the spill file if the chunk is one run of blocks, and the file's copy has the chunk's checksum.
func (w *batchWriter) readNextChunk(ctx context.Context, current *cursor) ([]change, error) {
	reference := current.chunks[0]
	blocks := blockset.Range{First: reference.FirstBlock, End: reference.LastBlock + 1}
	buildChunk := func(file io.ReaderAt, encode func([]byte, func(blockVisitor) error) ([]byte, error)) ([]byte, error) {
		if current.buffer == nil {
			current.buffer = w.manager.acquireBuffer()
		}
		return encode(*current.buffer, func(visit blockVisitor) error { return w.manager.visitFileBlocks(file, blocks, visit) })
	}
	if current.source != nil {
		payload, err := buildChunk(current.source, w.getChunkStore().encodeBlocks)
		if err != nil {
			return nil, err
		}
		return decodeDeltas(payload, nil)
	}
	if current.spill != nil && blocks.GetCount() <= w.manager.limits.TransferBlockCount {
		if payload, err := buildChunk(current.spill, w.getChunkStore().encodeChunk); err == nil && wire.ComputeChunkChecksum(payload) == reference.ID.Checksum {
			return decodeDeltas(payload, nil)
		}
	}
	return w.getChunkStore().downloadChunk(ctx, reference)
}
