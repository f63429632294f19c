package diskcache

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// Read reads several blocks of a database once. Its methods are called in the order of this file, by one goroutine at a time.
type Read struct {
	cache    *Cache
	database *Database
	view     View
	hasher   *hasher
	hashBuffer
	blocks []foundBlock
	tables []foundTable
	// contents and tableContents are in the order of blocks and tables.
	contents, tableContents []byte
	// file is nil unless the read holds a reference to it.
	file      *dataFile
	fileReads []disk.Read

	// The other fields belong to the readScheduler.
	finish       func()
	startTime    time.Time
	pendingCount int
	// isAbandoned says that the disk may still write to the buffers.
	isAbandoned bool
}

// noTable is the foundBlock.tableIndex of a block from the write buffer.
const noTable = -1

type foundBlock struct {
	index      uint64
	tableIndex int
}

type foundTable struct {
	extentIndex, checksum uint64
	offset                int64
	isValid               bool
}

// NewRead returns a Read without blocks.
func (d *Database) NewRead(view View) *Read {
	r := d.cache.readPool.Get().(*Read)
	r.database, r.view = d, view
	return r
}

// AddBlock takes ascending blocks, and reports whether the cache has the block. The read yields the content that it has now in the view, or none.
func (r *Read) AddBlock(block uint64) bool {
	d, extentIndex := r.database, block/extentBlockCount
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isVisibleLocked(r.view, block) || !d.hasBlockLocked(block) {
		return false
	}
	resident := d.findResidentLocked(extentIndex)
	if !resident.valid.hasBlock(block) {
		r.blocks, r.contents = append(r.blocks, foundBlock{block, noTable}), append(r.contents, d.pendingBlocks[block].content[:]...)
		return true
	}
	if r.file == nil {
		r.file, r.hasher = d.file.addReference(), d.hasher
	}
	found := foundTable{extentIndex: extentIndex, checksum: resident.tableChecksum, offset: getTableOffset(extentIndex, resident.currentTable)}
	if len(r.tables) == 0 || r.tables[len(r.tables)-1] != found {
		r.tables = append(r.tables, found)
	}
	r.blocks, r.contents = append(r.blocks, foundBlock{block, len(r.tables) - 1}), slices.Grow(r.contents, blockSize)[:len(r.contents)+blockSize]
	return true
}

// RecordLookup counts a block, or a run from it on, toward the heat of its extent. isMiss says that it goes to a node.
func (d *Database) RecordLookup(block uint64, isMiss bool) {
	c := d.cache
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found := d.findExtentLocked(block); found != nil {
		found.heat = min(found.heat, math.MaxUint16-1) + 1
		found.isFilled = found.isFilled && !isMiss
	}
	if c.filler.lookupCount.Add(1); isMiss {
		d.missCount++
		c.counters.misses.Add(1)
		c.filler.requestFill()
	}
}

// Start never blocks. It returns false if the disk is slow or busy. Otherwise it calls finish once, within
// ReadTimeout, and before it returns if the page cache has all blocks. finish must not block.
func (r *Read) Start(finish func()) (isStarted bool) {
	r.tableContents = slices.Grow(r.tableContents[:0], len(r.tables)*tableSize)[:len(r.tables)*tableSize]
	for index, table := range r.tables {
		r.readRange(r.tableContents[index*tableSize:][:tableSize], table.offset)
	}
	for first, end := 0, 0; first < len(r.blocks); first = end {
		block := r.blocks[first]
		for end = first + 1; end < len(r.blocks) && r.blocks[end] == (foundBlock{block.index + uint64(end-first), block.tableIndex}); {
			end++
		}
		if block.tableIndex != noTable {
			r.readRange(r.contents[first*blockSize:end*blockSize], getSlotOffset(block.index))
		}
	}
	if len(r.fileReads) == 0 {
		finish()
		return true
	}
	return r.cache.scheduler.addRead(r, finish)
}

// readRange leaves what the page cache lacks to the scheduler.
func (r *Read) readRange(buffer []byte, offset int64) {
	if _, err := r.file.ReadCachedAt(buffer, offset); err != nil {
		r.fileReads = append(r.fileReads, disk.Read{File: r.file, Buffer: buffer, Offset: offset, Owner: r})
	}
}

// VisitBlocks follows the call of finish. It passes the blocks with the right checksum to visit, and removes the others from the cache.
// isOvertaken says that a write to the same table may have spoiled the read, so that another one could succeed.
func (r *Read) VisitBlocks(visit func(block uint64, content []byte)) (isOvertaken bool) {
	if r.isAbandoned {
		return false
	}
	for index := range r.tables {
		r.tables[index].isValid = r.hasher.computeChecksum(&r.hashBuffer, r.tableContents[index*tableSize:][:tableSize]) == r.tables[index].checksum
	}
	for index, block := range r.blocks {
		if content := r.contents[index*blockSize:][:blockSize]; block.tableIndex == noTable || r.isAuthentic(block, content) {
			r.cache.counters.hits.Add(1)
			visit(block.index, content)
		} else if r.removeDamagedBlock(block) {
			isOvertaken = true
		}
	}
	return isOvertaken
}

func (r *Read) isAuthentic(block foundBlock, content []byte) bool {
	checksum := binary.LittleEndian.Uint64(r.tableContents[block.tableIndex*tableSize+int(block.index%extentBlockCount)*checksumSize:])
	return r.tables[block.tableIndex].isValid && r.hasher.computeChecksum(&r.hashBuffer, content) == checksum
}

// removeDamagedBlock does nothing if a write of this process can explain the wrong checksum.
func (r *Read) removeDamagedBlock(block foundBlock) (isOvertaken bool) {
	d, table := r.database, r.tables[block.tableIndex]
	d.mutex.Lock()
	defer d.mutex.Unlock()
	resident := d.findResidentLocked(table.extentIndex)
	if resident == nil || !resident.valid.hasBlock(block.index) {
		return false
	}
	if resident.tableChecksum != table.checksum || d.writtenExtentNumber == table.extentIndex+1 {
		return true
	}
	if resident.valid.removeBlock(block.index); !table.isValid {
		resident.valid = bitmap{}
	}
	if d.extents[table.extentIndex].isFilled = false; !d.isWritable { // Another process writes to the file.
		return false
	}
	err := fmt.Errorf("block %d of database %q has a wrong checksum", block.index, d.name)
	if index := slices.IndexFunc(r.fileReads, func(fileRead disk.Read) bool { return fileRead.Err != nil }); index >= 0 {
		err = r.fileReads[index].Err
	}
	r.cache.reportError(err)
	return false
}

func (r *Read) releaseFile() {
	if r.file != nil {
		r.file.removeReference()
		r.file = nil
	}
}

// Release ends the use of r, which has finished or was never started.
func (r *Read) Release() {
	if !r.isAbandoned {
		r.releaseFile()
		r.blocks, r.tables, r.contents, r.fileReads, r.finish, r.database = r.blocks[:0], r.tables[:0], r.contents[:0], r.fileReads[:0], nil, nil
		r.cache.readPool.Put(r)
	}
}
