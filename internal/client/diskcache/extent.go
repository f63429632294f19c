package diskcache

import (
	"iter"
	"math"
	"math/bits"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A data file is sparse, and has a fixed range for each extent: one page with two checksum tables, and a slot for each block.
const (
	blockSize        = placement.BlockSize
	extentBlockCount = 256
	checksumSize     = 8
	tableSize        = extentBlockCount * checksumSize
	extentFileSize   = (1 + extentBlockCount) * blockSize
)

// changingLSN is the changeLSN of an extent, or the minLSN of a Database, between a change and the owner's next SetPosition.
const changingLSN = math.MaxUint64

func getTableOffset(extentIndex uint64, table uint8) int64 {
	return int64(extentIndex*extentFileSize) + int64(table)*tableSize
}

func getSlotOffset(block uint64) int64 {
	return int64(block/extentBlockCount*extentFileSize + (1+block%extentBlockCount)*blockSize)
}

// extent exists for each extentBlockCount blocks of a database.
type extent struct {
	// changeLSN is an upper bound for the last change of one of its blocks.
	changeLSN uint64
	// residentNumber is 0, or 1 more than an index of Database.residents.
	residentNumber uint32
	// heat counts the recent lookups.
	heat uint16
	// isFilled lasts from a fill to the next miss.
	isFilled bool
}

// residentExtent exists for each extent that has space in the file.
type residentExtent struct {
	// allocated has the slots that take space, and valid those of them with the content at Database.position.
	allocated, valid bitmap
	// tableChecksum is that of the current table, which has the checksum of each valid slot.
	tableChecksum uint64
	currentTable  uint8
	// isTableSaved says that the stored index names the current table, so that the next write must go to the other one.
	isTableSaved bool
}

// countPages returns the space of the extent in blocks.
func (r *residentExtent) countPages() int64 { return int64(1 + r.allocated.countBlocks()) }

// bitmap has a bit for each block of an extent. Its methods take indexes in the database.
type bitmap [extentBlockCount / 64]uint64

func (b *bitmap) hasBlock(block uint64) bool { return b[block%extentBlockCount/64]>>(block%64)&1 != 0 }
func (b *bitmap) addBlock(block uint64)      { b[block%extentBlockCount/64] |= 1 << (block % 64) }
func (b *bitmap) removeBlock(block uint64)   { b[block%extentBlockCount/64] &^= 1 << (block % 64) }

func (b *bitmap) countBlocks() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

// listExtentBlocks returns the blocks of an extent that are below endBlock.
func listExtentBlocks(extentIndex, endBlock uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for block := extentIndex * extentBlockCount; block < min((extentIndex+1)*extentBlockCount, endBlock); block++ {
			if !yield(block) {
				return
			}
		}
	}
}
