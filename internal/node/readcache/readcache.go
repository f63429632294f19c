// Package readcache keeps pages of a node's files in memory, for reads that bypass the kernel's page cache.
//
// A page can be in any of the ways of one set. Each page has a priority, which a hit raises and other
// insertions into its set lower. So a scan of blocks that are read once displaces no page that is in use.
package readcache

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/prefetch"
)

// PageSize is the unit of the cache.
const PageSize = 4096

const (
	wayCount = 16
	// setSize is the memory of one set, with its index.
	setSize = wayCount*PageSize + int64(unsafe.Sizeof(set{}))
	// hugePageFrameCount is the number of frames in a huge page of the processor.
	hugePageFrameCount = 512
)

// Key identifies the content of a page. Consecutive pages have consecutive keys. The first key
// of a file is random, and changes whenever the file's cached pages become invalid.
type Key uint64

// Priority is the number of rounds for which a page stays without a hit. A round is as many insertions as the cache has pages.
type Priority uint8

const (
	emptyPriority Priority = 0
	// LowPriority is for a page that is seldom read again.
	LowPriority Priority = 1
	// HighPriority is for a page that the reads of many blocks need.
	HighPriority Priority = 6
	hitPriority  Priority = 2
	maxPriority  Priority = 12
)

// Cache is safe for concurrent use. A nil Cache holds nothing.
type Cache struct {
	sets []set
	// memory is outside the Go heap, where it would multiply the garbage that the collector allows.
	memory []byte
	// frameCount counts the frames of memory that belong to a way. The kernel has allocated no others.
	frameCount atomic.Uint32
}

type set struct {
	mutex sync.Mutex
	// isClosed is set by MovePages, which then has the only access.
	isClosed bool
	// hand is the way whose priority the last insertion has lowered.
	hand       int
	priorities [wayCount]Priority
	keys       [wayCount]Key
	// frames count from 1. A way gets its frame at its first use.
	frames [wayCount]uint32
}

// New returns a cache of at most size bytes.
func New(size int64) (*Cache, error) {
	setCount := int(size / setSize)
	if setCount <= 0 {
		return nil, nil
	}
	memory, err := unix.Mmap(-1, 0, setCount*wayCount*PageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map a read cache of %d bytes: %w", size, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // It is only a hint.
	c := &Cache{sets: make([]set, setCount), memory: memory}
	runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory) // Only an invalid argument fails.
	return c, nil
}

// visitPages calls visit for each of pageCount pages with the mutex of its set, until it returns false. way is -1 if the page is absent.
func (c *Cache) visitPages(first Key, pageCount int, visit func(pageIndex int, s *set, way int) bool) bool {
	if c == nil {
		return false
	}
	defer runtime.KeepAlive(c)
	for pageIndex := range pageCount {
		key := first + Key(pageIndex)
		s := c.prefetchSet(key)
		s.mutex.Lock()
		way := slices.Index(s.keys[:], key)
		// An empty way has key 0, so that page is never cached.
		continues := key != 0 && !s.isClosed && visit(pageIndex, s, way)
		s.mutex.Unlock()
		if !continues {
			return false
		}
	}
	return true
}

// prefetchSet returns the set of key. Its mutex would make the loads of its other cache lines wait for the first.
func (c *Cache) prefetchSet(key Key) *set {
	s := &c.sets[key%Key(len(c.sets))]
	prefetch.LoadValue(s)
	return s
}

// PrepareLookup lets the processor's cache misses overlap, if it precedes the lookups of several keys.
func (c *Cache) PrepareLookup(key Key) {
	if c != nil {
		c.prefetchSet(key)
	}
}

func getPage(pages []byte, index int) []byte { return pages[index*PageSize:][:PageSize] }

func (c *Cache) getFrame(s *set, way int) []byte {
	if s.frames[way] == 0 {
		s.frames[way] = c.frameCount.Add(1)
	}
	return getPage(c.memory, int(s.frames[way]-1))
}

// LoadPages fills pages from the key first on. It returns false if any is absent.
func (c *Cache) LoadPages(first Key, pages []byte) bool {
	return c.visitPages(first, len(pages)/PageSize, func(pageIndex int, s *set, way int) bool {
		if way >= 0 {
			s.priorities[way] = min(s.priorities[way]+hitPriority, maxPriority)
			copy(getPage(pages, pageIndex), c.getFrame(s, way))
		}
		return way >= 0
	})
}

// StorePages copies whole pages into the cache. It omits one whose set is full of pages with a higher priority.
func (c *Cache) StorePages(first Key, pages []byte, priority Priority) {
	c.visitPages(first, len(pages)/PageSize, func(pageIndex int, s *set, way int) bool {
		if way < 0 {
			if way = s.selectVictim(); s.priorities[way] > priority {
				return true
			}
		}
		s.keys[way], s.priorities[way] = first+Key(pageIndex), max(s.priorities[way], priority)
		copy(c.getFrame(s, way), getPage(pages, pageIndex))
		return true
	})
}

// selectVictim returns an empty way, or else lowers one priority and returns the way with the lowest.
func (s *set) selectVictim() int {
	if way := slices.Index(s.priorities[:], emptyPriority); way >= 0 {
		return way
	}
	s.hand = (s.hand + 1) % wayCount
	s.priorities[s.hand] = max(s.priorities[s.hand]-1, LowPriority)
	victim := s.hand
	for distance := range wayCount {
		if way := (s.hand + distance) % wayCount; s.priorities[way] < s.priorities[victim] {
			victim = way
		}
	}
	return victim
}

// DropPages removes pageCount pages from the key first on.
func (c *Cache) DropPages(first Key, pageCount int) {
	c.visitPages(first, pageCount, func(_ int, s *set, way int) bool {
		if way >= 0 {
			s.keys[way], s.priorities[way] = 0, emptyPriority
		}
		return true
	})
}

// MovePages empties c into target, which may be nil. It proceeds in the order of
// the frames and frees them, so the two caches need little more memory than the larger one.
func (c *Cache) MovePages(target *Cache) {
	if c.frameCount.Load() == 0 {
		return
	}
	keys := make([]Key, len(c.sets)*wayCount)
	for index := range c.sets {
		s := &c.sets[index]
		s.mutex.Lock()
		s.isClosed = true
		for way, frame := range s.frames {
			if frame != 0 {
				keys[frame-1] = s.keys[way]
			}
		}
		s.mutex.Unlock()
	}
	for index, key := range keys[:c.frameCount.Load()] {
		if s := &c.sets[key%Key(len(c.sets))]; key != 0 {
			target.StorePages(key, getPage(c.memory, index), s.priorities[slices.Index(s.keys[:], key)])
		}
		if end := index + 1; end%hugePageFrameCount == 0 {
			_ = unix.Madvise(c.memory[(end-hugePageFrameCount)*PageSize:end*PageSize], unix.MADV_DONTNEED) // The cleanup frees what remains.
		}
	}
	runtime.KeepAlive(c)
}
