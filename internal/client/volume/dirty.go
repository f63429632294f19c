package volume

import (
	"cmp"
	"iter"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

// dirtyBlocks holds the blocks that a transaction wrote. Each is either in memory or in the spill file.
type dirtyBlocks struct {
	manager *Manager
	// buffered and contents hold the same blocks.
	buffered []bufferedBlock
	contents map[uint64]*[blockSize]byte
	// reservedCount is the number of blocks acquired from manager.bufferedBlocks.
	reservedCount int
	spill         spillFile
	preuploader   preuploader
}

// blockVisitor must not retain content.
type blockVisitor func(index uint64, content []byte)

type bufferedBlock struct {
	index   uint64
	content *[blockSize]byte
}

func (d *dirtyBlocks) getCount() int { return len(d.buffered) + d.spill.blockCount }

func (d *dirtyBlocks) hasBlock(index uint64) bool {
	return d.contents[index] != nil || d.spill.hasBlock(index)
}

// readSegment fills part if its block is dirty.
func (d *dirtyBlocks) readSegment(part segment) (isFound bool, err error) {
	if content := d.contents[part.block]; content != nil {
		part.copyFrom(content[:])
		return true, nil
	}
	if d.spill.hasBlock(part.block) {
		return true, readFileBytes(d.spill.file, part.data, part.block, part.offset)
	}
	return false, nil
}

// putBlock sets the whole content of a block.
func (d *dirtyBlocks) putBlock(index uint64, content []byte) error {
	buffer := d.contents[index]
	if buffer == nil {
		if !d.reserveMemory() {
			if err := d.spillBlocks(); err != nil {
				return err
			}
		}
		if d.contents == nil {
			d.contents = map[uint64]*[blockSize]byte{}
		}
		buffer = d.manager.blockPool.Get().(*[blockSize]byte)
		if d.spill.hasBlock(index) {
			d.preuploader.invalidateBlock(index)
			d.spill.removeBlock(index)
		}
		d.contents[index] = buffer
		d.buffered = append(d.buffered, bufferedBlock{index, buffer})
	}
	copy(buffer[:], content)
	return nil
}

// reserveMemory reports whether another block may be buffered. The first
// Limits.ReservationBlockCount blocks need no reservation, so small transactions share no state.
func (d *dirtyBlocks) reserveMemory() bool {
	limits := &d.manager.limits
	if len(d.buffered) < limits.ReservationBlockCount+d.reservedCount {
		return true
	}
	if len(d.buffered) >= limits.BufferedBlockCount || !d.manager.bufferedBlocks.TryAcquire(int64(limits.ReservationBlockCount)) {
		return false
	}
	d.reservedCount += limits.ReservationBlockCount
	return true
}

func (d *dirtyBlocks) sortBuffered() {
	slices.SortFunc(d.buffered, func(a, b bufferedBlock) int { return cmp.Compare(a.index, b.index) })
}

// spillBlocks moves the buffered blocks to the spill file, with one write for each run of consecutive blocks.
func (d *dirtyBlocks) spillBlocks() error {
	d.sortBuffered()
	buffer := d.manager.runPool.Get().(*spillRun)
	defer d.manager.runPool.Put(buffer)
	defer d.dropBuffered(d.spill.hasBlock)
	var spilled []blockset.Range
	for remaining := d.buffered; len(remaining) > 0; {
		first, run := remaining[0].index, buffer[:0]
		for next := first; len(remaining) > 0 && remaining[0].index == next && len(run) < len(buffer); next++ {
			run, remaining = append(run, remaining[0].content[:]...), remaining[1:]
		}
		if err := d.spill.writeBlocks(d.manager.temporaryDirectory, first, run); err != nil {
			return err
		}
		spilled = append(spilled, blockset.Range{First: first, End: first + uint64(len(run)/blockSize)})
	}
	d.preuploader.uploadCompleteRanges(spilled)
	return nil
}

func (d *dirtyBlocks) dropBuffered(isDropped func(index uint64) bool) {
	d.buffered = slices.DeleteFunc(d.buffered, func(block bufferedBlock) bool {
		if !isDropped(block.index) {
			return false
		}
		delete(d.contents, block.index)
		d.manager.blockPool.Put(block.content)
		return true
	})
}

// truncateBlocks drops the blocks from blockCount on.
func (d *dirtyBlocks) truncateBlocks(blockCount uint64) {
	d.dropBuffered(func(index uint64) bool { return index >= blockCount })
	d.preuploader.invalidateTail(blockCount)
	d.spill.truncateBlocks(blockCount)
}

// reset drops all blocks and returns their memory.
func (d *dirtyBlocks) reset() {
	d.preuploader.reset()
	d.spill.reset()
	d.truncateBlocks(0)
	if d.reservedCount > 0 {
		d.manager.bufferedBlocks.Release(int64(d.reservedCount))
		d.buffered, d.contents, d.reservedCount = nil, nil, 0
	}
}

// listBlocks yields the indexes in ascending order. sortBuffered must precede it.
func (d *dirtyBlocks) listBlocks() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		buffered := d.buffered
		for spilled := range d.spill.listBlocks() {
			for ; len(buffered) > 0 && buffered[0].index < spilled; buffered = buffered[1:] {
				if !yield(buffered[0].index) {
					return
				}
			}
			if !yield(spilled) {
				return
			}
		}
		for _, block := range buffered {
			if !yield(block.index) {
				return
			}
		}
	}
}

// visitBlocks passes the content of each of the ascending dirty blocks in indexes to visit. Calls may be concurrent.
func (d *dirtyBlocks) visitBlocks(indexes []uint64, visit blockVisitor) error {
	for len(indexes) > 0 {
		first, count := indexes[0], 1
		if content := d.contents[first]; content != nil {
			visit(first, content[:])
		} else {
			for count < len(indexes) && indexes[count] == first+uint64(count) && d.spill.hasBlock(indexes[count]) {
				count++
			}
			if err := d.manager.visitFileBlocks(d.spill.file, blockset.Range{First: first, End: first + uint64(count)}, visit); err != nil {
				return err
			}
		}
		indexes = indexes[count:]
	}
	return nil
}
