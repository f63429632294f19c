package shardstore

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// defaultSavedBlockCount allows an undo file of 4 GiB, whose index takes about 64 MiB of memory.
	defaultSavedBlockCount = 1 << 20
	// maxSavedBlockCountPerPart bounds the delay of a part that shrinks a pinned shard.
	maxSavedBlockCountPerPart = 1 << 16
	// undoErasureDelay lets a busy store overwrite most released pages by itself.
	undoErasureDelay = 20 * time.Second
)

// undoFile holds the blocks that only pins need, one in each page. The file has no name,
// is never flushed, and is closed when no page is in use. pinTable.mutex guards the fields.
type undoFile struct {
	file      disk.File
	pageCount int64
	// freePages is a stack. The first erasedCount of them have no content.
	freePages   []int64
	erasedCount int
	// erasureTimer is nil unless a call of eraseFreePages is due or running.
	erasureTimer *time.Timer
	// referenceCount is the sum over all saved blocks, plus one during eraseFreePages.
	referenceCount int
	// creationCount makes the temporary names unique.
	creationCount uint64
}

type savedBlock struct {
	page           int64
	checksum       uint64
	referenceCount int
}

func (u *undoFile) countUsedPages() int64 { return u.pageCount - int64(len(u.freePages)) }

// allocateBlock returns a block with one reference.
func (u *undoFile) allocateBlock(checksum uint64) *savedBlock {
	saved := &savedBlock{page: u.pageCount, checksum: checksum}
	if count := len(u.freePages); count > 0 {
		saved.page, u.freePages = u.freePages[count-1], u.freePages[:count-1]
		u.erasedCount = min(u.erasedCount, count-1)
	} else {
		u.pageCount++
	}
	u.retainBlock(saved)
	return saved
}

func (u *undoFile) retainBlock(saved *savedBlock) {
	saved.referenceCount++
	u.referenceCount++
}

func (u *undoFile) releaseBlock(saved *savedBlock) {
	u.referenceCount--
	if saved.referenceCount--; saved.referenceCount == 0 {
		u.freePages = append(u.freePages, saved.page)
	}
}

// closeUnusedUndoFile follows each release. If the file stays open, it schedules the erasure of the released pages.
func (s *Store) closeUnusedUndoFile() {
	var unused disk.File
	s.pins.mutex.Lock()
	if u := &s.pins.undo; u.referenceCount == 0 {
		if u.erasureTimer != nil {
			u.erasureTimer.Stop()
		}
		unused, *u = u.file, undoFile{creationCount: u.creationCount}
	} else if u.erasureTimer == nil && u.erasedCount < len(u.freePages) {
		u.erasureTimer = time.AfterFunc(undoErasureDelay, s.eraseFreePages)
	}
	s.pins.mutex.Unlock()
	if unused != nil {
		_ = unused.Close() // Its content is obsolete.
	}
}

// eraseFreePages removes the content of the released pages, which may be that of a deleted database. No block is saved in them meanwhile.
func (s *Store) eraseFreePages() {
	u := &s.pins.undo
	s.pins.mutex.Lock()
	file, pages := u.file, slices.Clone(u.freePages[u.erasedCount:])
	u.freePages = u.freePages[:u.erasedCount]
	u.referenceCount++
	s.pins.mutex.Unlock()
	var err error
	if slices.Sort(pages); file != nil {
		err = erasePages(file, pages)
	}
	defer s.closeUnusedUndoFile()
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	u.referenceCount--
	if u.freePages, u.erasureTimer = slices.Insert(u.freePages, u.erasedCount, pages...), nil; err == nil {
		u.erasedCount += len(pages)
	}
}

// erasePages zeroes pages, which are ascending.
func erasePages(file disk.File, pages []int64) (err error) {
	for len(pages) > 0 && err == nil {
		count := 1
		for count < len(pages) && pages[count] == pages[0]+int64(count) {
			count++
		}
		if file.PunchHole(pages[0]*blockSize, int64(count)*blockSize) != nil {
			// Not every file system has holes.
			count = min(count, windowSize)
			_, err = file.WriteAt(disk.AllocateAligned(count*blockSize), pages[0]*blockSize)
		}
		pages = pages[count:]
	}
	return err
}

// openUndoFile creates the file on first use. The caller holds a reference to a saved block, which keeps the file open.
func (s *Store) openUndoFile() (disk.File, error) {
	u := &s.pins.undo
	s.pins.mutex.Lock()
	u.creationCount++
	file, number := u.file, u.creationCount
	s.pins.mutex.Unlock()
	if file != nil {
		return file, nil
	}
	name := fmt.Sprintf("%d.undo", number)
	created, err := s.createFile(s.getPath(name), 0)
	if err != nil {
		return nil, err
	}
	if err := s.removeFile(name); err != nil {
		return nil, errors.Join(err, created.Close())
	}
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if u.file != nil {
		return u.file, created.Close()
	}
	u.file = created.File
	return u.file, nil
}

