package engine

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/pagestore"
)

const (
	// maxGroupedSize bounds the bytes that a pending commit writes, and those by which it extends the database.
	maxGroupedSize = engineabi.ChannelQueueCapacity
	// maxPendingBlockCount, once it is reached, makes the next commit serial.
	maxPendingBlockCount = 512
	// restartFrameCount is below the 1,000 frames from which SQLite runs a checkpoint after each commit.
	// While commits overlap, their read locks would keep each of those from restarting the WAL.
	restartFrameCount = 900
)

// tryGroupCommit commits writes, which are whole pages, as a pending commit that leads to head. It releases the write
// lock, and returns once that commit has finished. If isGrouped is false, it has done nothing, and the commit must be serial.
func (f *file) tryGroupCommit(writes []queuedWrite, head engineabi.Snapshot) (isGrouped bool, err error) {
	d := f.database
	previousSize := d.getLatestSize()
	// A commit that a size limit refuses must fail alone.
	hasValidSize := head.Size == previousSize || head.Size > previousSize && head.Size <= previousSize+maxGroupedSize && d.volume.AllowsSize(head.Size)
	if !hasValidSize || d.pending.CountVersions() >= maxPendingBlockCount || head.CommitNumber >= d.state.DurableNumber.Load()+engineabi.HeadCount-1 {
		return false, nil
	}
	if err := cmp.Or(f.admitWriter(), f.announceCommit(), f.checkLease()); err != nil {
		return true, err
	}
	if isChanged, err := d.changesFirstPage(writes); isChanged || err != nil {
		return err != nil, err
	}
	group, isFirst, err := f.submitCommit(writes, previousSize, head)
	if err != nil {
		d.versions.DropFailedCommit(head.CommitNumber)
		return true, err
	}
	if f.worker != nil { // All transactions wait for an abandoned commit, and its group cannot be canceled.
		defer context.AfterFunc(f.worker.ctx, func() { d.volume.WaiveWriteRate(group.finished) })()
	}
	f.isAwaitingGroup.Store(true)
	defer f.isAwaitingGroup.Store(false)
	if f.releaseWriteLock(); isFirst {
		d.sendGroup(group, head.CommitNumber)
	}
	return true, f.awaitGroup(context.Background(), group) // The call must last until the commit is decided.
}

func (f *file) submitCommit(writes []queuedWrite, previousSize int64, head engineabi.Snapshot) (group *commitGroup, isFirst bool, err error) {
	d := f.database
	if f.wal == nil && f.sharedState != nil {
		defer d.state.IsCommitting.Store(0)
		if err := f.excludeReaders(); err != nil {
			return nil, false, err
		}
	}
	blocks, err := d.collectBlocks(writes, previousSize, head.Size)
	if err != nil {
		return nil, false, err
	}
	scratch := pagePool.Get().(*[engineabi.MaxPageSize]byte)
	defer pagePool.Put(scratch)
	for _, block := range blocks {
		offset := int64(block.Index) * engineabi.BlockSize
		if err := d.prepareChange(head.CommitNumber, offset, offset+engineabi.BlockSize, f.wal != nil, scratch[:engineabi.BlockSize]); err != nil {
			return nil, false, err
		}
	}
	if group, isFirst, err = f.addPendingCommit(head, blocks); err == nil && f.wal != nil {
		f.claims.CommitNumber.Store(head.CommitNumber)
	}
	return group, isFirst, err
}

// changesFirstPage ignores the counters of changes, pages and free pages: https://www.sqlite.org/fileformat.html#the_database_header
// SQLite reads that page before it takes the write lock, and keeps the schema for as long as the cookie in it is the same.
func (d *Database) changesFirstPage(writes []queuedWrite) (bool, error) {
	scratch := pagePool.Get().(*[engineabi.MaxPageSize]byte)
	defer pagePool.Put(scratch)
	for _, write := range slices.Backward(writes) {
		if write.Offset != 0 {
			continue
		}
		previous := scratch[:len(write.data)]
		if err := d.readLatest(previous, 0); err != nil && !isShortRead(err) {
			return false, err
		}
		copy(previous[24:40], write.data[24:])
		copy(previous[92:100], write.data[92:])
		return !bytes.Equal(previous, write.data), nil
	}
	return false, nil
}

