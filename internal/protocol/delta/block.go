// Package delta encodes changes to fixed-size blocks as byte ranges.
//
// A range holds final values, never differences, so applying a delta twice has
// the same result as applying it once. The exception is a copy, which takes bytes from the previous content
// and occurs only in commit records. The containers of deltas carry the format version.
//
//	block: index (uvarint) | checksum (8 bytes, little-endian) | size of ranges (uvarint) | range...
//	       or, in the place of those ranges: copyMarker | (range or copy)...
//	range: gap since the previous range (uvarint) | length<<1 + isZero (uvarint) | bytes, unless isZero
//	copy:  gap since the previous range (uvarint) | 0 | length (uvarint) | offset of the source (uvarint)
//
// checksum is ComputeChecksum of the whole block after the ranges are applied.
package delta

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize    = placement.BlockSize
	checksumSize = 8
	// MaxWholeBlockSize bounds the number of bytes that AppendWholeBlock appends.
	MaxWholeBlockSize = blockSize + 32
)

// ErrMalformed reports bytes that are not the encoding of a block delta.
var ErrMalformed = errors.New("malformed block delta")

// Block is a change to the block at Index.
type Block struct {
	Index uint64
	// Checksum is that of the block's content after the change.
	Checksum uint64
	// Ranges must come from ParseBlock or from an encoder of this package.
	Ranges []byte
}

// GetSeed returns the checksum seed of the shards called name.
func GetSeed(name string) uint64 { return xxh3.HashString(placement.GetFamilyName(name)) }

// ComputeChecksum returns the checksum of a block's content. It depends on seed
// and index, so that it detects a misdirected block, and it is never 0.
func ComputeChecksum(seed, index uint64, content []byte) uint64 {
	// Seeding XXH3 derives a 192-byte secret on every call; mixing afterwards does not.
	const oddMultiplier = 0x9e3779b97f4a7c15
	return max(xxh3.Hash(content)^seed^((index+1)*oddMultiplier), 1)
}

// AppendBlock appends the encoding of block to dst.
func AppendBlock(dst []byte, block Block) []byte {
	dst = binary.AppendUvarint(dst, block.Index)
	dst = binary.LittleEndian.AppendUint64(dst, block.Checksum)
	dst = binary.AppendUvarint(dst, uint64(len(block.Ranges)))
	return append(dst, block.Ranges...)
}

// SplitBlock is ParseBlock for data that was validated before. It returns false unless data starts with a complete block.
func SplitBlock(data []byte) (block Block, rest []byte, isComplete bool) {
	index, indexSize := binary.Uvarint(data)
	if indexSize <= 0 || len(data) < indexSize+checksumSize {
		return Block{}, nil, false
	}
	checksum := binary.LittleEndian.Uint64(data[indexSize:])
	data = data[indexSize+checksumSize:]
	rangesSize, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || rangesSize > uint64(len(data)-prefixSize) {
		return Block{}, nil, false
	}
	data = data[prefixSize:]
	return Block{Index: index, Checksum: checksum, Ranges: data[:rangesSize:rangesSize]}, data[rangesSize:], true
}

// ParseBlock decodes and validates the first block in data. The result aliases data.
func ParseBlock(data []byte) (block Block, rest []byte, err error) {
	block, rest, isComplete := SplitBlock(data)
	if !isComplete {
		return Block{}, nil, fmt.Errorf("%w: no complete block in %d bytes", ErrMalformed, len(data))
	}
	decoder := block.newDecoder()
	for len(decoder.remaining) > 0 {
		if !decoder.decodeRange() {
			return Block{}, nil, fmt.Errorf("%w: block %d has an invalid range after offset %d", ErrMalformed, block.Index, decoder.end)
		}
	}
	return block, rest, nil
}

// Apply writes the ranges into content, which must be one block long.
func (b Block) Apply(content []byte) {
	if b.HasCopies() {
		b.applyWithCopies(content)
		return
	}
	for decoder := b.newDecoder(); decoder.decodeRange(); {
		decoder.applyRange(content)
	}
}

// IsWhole reports whether the ranges cover the block, so that the result of
// Apply does not depend on the previous content.
func (b Block) IsWhole() bool {
	decoder := b.newDecoder()
	coveredSize := 0
	for decoder.decodeRange() && decoder.start == coveredSize {
		coveredSize = decoder.end
	}
	return coveredSize == blockSize && !b.HasCopies()
}

// rangeDecoder iterates over encoded ranges.
type rangeDecoder struct {
	remaining  []byte
	start, end int
	// data is nil for a range of zeros.
	data []byte
	// source is the offset that a copy reads, and negative for any other range.
	source       int
	allowsCopies bool
}

func (b Block) newDecoder() rangeDecoder {
	if b.HasCopies() {
		return rangeDecoder{remaining: b.Ranges[len(copyMarker):], allowsCopies: true}
	}
	return rangeDecoder{remaining: b.Ranges}
}

func (d *rangeDecoder) isCopy() bool { return d.source >= 0 }

// decodeRange advances to the next range. It returns false if there is no valid one.
func (d *rangeDecoder) decodeRange() bool {
	gap, gapSize := binary.Uvarint(d.remaining)
	if gapSize <= 0 || gap > blockSize {
		return false
	}
	tag, tagSize := binary.Uvarint(d.remaining[gapSize:])
	if tag == 0 && tagSize > 0 && d.allowsCopies {
		return d.decodeCopy(d.end+int(gap), d.remaining[gapSize+tagSize:])
	}
	length := tag >> 1
	if tagSize <= 0 || length == 0 || uint64(d.end)+gap+length > blockSize {
		return false
	}
	rest := d.remaining[gapSize+tagSize:]
	d.data, d.source = nil, -1
	if tag&1 == 0 {
		if length > uint64(len(rest)) {
			return false
		}
		d.data, rest = rest[:length], rest[length:]
	}
	d.start = d.end + int(gap)
	d.end = d.start + int(length)
	d.remaining = rest
	return true
}

func (d *rangeDecoder) applyRange(content []byte) {
	if d.data == nil {
		clear(content[d.start:d.end])
	} else {
		copy(content[d.start:d.end], d.data)
	}
}