// preservePinnedBlocks saves what the shard's pins need of the blocks that added, which may be nil, changes or
// that next cuts off. If it cannot, the pins end: a reader never fails a write. The caller holds writeLock.
func (s *Store) preservePinnedBlocks(shard *shard, next *header, added *run) {
	slots, err := s.listUnsavedSlots(shard, next, added)
	if err == nil && len(slots) > 0 {
		err = s.checkSpaceForWrite(uint64(len(slots)) * blockSize)
	}
	if err == nil {
		err = s.visitStoredBlocks(shard, slots, func(index slot, block windowBlock, content []byte) error {
			// A lost block keeps the checksum that it ought to have, and so stays lost.
			return s.saveBlock(shard, index, block.checksum, content)
		})
	}
	if err != nil {
		s.options.Logger.Warn("the pins of a shard end early", "database", shard.key.Name, "shard", shard.key.Shard, "cause", err)
		s.dropPins(shard.key)
	}
}

func (v *pinnedVersion) needsSlot(shard *shard, index slot) bool {
	return index < shard.countSlots(v.state.BlockCount) && v.savedBlocks[index] == nil
}

// listUnsavedSlots returns the slots for preservePinnedBlocks in ascending order.
func (s *Store) listUnsavedSlots(shard *shard, next *header, added *run) (slots []slot, err error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	versions := s.pins.versions[shard.key]
	if len(versions) == 0 {
		return nil, nil
	}
	end := shard.countSlots(shard.header.BlockCount)
	removed := span{min(shard.countSlots(next.BlockCount), end), end}
	if removed.getSize() > maxSavedBlockCountPerPart {
		return nil, fmt.Errorf("the shard shrinks by %d blocks, limit %d", removed.getSize(), maxSavedBlockCountPerPart)
	}
	if added != nil {
		for _, element := range added.index[:len(added.index)-len(added.findElements(removed.first))] {
			slots = append(slots, element.slot)
		}
	}
	for index := removed.first; index < removed.end; index++ {
		slots = append(slots, index)
	}
	return slices.DeleteFunc(slots, func(index slot) bool {
		return !slices.ContainsFunc(versions, func(version *pinnedVersion) bool { return version.needsSlot(shard, index) })
	}), nil
}

func (s *Store) saveBlock(shard *shard, index slot, checksum uint64, content []byte) error {
	t := &s.pins
	t.mutex.Lock()
	saved := t.undo.allocateBlock(checksum)
	t.mutex.Unlock()
	file, err := s.openUndoFile()
	if err == nil {
		_, err = file.WriteAt(content, saved.page*blockSize)
	}
	defer s.closeUnusedUndoFile()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, version := range t.versions[shard.key] {
		if err == nil && version.needsSlot(shard, index) {
			version.savedBlocks[index] = saved
			t.undo.retainBlock(saved)
		}
	}
	t.undo.releaseBlock(saved)
	for t.undo.referenceCount > s.options.SavedBlockCount && len(t.versions) > 0 {
		t.evictLargestVersionLocked()
	}
	return err
}

// evictLargestVersionLocked ends the pins of the version with the most saved blocks, so that one slow reader does not fail the others.
func (t *pinTable) evictLargestVersionLocked() {
	var candidates []*pinnedVersion
	for _, key := range slices.SortedFunc(maps.Keys(t.versions), Key.Compare) {
		candidates = append(candidates, t.versions[key]...)
	}
	largest := slices.MaxFunc(candidates, func(a, b *pinnedVersion) int { return len(a.savedBlocks) - len(b.savedBlocks) })
	for id := range largest.pinIDs {
		t.removePinLocked(GetKey(&largest.state), id)
	}
}

// readSavedBlock fills content if version has a saved copy of the block in a slot. checksum is 0 if that copy is lost.
func (s *Store) readSavedBlock(version *pinnedVersion, index slot, block uint64, content []byte) (checksum uint64, isSaved bool) {
	s.pins.mutex.Lock()
	saved, file := version.savedBlocks[index], s.pins.undo.file
	s.pins.mutex.Unlock()
	if saved == nil || file == nil {
		return 0, saved != nil
	}
	if _, err := file.ReadAt(content, saved.page*blockSize); err != nil ||
		saved.checksum != delta.ComputeChecksum(delta.GetSeed(version.state.Name), block, content) {
		clear(content) // The page may already hold a block of another database.
		return 0, true
	}
	return saved.checksum, true
}

// readCurrentBlocks reads at any version.
func (s *Store) readCurrentBlocks(name string, firstBlock uint64, blockCount uint32) (*wire.BlockRange, error) {
	request := &wire.ReadBlocks{Route: wire.Route{Name: name}, FirstBlock: firstBlock, BlockCount: blockCount, MaxVersion: math.MaxUint64}
	if blockCount <= MaxPointReadBlockCount {
		if result, err := s.readBlocks(request, readPoint, nil); err == nil && !slices.Contains(result.Checksums, 0) {
			return result, nil
		}
	}
	return s.ReadBlocks(request)
}
