package spillfile

import "hash/crc32"

const (
	blockSize = 4096
	// segmentBlockCount is the number of blocks whose checksums are allocated together.
	segmentBlockCount = 128
)

var (
	castagnoliTable   = crc32.MakeTable(crc32.Castagnoli)
	zeroBlockChecksum = crc32.Checksum(make([]byte, blockSize), castagnoliTable)
)

// computeChecksum returns 0 for a block of zeros, so a hole needs no entry.
func computeChecksum(block []byte) uint32 {
	return crc32.Checksum(block, castagnoliTable) ^ zeroBlockChecksum
}

// checksumTable holds the checksums of a sparse file, by segment index.
type checksumTable map[int64]*[segmentBlockCount]uint32

func (t checksumTable) recordBlock(index int64, block []byte) {
	segment := t[index/segmentBlockCount]
	if segment == nil {
		segment = new([segmentBlockCount]uint32)
		t[index/segmentBlockCount] = segment
	}
	segment[index%segmentBlockCount] = computeChecksum(block)
}

func (t checksumTable) verifyBlock(index int64, block []byte) bool {
	var expected uint32
	if segment := t[index/segmentBlockCount]; segment != nil {
		expected = segment[index%segmentBlockCount]
	}
	return computeChecksum(block) == expected
}

// truncateBlocks turns the blocks from blockCount on into holes.
func (t checksumTable) truncateBlocks(blockCount int64) {
	for segmentIndex, segment := range t {
		if retainedCount := blockCount - segmentIndex*segmentBlockCount; retainedCount <= 0 {
			delete(t, segmentIndex)
		} else if retainedCount < segmentBlockCount {
			clear(segment[retainedCount:])
		}
	}
}
