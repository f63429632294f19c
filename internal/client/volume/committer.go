package volume

import (
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// committer turns transactions into records, and installs them in the committed state. One goroutine uses it at a time.
//
// The payload of a record comes from one of four sources, and each ends in appendRecord:
//   - blockStream encodes the deltas of whole, ascending blocks as they are written;
//   - inlineEncoder encodes those of any other small transaction from dirtyBlocks;
//   - uploadChunks stores a large transaction in chunks, and the record indexes them;
//   - a BulkLoad writes to the shards, and its two records hold no blocks.
type committer struct {
	*database
	state        *committedState
	reader       *reader
	checkpointer *checkpointer

	// transaction is the open transaction, or nil.
	transaction *Transaction
	// dirtyBlocks, encoder and decodedChanges belong to transaction. They are kept for their allocations.
	dirtyBlocks    dirtyBlocks
	encoder        inlineEncoder
	decodedChanges []change
	// finalRanges holds the results of applyToCachedBlock for one record.
	finalRanges []byte
	// hasUnknownOutcome is set from quorum.ErrUnknownOutcome until SettleCommit succeeds.
	hasUnknownOutcome bool
}

func newCommitter(d *database, state *committedState, reader *reader, checkpointer *checkpointer) *committer {
	c := &committer{database: d, state: state, reader: reader, checkpointer: checkpointer}
	c.dirtyBlocks.manager, c.dirtyBlocks.preuploader.committer = d.manager, c
	c.encoder = inlineEncoder{database: d, state: state, dirtyBlocks: &c.dirtyBlocks}
	return c
}

func (c *committer) beginTransaction() *Transaction {
	c.abortTransaction()
	c.encoder.startPayload()
	c.transaction = &Transaction{committer: c, size: c.state.getSize(), inheritedBlockCount: c.state.countBlocks()}
	return c.transaction
}

func (c *committer) abortTransaction() {
	if c.transaction != nil {
		c.transaction.Rollback()
	}
}

// maxRetainedChangeCount caps the decoded changes whose memory a volume keeps between commits.
const maxRetainedChangeCount = 512

// appendRecord commits the record of the current transaction, and makes it visible to reads. A payload of deltas must be the encoder's.
func (c *committer) appendRecord(record quorum.Commit) error {
	var unmarked delta.Block
	if wire.GetRecordKind(record.Payload) == wire.RecordDeltas {
		record.Payload, unmarked = c.encoder.markPayload()
	}
	content, err := decodePayload(record.Payload, c.layout, c.decodedChanges)
	if err != nil {
		return err
	}
	if len(content.changes) > 0 {
		content.changes[0] = newChange(unmarked) // A checkpoint would write the marked bytes of all its records.
	}
	if count := len(content.changes); count > len(c.decodedChanges) && count <= maxRetainedChangeCount {
		c.decodedChanges = content.changes
	}
	defer clear(c.decodedChanges[:min(len(content.changes), cap(c.decodedChanges))])
	if content.chunks != nil {
		record.Chunks = content.chunks.ListChunks()
	}
	position, err := c.session.Append(record)
	if err != nil {
		if errors.Is(err, quorum.ErrUnknownOutcome) {
			c.hasUnknownOutcome = true
		}
		return err
	}
	c.counters.commits.Add(1)
	c.counters.recordBytes.Add(uint64(len(record.Payload)))
	c.installRecord(position, content)
	return nil
}

func (c *committer) installRecord(position wire.Position, content commit) {
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	if c.isClosed.Load() {
		// Close may have handed the cached blocks on. The next open finds this record in the log.
		return
	}
	c.updateCacheLocked(content)
	if content.chunks != nil {
		content.spill, c.dirtyBlocks.spill = c.dirtyBlocks.spill.file, spillFile{}
	}
	isFirstRecord := c.state.addRecordLocked(position, content)
	c.checkpointer.notifyRecordLocked(isFirstRecord)
}

// updateCacheLocked gives each block that content changes its new bytes in the cache, or removes it.
func (c *committer) updateCacheLocked(content commit) {
	if content.kind == wire.RecordBulkLoadCommit {
		c.state.dropCacheLocked()
	}
	if content.chunks != nil {
		for index := range c.dirtyBlocks.listBlocks() {
			c.replaceCachedBlock(index, blockcache.UsedOnce)
		}
		c.cacheSpilledBlocksLocked()
	}
	for changes := range slices.Chunk(content.changes, lookupBatchSize) {
		c.cacheChanges(changes)
	}
	if c.finalRanges = c.finalRanges[:0]; cap(c.finalRanges) > maxRetainedBufferSize {
		c.finalRanges = nil
	}
}

// lookupBatchSize is the number of lookups whose misses in the processor's cache overlap.
const lookupBatchSize = 16

func (c *committer) cacheChanges(changes []change) {
	blocks := make([]uint64, 0, lookupBatchSize)
	for index := range changes {
		blocks = append(blocks, changes[index].Index)
	}
	c.state.cache.PrepareLookups(c.state.namespace.Load(), blocks)
	for index := range changes {
		c.cacheChange(&changes[index])
	}
}

func (c *committer) cacheChange(changed *change) {
	key := c.state.getKey(changed.Index)
	if changed.isWhole {
		var content [blockSize]byte
		changed.Apply(content[:])
		c.state.cache.Put(key, content[:], blockcache.Written)
	} else if !c.state.cache.Update(key, func(content []byte) { c.applyToCachedBlock(changed, content) }) {
		c.replaceCachedBlock(changed.Index, blockcache.Written)
	}
}

// cacheSpilledBlocksLocked caches the spilled blocks of a transaction that is too small to displace protected blocks.
func (c *committer) cacheSpilledBlocksLocked() {
	dirty := &c.dirtyBlocks
	if dirty.getCount() <= max(c.state.cache.GetProbationBlockCount(), c.state.cache.CountUnprotectedBlocks()) {
		// After a read error the remaining blocks stay uncached.
		_ = dirty.visitBlocks(slices.Collect(dirty.spill.listBlocks()), func(index uint64, content []byte) {
			c.state.cache.Put(c.state.getKey(index), content, blockcache.UsedOnce)
		})
	} else if c.state.disk != nil && dirty.getCount() <= maxDiskCachedCommitCount {
		_ = dirty.visitBlocks(slices.Collect(dirty.spill.listBlocks()), func(index uint64, content []byte) { c.state.disk.storeLocked(index, content, false) })
	}
}

func (c *committer) replaceCachedBlock(index uint64, priority blockcache.Priority) {
	if content := c.dirtyBlocks.contents[index]; content != nil {
		c.state.cache.Put(c.state.getKey(index), content[:], priority)
	} else {
		c.state.cache.Remove(c.state.getKey(index))
	}
}
