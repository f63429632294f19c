package shardstore

import (
	"encoding/binary"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// runReader decodes the deltas of one run file.
type runReader struct {
	file shardFile
	// index is nil if there is no file.
	index *runIndex
	// minReadSize is the read-ahead of a merge.
	minReadSize int64
	// buffer holds the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
}

// setFile keeps the memory of the buffer.
func (r *runReader) setFile(source runFile, isCachedOnly bool) {
	*r = runReader{index: source.index, buffer: r.buffer[:0]}
	if source.file != nil {
		r.file = *source.file
		r.file.isCachedOnly = isCachedOnly
	}
}

// appendDeltas appends the deltas of blocks, which must be within one window. They are valid until the next call.
// Each slot of a damaged chunk gets a delta with no ranges and checksum 0, so its block is lost instead of stale.
func (r *runReader) appendDeltas(deltas []overlayDelta, blocks span) []overlayDelta {
	if r.index == nil {
		return deltas
	}
	present := r.index.getWindow(blocks.first)
	if blocks = present.narrowSpan(blocks); blocks.getSize() == 0 {
		return deltas
	}
	slots, offsets := r.index.chunkSlots, r.index.chunkOffsets
	secondChunk, _ := slices.BinarySearch(slots, blocks.first+1)
	endChunk, _ := slices.BinarySearch(slots, blocks.end)
	r.fillBuffer(offsets[secondChunk-1], offsets[endChunk])
	for chunk := secondChunk - 1; chunk < endChunk; chunk++ {
		extended, isIntact := r.decodeChunk(deltas, offsets[chunk], offsets[chunk+1], blocks)
		if !isIntact && !r.file.isCachedOnly {
			// The read of the buffer may have stopped at a bad sector in an earlier chunk.
			r.file.readOrClear(r.getBufferedBytes(offsets[chunk], offsets[chunk+1]), offsets[chunk])
			extended, isIntact = r.decodeChunk(deltas, offsets[chunk], offsets[chunk+1], blocks)
		}
		if isIntact {
			deltas = extended
			continue
		}
		end := blocks.end
		if chunk+1 < endChunk {
			end = slots[chunk+1]
		}
		for index := max(blocks.first, slots[chunk]); index < end; index++ {
			if present.hasSlot(index) {
				deltas = append(deltas, overlayDelta{slot: index, stamp: present.maxStamp})
			}
		}
	}
	return deltas
}

func (r *runReader) fillBuffer(offset, end int64) {
	if offset >= r.bufferOffset && end <= r.bufferOffset+int64(len(r.buffer)) {
		return
	}
	size := int(min(max(end, offset+r.minReadSize), r.index.reference.IndexOffset) - offset)
	r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], size)[:size], offset
	r.file.readOrClear(r.buffer, offset)
}

func (r *runReader) getBufferedBytes(offset, end int64) []byte {
	return r.buffer[offset-r.bufferOffset : end-r.bufferOffset]
}

// decodeChunk appends the deltas within blocks of the buffered chunk at [offset, end).
func (r *runReader) decodeChunk(deltas []overlayDelta, offset, end int64, blocks span) (extended []overlayDelta, isIntact bool) {
	chunk := r.getBufferedBytes(offset, end)
	records := chunk[:len(chunk)-chunkChecksumSize]
	if binary.LittleEndian.Uint64(chunk[len(records):]) != computeChunkChecksum(records, r.file.path, offset) {
		return nil, false
	}
	for len(records) > 0 {
		stamp, stampSize := binary.Uvarint(records)
		if stampSize <= 0 {
			return nil, false
		}
		block, rest, err := delta.ParseBlock(records[stampSize:])
		if err != nil {
			return nil, false
		}
		if index := slot(block.Index); index >= blocks.end {
			break
		} else if index >= blocks.first {
			deltas = append(deltas, overlayDelta{block, index, stamp})
		}
		records = rest
	}
	return deltas, true
}