// collectBlocks returns the blocks that writes change, and those that the growth to size adds. They may share the memory of writes.
func (d *Database) collectBlocks(writes []queuedWrite, previousSize, size int64) ([]pagestore.Block, error) {
	const blockSize = engineabi.BlockSize
	blocks := make([]pagestore.Block, 0, len(writes))
	findContent := func(offset int64) *[]byte {
		index := slices.IndexFunc(blocks, func(block pagestore.Block) bool { return int64(block.Index) == offset/blockSize })
		if index < 0 {
			index, blocks = len(blocks), append(blocks, pagestore.Block{Index: uint32(offset / blockSize)})
		}
		return &blocks[index].Content
	}
	for _, write := range writes {
		for data, offset := write.data, write.Offset; len(data) > 0 && offset < size; {
			partSize, content := min(int64(len(data)), blockSize-offset%blockSize), findContent(offset)
			if partSize == blockSize {
				*content = data[:blockSize]
			} else {
				if *content == nil {
					*content = make([]byte, blockSize)
					if err := d.readLatest(*content, offset-offset%blockSize); err != nil && !isShortRead(err) {
						return nil, err
					}
				}
				copy((*content)[offset%blockSize:], data[:partSize])
			}
			data, offset = data[partSize:], offset+partSize
		}
	}
	for offset := previousSize; offset < size; offset += blockSize - offset%blockSize {
		if content := findContent(offset); *content == nil { // SQLite does not write a new page that it has freed again.
			*content = make([]byte, blockSize)
			if err := d.readLatest((*content)[:offset%blockSize], offset-offset%blockSize); err != nil && !isShortRead(err) {
				return nil, err
			}
		}
	}
	return blocks, nil
}

func (f *file) mayGroup() bool { return f.state.UsesGroupCommit && f.claims.MayPassLock.Load() != 0 }

// tryGroupQueue is tryGroupCommit for a transaction in a rollback mode. Its writes are still in the queue unless it is large or has truncated the file.
func (f *file) tryGroupQueue() (isGrouped bool, err error) {
	if !f.mayGroup() || f.transaction != nil || f.queueError != nil || f.claims.Level.Load() != engineabi.SQLiteLockExclusive {
		return false, nil
	}
	head := engineabi.Snapshot{CommitNumber: f.database.state.CommitNumber.Load() + 1, Size: f.getSize()}
	writes := slices.Collect(f.listQueuedWrites)
	if err := f.checkWriteCount(uint32(len(writes))); err != nil {
		return true, err
	}
	if isGrouped, err = f.tryGroupCommit(writes, head); isGrouped && err == nil {
		f.state.WriteCount = 0
	}
	return isGrouped, err
}

// tryGroupFrames is tryGroupCommit for a transaction in WAL mode that leaves a database of size bytes.
func (h *walHandle) tryGroupFrames(size int64) (isGrouped bool, err error) {
	d, framesSize := h.database, int64(len(h.framePages))*h.pageSize
	if !h.file.mayGroup() || h.stream != nil || framesSize > maxGroupedSize || d.countWALConnections() == 1 {
		return false, nil
	}
	writes, scratch := make([]queuedWrite, len(h.framePages)), h.getScratch(framesSize)
	for frameIndex, pageIndex := range h.framePages {
		write, frameOffset := &writes[frameIndex], int64(frameIndex)*h.pageSize
		write.Offset = int64(pageIndex) * h.pageSize
		if write.data, err = h.frames.ViewBytes(scratch[frameOffset:][:h.pageSize], frameOffset); err != nil {
			return true, err
		}
	}
	snapshot := h.getNextSnapshot(size)
	if isGrouped, err = h.file.tryGroupCommit(writes, h.prepareHead(snapshot)); isGrouped && err == nil {
		h.state.Snapshot = snapshot
	}
	return isGrouped, err
}

// awaitPendingCommits returns nil once all that the holder of the write lock can have read is durable.
func (f *file) awaitPendingCommits(releasesLock bool) error {
	var group *commitGroup
	if f.database.hasPendingCommits() {
		group = f.database.findGroup(math.MaxUint64)
	}
	if f.isInterrupted() {
		return cmp.Or(f.continueTransaction(), errInterrupted)
	}
	if group != nil && releasesLock {
		f.releaseWriteLock()
	}
	return f.awaitGroup(f.getContext(), group)
}

func (f *file) awaitGroup(ctx context.Context, group *commitGroup) error {
	if err := group.waitForEnd(ctx); err != nil || group == nil {
		return err
	}
	err := group.err
	f.state.HasFailedCommit = f.state.HasFailedCommit || err != nil
	return err
}

// endProvisionalReads serves OpAwaitCommits.
func (f *file) endProvisionalReads(releasesLock bool) error {
	if f.wal != nil && f.state.Snapshot.CommitNumber != f.database.state.CommitNumber.Load() && !f.isInterrupted() {
		return nil // The glue is returning the write lock because the snapshot is too old.
	}
	return f.awaitPendingCommits(releasesLock)
}
