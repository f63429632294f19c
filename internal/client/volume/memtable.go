package volume

import (
	"fmt"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Estimates in bytes of the memory that the memtable uses beside the ranges.
const (
	recordOverhead = 64
	changeOverhead = 108
)

// layer holds consecutive records: either any number with inline deltas, or one with chunks.
type layer struct {
	// position is that of the last record.
	position wire.Position
	// minSize and maxSize bound the volume size before, between and after the records. maxSize includes a bulk load's intent.
	minSize, maxSize uint64
	chunks           *wire.ChunkIndex
	// spill saves the checkpoint the download of chunks. It is nil after a recovery.
	spill      *spillfile.File
	memorySize int64

	changes arena[change]
	ranges  arena[byte]

	// linkMutex guards latestChanges, linkedEnd and the links between the changes.
	linkMutex sync.Mutex
	// latestChanges has the last change before linkedEnd for each block index.
	latestChanges map[uint64]*change
	linkedEnd     arenaPosition
}

// getLatestChanges returns the latest change to each block. The result is immutable once the layer is
// sealed. Commits leave the map to this function: in one pass it stays in the processor's cache.
func (l *layer) getLatestChanges() map[uint64]*change {
	l.linkMutex.Lock()
	defer l.linkMutex.Unlock()
	for added := range l.changes.consumeElements(&l.linkedEnd) {
		if !added.isWhole {
			added.previous = l.latestChanges[added.Index]
		}
		l.latestChanges[added.Index] = added
	}
	return l.latestChanges
}

// memtable holds the committed records above the checkpoint.
type memtable struct {
	// checkpoint is what the stripes hold. Its ShardVersions is replaced, never modified.
	checkpoint wire.Checkpoint
	head       wire.Position
	// ownerships is the list at head. Each record modifies it, so no checkpoint shares it.
	ownerships wire.OwnershipList
	// endsWithBulkLoadIntent says that the record at head is the intent of a bulk load.
	endsWithBulkLoadIntent bool
	// sealedLayers, oldest first, are immutable and may be used without a lock.
	sealedLayers []*layer
	// activeLayer, if not nil, follows sealedLayers and receives new records.
	activeLayer *layer

	memorySize        int64
	chunkedBlockCount uint64

	layout placement.Layout
	pools  *slabPools
	// snapshotCount is the number of snapshots in use. While it is 0, dropped layers are recycled.
	snapshotCount int
}

func (o *memtable) isEmpty() bool { return o.head.LSN == o.checkpoint.LSN }

// addRecord adds the record at position, and copies its changes.
func (o *memtable) addRecord(position wire.Position, content commit) {
	if content.chunks != nil {
		o.sealLayers()
	}
	if o.activeLayer == nil {
		o.activeLayer = &layer{minSize: o.head.Size, maxSize: o.head.Size, latestChanges: map[uint64]*change{}, chunks: content.chunks, spill: content.spill}
	}
	active, memorySize := o.activeLayer, int64(recordOverhead)
	for index := range content.changes {
		added := &active.changes.copyElements(&o.pools.changes, changeSlabCapacity, content.changes[index])[0]
		added.Ranges = active.ranges.copyElements(&o.pools.ranges, rangeSlabCapacity, added.Ranges...)
		added.lsn = position.LSN
		memorySize += int64(changeOverhead + len(added.Ranges))
	}
	active.memorySize += memorySize
	o.memorySize += memorySize
	active.minSize, active.maxSize = min(active.minSize, position.Size), max(active.maxSize, position.Size, content.bulkLoadSize)
	o.ownerships.AddRecord(o.head, position, content.kind)
	active.position, o.head = position, position
	if content.chunks != nil {
		o.chunkedBlockCount += content.chunks.BlockCount
		o.sealLayers()
	}
	o.endsWithBulkLoadIntent = content.kind == wire.RecordBulkLoadIntent
	if content.kind == wire.RecordOrigin {
		o.checkpoint.ShardVersions = nil // They describe other shards.
	}
	if content.kind == wire.RecordBulkLoadCommit {
		o.sealLayers()
		o.advanceCheckpoint(o.checkpoint.ApplyBulkLoad(position, o.layout))
	}
}

// sealLayers seals the active layer and returns all layers.
func (o *memtable) sealLayers() []*layer {
	if o.activeLayer != nil {
		o.sealedLayers = append(o.sealedLayers, o.activeLayer)
		o.activeLayer = nil
	}
	return o.sealedLayers
}

// advanceCheckpoint drops the layers up to checkpoint, which must be the position of a sealed layer.
func (o *memtable) advanceCheckpoint(checkpoint wire.Checkpoint) {
	o.checkpoint = checkpoint
	o.closeSpillFiles(checkpoint.LSN)
	remaining := o.sealedLayers
	for ; len(remaining) > 0 && remaining[0].position.LSN <= checkpoint.LSN; remaining = remaining[1:] {
		dropped := remaining[0]
		o.memorySize -= dropped.memorySize
		if dropped.chunks != nil {
			o.chunkedBlockCount -= dropped.chunks.BlockCount
		}
		if o.snapshotCount == 0 {
			dropped.changes.releaseSlabs(&o.pools.changes)
			dropped.ranges.releaseSlabs(&o.pools.ranges)
		}
	}
	o.sealedLayers = append([]*layer(nil), remaining...)
}

// closeSpillFiles closes those of the layers up to lastLSN. Freeing a large file takes long, so it does not wait.
func (o *memtable) closeSpillFiles(lastLSN uint64) {
	for _, sealed := range o.sealedLayers {
		if sealed.spill != nil && sealed.position.LSN <= lastLSN {
			go sealed.spill.Close()
		}
	}
}

// isUnchangedSince reports whether block certainly has the content it had at lsn.
func (o *memtable) isUnchangedSince(block, lsn uint64) bool {
	if lsn == o.head.LSN {
		return true
	}
	isChangedBy := func(l *layer) bool {
		if l == nil || l.position.LSN <= lsn {
			return false
		}
		latest := l.getLatestChanges()[block]
		return l.chunks != nil || latest != nil && latest.lsn > lsn
	}
	return lsn >= o.checkpoint.LSN && !isChangedBy(o.activeLayer) && !slices.ContainsFunc(o.sealedLayers, isChangedBy)
}

// snapshot is the immutable state of the memtable for some blocks.
type snapshot struct {
	checkpoint   wire.Checkpoint
	head         wire.Position
	sealedLayers []*layer
	// activeChanges has the latest change in the active layer, or nil, for each block.
	activeChanges []*change
}

// takeSnapshot pins the memtable until releaseSnapshot. The blocks from the end of the volume on are left out.
// The snapshot may reuse buffer, whose elements must be nil up to its capacity.
func (o *memtable) takeSnapshot(blocks blockset.Set, buffer []*change) snapshot {
	o.snapshotCount++
	count := blocks.CountBelow(placement.CountBlocks(o.head.Size))
	activeChanges := slices.Grow(buffer[:0], count)[:count]
	if o.activeLayer != nil {
		latestChanges := o.activeLayer.getLatestChanges()
		for offset := range activeChanges {
			activeChanges[offset] = latestChanges[blocks.GetBlock(offset)]
		}
	}
	return snapshot{checkpoint: o.checkpoint, head: o.head, sealedLayers: o.sealedLayers, activeChanges: activeChanges}
}

func (o *memtable) releaseSnapshot() { o.snapshotCount-- }

// history lists the changes that determine a block's content, newest first.
// Only the last can be whole.
type history []*change

// isComplete reports whether the content is independent of earlier layers and of the stripes.
func (h history) isComplete() bool { return len(h) > 0 && h[len(h)-1].isWhole }

// addOlderChanges extends h with latest, which may be nil, and its predecessors.
func (h history) addOlderChanges(latest *change) history {
	for older := latest; older != nil && !h.isComplete(); older = older.previous {
		h = append(h, older)
	}
	return h
}

func (h history) applyChanges(content []byte) {
	for _, applied := range slices.Backward(h) {
		applied.Apply(content)
	}
}

func recoverMemtable(recovery *quorum.Recovery, layout placement.Layout, pools *slabPools) (memtable, error) {
	recovered := memtable{layout: layout, pools: pools, checkpoint: recovery.Checkpoint, head: recovery.Checkpoint.Position, ownerships: recovery.Checkpoint.ListOwnerships()}
	records := recovery.Records
	if len(records) == 1 && len(records[0].Payload) == 0 && records[0].Size == recovered.head.Size && !recovery.NeedsCheckpoint {
		// The stripes are also the state after this open's barrier, so an idle volume has nothing to write.
		recovered.ownerships.AddRecord(recovered.head, records[0].Position, wire.RecordEmpty)
		recovered.checkpoint.Position, recovered.head = records[0].Position, records[0].Position
		recovered.checkpoint.Ownerships = slices.Clone(recovered.ownerships)
		return recovered, nil
	}
	for _, record := range records {
		content, err := decodePayload(record.Payload, layout, nil)
		if err != nil {
			return memtable{}, fmt.Errorf("decode record %d: %w", record.LSN, err)
		}
		recovered.addRecord(record.Position, content)
	}
	return recovered, nil
}
