package diskcache

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// maxPendingBlockCount bounds the evicted blocks that wait for their write.
	maxPendingBlockCount = 4096
	// Blocks wait for flushDelay, so that many share a wake-up, unless there are eagerFlushCount of them.
	flushDelay      = 5 * time.Millisecond
	eagerFlushCount = 256
	// maxWriterCount is the number of goroutines, which wait for the disk when a table is not in the page cache.
	maxWriterCount = 8
	// writeBackoff is the time after a failed write in which the cache takes no further space.
	writeBackoff = 5 * time.Second
)

// pendingBlock is a block in the write buffer.
type pendingBlock struct {
	index   uint64
	content *[blockSize]byte
}

// writer flushes the databases that have pending blocks.
type writer struct {
	pendingCount           atomic.Int64
	blockPool, scratchPool sync.Pool

	// mutex follows Database.mutex.
	mutex       sync.Mutex
	queue       []*Database
	workerCount int
}

// StoreBlock takes the content that block has in view, if there is room. With isFlushedByCaller, a full write buffer does not drop it.
func (d *Database) StoreBlock(view View, block uint64, content []byte, isFlushedByCaller bool) {
	c := d.cache
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isWritable || !c.isOpen.Load() || !d.isVisibleLocked(view, block) || d.hasBlockLocked(block) {
		return
	}
	if !isFlushedByCaller && c.writer.pendingCount.Load() >= maxPendingBlockCount {
		c.counters.dropped.Add(1)
		return
	}
	if !d.allocateSlotLocked(block) {
		return
	}
	pending, _ := c.writer.blockPool.Get().(*pendingBlock)
	if pending == nil {
		pending = &pendingBlock{content: new([blockSize]byte)}
	}
	pending.index = block
	copy(pending.content[:], content)
	d.pendingBlocks[block], d.writeQueue = pending, append(d.writeQueue, pending)
	if c.writer.pendingCount.Add(1); isFlushedByCaller {
		c.counters.filled.Add(1)
	} else {
		d.requestFlushLocked()
	}
}

func (d *Database) allocateSlotLocked(block uint64) (isAllocated bool) {
	index, pageCount := block/extentBlockCount, int64(2)
	resident := d.findResidentLocked(index)
	if resident != nil {
		if resident.allocated.hasBlock(block) {
			return true
		}
		pageCount = 1
	}
	if getSlotOffset(block)+blockSize > d.cache.maxFileSize || d.cache.space.countAvailablePages() < pageCount || !d.mayHaveFileLocked() {
		return false
	}
	if resident == nil {
		resident = d.addResidentLocked(index)
	}
	resident.allocated.addBlock(block)
	d.addPagesLocked(pageCount)
	return true
}

func (d *Database) requestFlushLocked() {
	if d.isQueued {
		return
	}
	d.isQueued = true
	w := &d.cache.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, d)
	if w.workerCount < maxWriterCount && int64(w.workerCount)*eagerFlushCount <= w.pendingCount.Load() {
		w.workerCount++
		d.cache.startTask(d.cache.runWriter)
	}
}

func (c *Cache) runWriter() {
	w := &c.writer
	for {
		if w.pendingCount.Load() < eagerFlushCount {
			_ = clock.Sleep(c.ctx, flushDelay) // After Close the flushes fail.
		}
		w.mutex.Lock()
		count := len(w.queue)
		if count == 0 {
			w.workerCount--
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		for ; count > 0; count-- {
			if d := w.takeDatabase(); d != nil {
				_ = d.Flush(c.ctx) // It reports its error.
			}
		}
	}
}

func (w *writer) takeDatabase() (d *Database) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) > 0 {
		d, w.queue = w.queue[0], w.queue[1:]
	}
	return d
}

// runIO calls operation under ioLock, and reports its error.
func (d *Database) runIO(ctx context.Context, operation func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case d.ioLock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-d.ioLock }()
	err := operation()
	d.cache.reportError(err)
	return err
}

// Flush writes the pending blocks to the file.
func (d *Database) Flush(ctx context.Context) error { return d.runIO(ctx, d.writePending) }

