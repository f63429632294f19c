package shardstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// undoCapacityDivisor is the ratio of the disk to the largest undo file, whose index takes about 1% of its size in memory.
	undoCapacityDivisor = 2
	// undoErasureDelay lets a busy store overwrite most released pages by itself.
	undoErasureDelay = 20 * time.Second
	// maxMemoryBlockCount limits the saved blocks that are in memory because the disk is full.
	maxMemoryBlockCount = 64 << 20 / blockSize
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
	// referenceCount is the number of saved blocks, plus one during eraseFreePages.
	referenceCount int
	// memoryBlockCount is the number of saved blocks that have no page.
	memoryBlockCount int
	// creationCount makes the temporary names unique.
	creationCount uint64
}

type savedBlock struct {
	page     int64
	checksum uint64
	// content, unless it is nil, replaces the page.
	content []byte
}

func (u *undoFile) countUsedPages() int64 { return u.pageCount - int64(len(u.freePages)) }

func (u *undoFile) allocateBlock(checksum uint64) savedBlock {
	saved := savedBlock{page: u.pageCount, checksum: checksum}
	if count := len(u.freePages); count > 0 {
		saved.page, u.freePages = u.freePages[count-1], u.freePages[:count-1]
		u.erasedCount = min(u.erasedCount, count-1)
	} else {
		u.pageCount++
	}
	u.referenceCount++
	return saved
}

func (u *undoFile) copyToMemory(checksum uint64, content []byte) savedBlock {
	u.referenceCount++
	u.memoryBlockCount++
	return savedBlock{checksum: checksum, content: slices.Clone(content)}
}

func (u *undoFile) releaseBlock(saved savedBlock) {
	if u.referenceCount--; saved.content != nil {
		u.memoryBlockCount--
	} else {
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
