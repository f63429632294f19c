package diskcache

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// Read reads several blocks once. Its methods are called in the order of this file, by one goroutine at a time.
type Read struct {
	cache  *Cache
	blocks []foundBlock
	// buffer has the contents of blocks, in their order.
	buffer    []byte
	fileReads []disk.Read

	// The other fields belong to the readScheduler.
	finish       func()
	startTime    time.Time
	pendingCount int
	// isAbandoned says that the disk may still write to buffer.
	isAbandoned bool
}

type foundBlock struct {
	entry
	index uint64
	hash  keyHash
}

// NewRead returns a Read without blocks.
func (c *Cache) NewRead() *Read { return c.readPool.Get().(*Read) }

// AddBlock reports whether the cache has the block. The read yields the content that the block has now, or none.
func (r *Read) AddBlock(key blockcache.Key) bool {
	hash := hashKey(key)
	found, isFound := r.cache.index.findEntry(hash)
	if isFound {
		r.blocks = append(r.blocks, foundBlock{found, key.Block, hash})
	}
	return isFound
}

// Start never blocks. It returns false if the disk is slow or busy. Otherwise it calls
// finish once, within ReadTimeout, and possibly before it returns. finish must not block.
func (r *Read) Start(finish func()) (isStarted bool) {
	if size := len(r.blocks) * blockSize; len(r.buffer) < size {
		r.buffer = disk.AllocateAligned(size)
	}
	slices.SortFunc(r.blocks, func(a, b foundBlock) int { return cmp.Compare(a.position, b.position) })
	nextOffset := int64(-1)
	for index, block := range r.blocks {
		content, offset := r.buffer[index*blockSize:][:blockSize], r.cache.log.getFileOffset(block.position)
		if r.cache.log.copyUnwritten(block.position, content) {
			nextOffset = -1
			continue
		}
		if offset == nextOffset {
			last := &r.fileReads[len(r.fileReads)-1]
			last.Buffer = last.Buffer[:len(last.Buffer)+blockSize]
		} else {
			r.fileReads = append(r.fileReads, disk.Read{Buffer: content, Offset: offset, Owner: r})
		}
		nextOffset = offset + blockSize
	}
	if len(r.fileReads) == 0 {
		finish()
		return true
	}
	return r.cache.scheduler.addRead(r, finish)
}

// VisitBlocks follows the call of finish. It passes the blocks with the right checksum to visit, and removes the others from the cache.
func (r *Read) VisitBlocks(visit func(block uint64, content []byte)) {
	if r.isAbandoned {
		return
	}
	for index, block := range r.blocks {
		if content := r.buffer[index*blockSize:][:blockSize]; r.cache.hasher.computeChecksum(block.hash, content) == block.checksum {
			r.cache.hitCount.Add(1)
			visit(block.index, content)
		} else if current, isFound := r.cache.index.findEntry(block.hash); isFound && current == block.entry { // Else the log may have overwritten it.
			r.cache.index.removeEntry(block.hash)
			r.cache.reportError(r.findError(block))
		}
	}
}

func (r *Read) findError(block foundBlock) error {
	for _, fileRead := range r.fileReads {
		if fileRead.Err != nil {
			return fileRead.Err
		}
	}
	return fmt.Errorf("the block at offset %d has a wrong checksum", r.cache.log.getFileOffset(block.position))
}

// Release ends the use of r, which has finished or was never started.
func (r *Read) Release() {
	if !r.isAbandoned {
		r.blocks, r.fileReads, r.finish = r.blocks[:0], r.fileReads[:0], nil
		r.cache.readPool.Put(r)
	}
}
