package memdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const pageSize = disk.Alignment

// page is immutable once it is in a content, so copies of a disk can share it.
type page [pageSize]byte

// content is one version of a file. An absent page, and all bytes from size on, are zeros.
type content struct {
	size  int64
	pages map[int64]*page
	// holes has the pages below size that take no space.
	holes map[int64]bool
}

func (c *content) cloneContent() content {
	return content{size: c.size, pages: maps.Clone(c.pages), holes: maps.Clone(c.holes)}
}

func (c *content) getPage(index int64) (result page) {
	if stored := c.pages[index]; stored != nil {
		result = *stored
	}
	return result
}

func (c *content) setPage(index int64, data *page) {
	if data == nil {
		delete(c.pages, index)
	} else {
		c.pages[index] = data
	}
}

func (c *content) readAt(buffer []byte, offset int64) int {
	buffer = buffer[:min(int64(len(buffer)), max(c.size-offset, 0))]
	for remaining := buffer; len(remaining) > 0; {
		part := remaining[:min(int64(len(remaining)), pageSize-offset%pageSize)]
		if stored := c.pages[offset/pageSize]; stored != nil {
			copy(part, stored[offset%pageSize:])
		} else {
			clear(part)
		}
		remaining, offset = remaining[len(part):], offset+int64(len(part))
	}
	return len(buffer)
}

// writeAt does not change the size.
func (c *content) writeAt(data []byte, offset int64) {
	for len(data) > 0 {
		part := data[:min(int64(len(data)), pageSize-offset%pageSize)]
		if index := offset / pageSize; c.pages[index] != nil || bytes.Count(part, []byte{0}) < len(part) {
			updated := c.getPage(index)
			copy(updated[offset%pageSize:], part)
			c.pages[index] = &updated
		}
		data, offset = data[len(part):], offset+int64(len(part))
	}
}

func (c *content) setSize(size int64) {
	if size < c.size {
		c.writeAt(make([]byte, int64(getAllocatedSize(size))-size), size)
		maps.DeleteFunc(c.pages, func(index int64, _ *page) bool { return index*pageSize >= size })
	}
	c.size = size
	c.dropHolesBeyondEnd()
}

func getAllocatedSize(size int64) uint64 { return uint64((size + pageSize - 1) / pageSize * pageSize) }

type inode struct {
	current, durable content
	// dirtyPages includes every index at which current and durable differ.
	dirtyPages map[int64]bool
	isLinked   bool
	changeTime time.Time
	// badPages is true for the indexes whose reads fail.
	badPages map[int64]bool
}

func newInode() *inode {
	return &inode{current: content{pages: make(map[int64]*page)}, durable: content{pages: make(map[int64]*page)}, dirtyPages: make(map[int64]bool)}
}

// visitPages calls visit with the index of each page that overlaps [start, end).
func visitPages(start, end int64, visit func(index int64)) {
	for index := start / pageSize; index*pageSize < end; index++ {
		visit(index)
	}
}

func (n *inode) markDirty(index int64) {
	if n.current.pages[index] != n.durable.pages[index] {
		n.dirtyPages[index] = true
	}
}

func (n *inode) syncPage(index int64) {
	n.durable.setPage(index, n.current.pages[index])
	delete(n.dirtyPages, index)
}

// copier copies the directories of one disk.
type copier struct {
	mode       survival
	random     *rand.Rand
	sectorSize int
	inodes     map[*inode]*inode
}

func (c *copier) copyDirectory(source *directory) *directory {
	result := newDirectory()
	for _, name := range slices.Sorted(maps.Keys(source.durableEntries)) {
		result.durableEntries[name] = c.copyInode(source.durableEntries[name])
	}
	result.entries = maps.Clone(result.durableEntries)
	for _, unsynced := range source.changes {
		if c.mode == survivalNone || c.mode == survivalRandom && c.random.IntN(2) == 0 {
			continue
		}
		if unsynced.added != nil {
			unsynced.added = c.copyInode(unsynced.added)
		}
		result.addChange(unsynced)
	}
	if c.mode != survivalUnsynced {
		result.durableEntries, result.changes = maps.Clone(result.entries), nil
	}
	return result
}

func (c *copier) copyInode(source *inode) *inode {
	if result := c.inodes[source]; result != nil {
		return result
	}
	result := &inode{durable: source.durable.cloneContent(), changeTime: source.changeTime, badPages: maps.Clone(source.badPages), dirtyPages: make(map[int64]bool)}
	c.inodes[source] = result
	switch c.mode {
	case survivalUnsynced:
		result.current, result.dirtyPages = source.current.cloneContent(), maps.Clone(source.dirtyPages)
		return result
	case survivalRandom:
		c.keepRandomSectors(&result.durable, source)
	case survivalNone:
	}
	result.current = result.durable.cloneContent()
	return result
}

// keepRandomSectors applies some of the unsynced changes of source to its durable content.
func (c *copier) keepRandomSectors(result *content, source *inode) {
	// With one fixed probability, a large write would never be kept whole or lost whole.
	probability := []float64{0, 0.5, 0.9, 1}[c.random.IntN(4)]
	size := result.size
	if size != source.current.size && c.random.IntN(2) == 0 {
		size = source.current.size
	}
	result.size = max(result.size, source.current.size)
	for _, index := range slices.Sorted(maps.Keys(source.dirtyPages)) {
		unsynced := source.current.getPage(index)
		for offset := 0; offset < pageSize; offset += c.sectorSize {
			if c.random.Float64() < probability {
				result.writeAt(unsynced[offset:offset+c.sectorSize], index*pageSize+int64(offset))
			}
		}
	}
	result.setSize(size)
}
