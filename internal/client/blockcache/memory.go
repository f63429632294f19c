package blockcache

import (
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
)

const (
	bucketSize   = int(unsafe.Sizeof(int32(0)))
	hugePageSize = 2 << 20
	// smallPagesSize is the start of the mapping that has no huge pages, so that a small database stays cheap.
	smallPagesSize = 4 * hugePageSize
	// The committed memory runs ahead of the used memory by a quarter of that, within these limits.
	minPrefaultDistance, maxPrefaultDistance = 2 * hugePageSize, 6 * hugePageSize
)

// mapping is memory that is used from its start. Huge pages save a commit a TLB miss for
// each block, but faulting one in can take milliseconds, so a goroutine does that in advance.
// The kernel may refuse either, which only costs time. See journal/client-commit-path.md.
type mapping struct {
	// region consists of bytes, buckets, entries, index and priorities. The last have pages of their own, which a worker of the agent may write.
	region     sharedmemory.Region
	bytes      []byte
	index      *SharedIndex
	priorities []Priority
	entries    []entry
	buckets    []int32
	// prefaultedEnd is the offset up to which a prefault has been started.
	prefaultedEnd atomic.Int64
	prefaults     sync.WaitGroup
	// pendingPrefaults maps the offset of each running prefault to a channel that is closed at its end.
	pendingPrefaults sync.Map
}

func alignToPage(offset int) int { return (offset + os.Getpagesize() - 1) &^ (os.Getpagesize() - 1) }

func createMapping(size, entryCount, bucketCount int, createRegion func(size int) (sharedmemory.Region, error)) (*mapping, error) {
	entryOffset := size + (bucketCount+bucketCount%2)*bucketSize // An entry is aligned to two buckets.
	indexOffset := alignToPage(entryOffset + entryCount*int(unsafe.Sizeof(entry{})))
	priorityOffset := alignToPage(indexOffset + int(unsafe.Sizeof(SharedIndex{})))
	region, err := createRegion(priorityOffset + entryCount)
	if err != nil {
		return nil, err
	}
	if size > smallPagesSize {
		_ = unix.Madvise(region.Bytes[smallPagesSize:size], unix.MADV_HUGEPAGE)
	}
	_ = unix.Madvise(region.Bytes[size:], unix.MADV_NOHUGEPAGE) // A small cache uses the index sparsely.
	m := &mapping{
		region: region, bytes: region.Bytes[:size],
		entries:    unsafe.Slice(sharedmemory.GetValue[entry](region, entryOffset), entryCount),
		buckets:    unsafe.Slice(sharedmemory.GetValue[int32](region, size), bucketCount),
		index:      sharedmemory.GetValue[SharedIndex](region, indexOffset),
		priorities: unsafe.Slice(sharedmemory.GetValue[Priority](region, priorityOffset), entryCount),
	}
	m.index.ownOffset, m.index.priorityOffset = uint64(indexOffset), uint64(priorityOffset)
	m.index.bucketOffset, m.index.entryOffset = uint64(size), uint64(entryOffset)
	m.prefaultedEnd.Store(smallPagesSize)
	return m, nil
}

// prefaultAfter is called before the first use of the memory at offset. It does not block.
func (m *mapping) prefaultAfter(offset int, capacity int64) {
	start := m.prefaultedEnd.Load()
	end := start + hugePageSize
	distance := min(max(offset/4, minPrefaultDistance), maxPrefaultDistance)
	if int64(offset+distance) > start && end <= capacity && m.prefaultedEnd.CompareAndSwap(start, end) {
		m.startPrefault(int(start), int(end-start))
	}
}

func (m *mapping) startPrefault(offset, size int) {
	done := make(chan struct{})
	m.pendingPrefaults.Store(offset, done)
	m.prefaults.Go(func() {
		_ = unix.Madvise(m.region.Bytes[offset:][:size], unix.MADV_POPULATE_WRITE)
		m.pendingPrefaults.Delete(offset)
		close(done)
	})
}

func (m *mapping) waitForPrefault(offset int) {
	if done, isPending := m.pendingPrefaults.Load(offset - offset%hugePageSize); isPending {
		<-done.(chan struct{})
	}
}

// discardAfter frees the memory of the blocks from offset on.
func (m *mapping) discardAfter(offset int) error {
	m.prefaultedEnd.Store(min(m.prefaultedEnd.Load(), int64(max(offset-offset%hugePageSize+hugePageSize, smallPagesSize))))
	// A page of the kernel can be larger than a block, and the last one can hold buckets too.
	start, end := alignToPage(offset), len(m.bytes)&^(os.Getpagesize()-1)
	advice := unix.MADV_DONTNEED
	if m.region.File != nil {
		advice = unix.MADV_REMOVE
	}
	if start >= end {
		return nil
	}
	return unix.Madvise(m.bytes[start:end], advice)
}

func (m *mapping) unmapMemory() error {
	m.prefaults.Wait()
	return m.region.Close()
}