// writePending requires ioLock.
func (d *Database) writePending() (err error) {
	w := &d.cache.writer
	d.mutex.Lock()
	queue, obsoleteExtents, isFileObsolete, isWritable := d.writeQueue, d.obsoleteExtents, d.isFileObsolete, d.isWritable
	d.writeQueue, d.obsoleteExtents, d.isFileObsolete, d.isQueued = nil, nil, false, false
	d.mutex.Unlock()
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, pending := range queue {
			if d.pendingBlocks[pending.index] == pending {
				delete(d.pendingBlocks, pending.index)
			}
			w.blockPool.Put(pending)
		}
		if w.pendingCount.Add(-int64(len(queue))); err != nil && d.file != nil {
			d.cache.space.suspendGrowth(writeBackoff)
		}
	}()
	if !isWritable || d.file == nil && len(queue) == 0 {
		return nil
	}
	if d.file == nil {
		if err := d.createFile(); d.file == nil {
			return err
		}
		isFileObsolete = d.cache.options.IsPersistent
	}
	if isFileObsolete {
		err = d.emptyFiles()
	}
	for _, index := range obsoleteExtents {
		err = cmp.Or(err, d.file.PunchHole(getTableOffset(index, 0), extentFileSize))
	}
	slices.SortFunc(queue, func(a, b *pendingBlock) int { return cmp.Compare(a.index, b.index) })
	scratch, _ := w.scratchPool.Get().(*writeScratch)
	if scratch == nil {
		scratch = new(writeScratch)
	}
	defer w.scratchPool.Put(scratch)
	for remaining := queue; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].index/extentBlockCount == remaining[0].index/extentBlockCount {
			count++
		}
		err, remaining = cmp.Or(err, d.writeExtent(remaining[:count], scratch)), remaining[count:]
	}
	return err
}

// maxRunBlockCount bounds one write. A larger one would create a large folio, in which each later update takes longer.
const maxRunBlockCount = 16

type writeScratch struct {
	hashBuffer
	table  [tableSize]byte
	run    [maxRunBlockCount * blockSize]byte
	blocks []*pendingBlock
}

// writeExtent writes those of the ascending blocks of one extent that are still pending, and then the extent's table.
// It changes no valid slot and none of their checksums.
func (d *Database) writeExtent(queued []*pendingBlock, scratch *writeScratch) (err error) {
	index := queued[0].index / extentBlockCount
	isPending := func(pending *pendingBlock) bool { return d.pendingBlocks[pending.index] == pending }
	d.mutex.Lock()
	blocks := slices.DeleteFunc(append(scratch.blocks[:0], queued...), func(pending *pendingBlock) bool { return !isPending(pending) })
	if scratch.blocks = blocks; len(blocks) == 0 {
		d.mutex.Unlock()
		return nil
	}
	previous, hasher := *d.findResidentLocked(index), d.hasher
	d.writtenExtentNumber = index + 1
	d.mutex.Unlock()

	table, hasTable, tableIndex := scratch.table[:], false, previous.currentTable
	if previous.valid != (bitmap{}) {
		_, err = d.file.ReadAt(table, getTableOffset(index, tableIndex))
		if hasTable = err == nil && hasher.computeChecksum(&scratch.hashBuffer, table) == previous.tableChecksum; !hasTable {
			d.cache.reportError(cmp.Or(err, fmt.Errorf("the table of extent %d of database %q has a wrong checksum", index, d.name)))
		}
	}
	if !hasTable {
		clear(table)
	}
	if previous.isTableSaved {
		tableIndex ^= 1
	}
	for _, pending := range blocks {
		binary.LittleEndian.PutUint64(table[pending.index%extentBlockCount*checksumSize:], hasher.computeChecksum(&scratch.hashBuffer, pending.content[:]))
	}
	if err = d.writeSlots(blocks, scratch); err == nil {
		_, err = d.file.WriteAt(table, getTableOffset(index, tableIndex))
	}
	tableChecksum := hasher.computeChecksum(&scratch.hashBuffer, table)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writtenExtentNumber, d.isModified = 0, true
	// If the extent has been evicted meanwhile, it has no valid block, and none of blocks is pending.
	resident := d.findResidentLocked(index)
	if resident == nil || err != nil {
		return err
	}
	if resident.tableChecksum, resident.currentTable, resident.isTableSaved = tableChecksum, tableIndex, false; !hasTable {
		resident.valid = bitmap{}
	}
	for _, pending := range blocks {
		if isPending(pending) {
			resident.valid.addBlock(pending.index)
			delete(d.pendingBlocks, pending.index)
		}
	}
	d.cache.counters.written.Add(uint64(len(blocks)))
	return nil
}

func (d *Database) writeSlots(blocks []*pendingBlock, scratch *writeScratch) error {
	for remaining := blocks; len(remaining) > 0; {
		first, run := remaining[0], remaining[0].content[:]
		count := 1
		for ; count < min(len(remaining), maxRunBlockCount) && remaining[count].index == first.index+uint64(count); count++ {
			if count == 1 {
				run = append(scratch.run[:0], run...)
			}
			run = append(run, remaining[count].content[:]...)
		}
		if _, err := d.file.WriteAt(run, getSlotOffset(first.index)); err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	if len(blocks) > extentBlockCount/2 { // The kernel would collect gigabytes of a fill, and then delay every flush on the disk.
		d.file.StartWriteback(getSlotOffset(blocks[0].index/extentBlockCount*extentBlockCount), extentBlockCount*blockSize)
	}
	return nil
}
