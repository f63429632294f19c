package delta

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// copyMarker starts the ranges of a delta with copies. It would be a range without bytes, which is invalid.
	copyMarker = "\x00\x01"
	// minCopySize is well above the size of a copy and the header of the range after it.
	minCopySize = 16
	// maxCopyDistance covers the shift of SQLite's cell pointers by up to 32 inserts or deletes.
	maxCopyDistance = 64
)

// HasCopies reports whether the delta is right only for the exact content that it was encoded against.
func (b Block) HasCopies() bool {
	return len(b.Ranges) >= len(copyMarker) && string(b.Ranges[:len(copyMarker)]) == copyMarker
}

// AppendDifferenceWithCopies is AppendDifference that encodes bytes which have moved a short distance as copies.
func AppendDifferenceWithCopies(dst []byte, index, checksum uint64, previous, content []byte) []byte {
	encoder := startBlock(dst, index, checksum)
	encoder.copySource = previous[:blockSize]
	return encoder.appendDifference(previous, content)
}

// AppendFinalRanges appends the ranges of b with final values instead of copies. content is the result of b.
func (b Block) AppendFinalRanges(dst, content []byte) []byte {
	encoder := blockEncoder{buffer: dst}
	start, end := 0, 0
	for decoder := b.newDecoder(); decoder.decodeRange(); end = decoder.end {
		if decoder.start > end {
			encoder.appendRange(content, start, end)
			start = decoder.start
		}
	}
	encoder.appendRange(content, start, end)
	return encoder.buffer
}

// appendCopies encodes content[start:end] up to the end of its last copy, and returns that offset.
// The distance between two probes doubles, so that new bytes cost few searches.
func (e *blockEncoder) appendCopies(content []byte, start, end int) int {
	for probe, stride := start+wordSize, minCopySize; e.copySource != nil && probe+wordSize <= end; probe, stride = probe+stride, 2*stride {
		searchStart := max(probe-maxCopyDistance, 0)
		found := bytes.Index(e.copySource[searchStart:min(probe+wordSize+maxCopyDistance, blockSize)], content[probe:probe+wordSize])
		if found < 0 || loadWord(content, probe) == 0 {
			continue
		}
		distance := searchStart + found - probe
		copyStart, copyEnd := e.extendMatch(content, probe, distance, max(start, -distance), min(end, blockSize-distance))
		if copyEnd-copyStart < minCopySize {
			continue
		}
		if !(Block{Ranges: e.buffer[e.rangesOffset:]}).HasCopies() {
			e.buffer = slices.Insert(e.buffer, e.rangesOffset, []byte(copyMarker)...)
		}
		e.appendRange(content, start, copyStart)
		e.appendCopy(copyStart, copyEnd, copyStart+distance)
		start, probe, stride = copyEnd, copyEnd, wordSize
	}
	return start
}

// extendMatch returns the offsets around probe, within [minStart, maxEnd), at which content equals copySource at distance.
func (e *blockEncoder) extendMatch(content []byte, probe, distance, minStart, maxEnd int) (start, end int) {
	for start = probe; start > minStart && content[start-1] == e.copySource[start-1+distance]; {
		start--
	}
	for end = probe; end+wordSize <= maxEnd && loadWord(content, end) == loadWord(e.copySource, end+distance); {
		end += wordSize
	}
	for end < maxEnd && content[end] == e.copySource[end+distance] {
		end++
	}
	return start, end
}

func (e *blockEncoder) appendCopy(start, end, source int) {
	e.appendHeader(start, start, 0)
	e.buffer = binary.AppendUvarint(binary.AppendUvarint(e.buffer, uint64(end-start)), uint64(source))
	e.previousEnd = end
}

// decodeCopy completes decodeRange for a copy to start, whose length and source begin data.
func (d *rangeDecoder) decodeCopy(start int, data []byte) bool {
	length, lengthSize := binary.Uvarint(data)
	if lengthSize <= 0 || length == 0 || length > blockSize || start+int(length) > blockSize {
		return false
	}
	source, sourceSize := binary.Uvarint(data[lengthSize:])
	if sourceSize <= 0 || source > blockSize-length {
		return false
	}
	d.start, d.end, d.source, d.data, d.remaining = start, start+int(length), int(source), nil, data[lengthSize+sourceSize:]
	return true
}

// applyWithCopies reads all sources first, because any range may overwrite one.
func (b Block) applyWithCopies(content []byte) {
	sources := make([]byte, 0, blockSize/4)
	for decoder := b.newDecoder(); decoder.decodeRange(); {
		if decoder.isCopy() {
			sources = append(sources, content[decoder.source:][:decoder.end-decoder.start]...)
		}
	}
	for decoder := b.newDecoder(); decoder.decodeRange(); {
		if decoder.isCopy() {
			sources = sources[copy(content[decoder.start:decoder.end], sources):]
		} else {
			decoder.applyRange(content)
		}
	}
}
