package shardstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// indexLocation describes the bytes of a run file from the end of a run's pages to the end of its index.
type indexLocation struct {
	IndexOffset, IndexEnd int64
	IndexChecksum         uint64
}

// runIndex is the part of a stored run that stays in memory. It is immutable.
type runIndex struct {
	// indexLocation is not encoded.
	indexLocation
	// stamp is runReference.Stamp, and is not encoded.
	stamp uint64
	// singleRunPath is the path of a file with singleRunFormatVersion, and else empty. It is not encoded.
	singleRunPath string
	// id is random, and so tells the run's pages from all that have been at their offsets.
	id uint64
	// offset is that of the first page in the file.
	offset int64
	// earlierRuns were the file's other live runs when this one was written, oldest first.
	earlierRuns []indexLocation
	// pageSlots has the slot of the record that holds the first byte of each page.
	pageSlots []slot
	// windows are those with a delta, in ascending order.
	windows []runWindow
}

type runWindow struct {
	first    slot
	maxStamp uint64
	bitmap   [windowSize / 64]uint64
}

// CodeFields implements codec.Value.
func (x *runIndex) CodeFields(c *codec.Codec) {
	formatVersion := uint8(runFormatVersion)
	switch codec.CodeInteger(c, &formatVersion); formatVersion {
	case singleRunFormatVersion:
	case runFormatVersion:
		codec.CodeFixed64(c, &x.id)
		codec.CodeInteger(c, &x.offset)
		codec.CodeSlice(c, &x.earlierRuns, func(c *codec.Codec, location *indexLocation) {
			codec.CodeInteger(c, &location.IndexOffset)
			codec.CodeInteger(c, &location.IndexEnd)
			codec.CodeFixed64(c, &location.IndexChecksum)
		})
	default:
		c.Reject("run file has format version %d, expected %d or %d", formatVersion, singleRunFormatVersion, runFormatVersion)
	}
	codec.CodeSlice(c, &x.pageSlots, codec.CodeInteger[slot])
	codec.CodeSlice(c, &x.windows, func(c *codec.Codec, w *runWindow) {
		codec.CodeInteger(c, &w.first)
		codec.CodeInteger(c, &w.maxStamp)
		for index := range w.bitmap {
			codec.CodeInteger(c, &w.bitmap[index])
		}
	})
}

// readRunIndex makes one aligned read.
func readRunIndex(file *shardFile, reference runReference, location indexLocation) (*runIndex, error) {
	if location.IndexOffset < 0 || location.IndexOffset > location.IndexEnd || location.IndexEnd > reference.Size {
		return nil, fmt.Errorf("%w: %s has %d bytes, and an index at %+v", errInvalidFile, file.path, reference.Size, location)
	}
	start := location.IndexOffset - location.IndexOffset%runPageSize
	data := disk.AllocateAligned(int(alignToPage(location.IndexEnd) - start))
	if err := file.readPadded(data, start); err != nil {
		return nil, err
	}
	data = data[location.IndexOffset-start : location.IndexEnd-start]
	if checksum := xxh3.Hash(data); checksum != location.IndexChecksum {
		return nil, fmt.Errorf("%w: an index of %s has checksum %x, expected %x", errInvalidFile, file.path, checksum, location.IndexChecksum)
	}
	index := &runIndex{indexLocation: location, stamp: reference.Stamp}
	if err := codec.DecodeValue(bytes.TrimLeft(data, "\x00"), index); err != nil {
		return nil, fmt.Errorf("decode an index of %s: %w", file.path, err)
	}
	if !index.hasValidPages() {
		return nil, fmt.Errorf("%w: %s has %d pages from offset %d to %d", errInvalidFile, file.path, len(index.pageSlots), index.offset, index.IndexOffset)
	}
	if index.id == 0 {
		index.singleRunPath, index.id = file.path, xxh3.HashStringSeed(file.path, location.IndexChecksum)
	}
	for position := range index.windows {
		index.windows[position].maxStamp = cmp.Or(reference.Stamp, index.windows[position].maxStamp)
	}
	return index, nil
}

// hasValidPages reports whether the pages are aligned, and the last one has a payload.
func (x *runIndex) hasValidPages() bool {
	lastPageSize := x.getSize() - int64(len(x.pageSlots)-1)*runPageSize
	return x.offset >= 0 && x.offset%runPageSize == 0 && len(x.pageSlots) > 0 && lastPageSize > pageHeaderSize && lastPageSize <= runPageSize
}

// getSize returns the size of the pages.
func (x *runIndex) getSize() int64 { return x.IndexOffset - x.offset }

func getStoredRunsSize(runs []*runIndex) (size int64) {
	for _, stored := range runs {
		size += stored.getSize()
	}
	return size
}

// findPages returns the aligned range of the file that has the deltas of blocks, which must be within one window.
// It is empty if there are none. It can exceed the end of a file with singleRunFormatVersion.
func (x *runIndex) findPages(blocks span) (offset, end int64) {
	if blocks = x.getWindow(blocks.first).narrowSpan(blocks); blocks.getSize() == 0 {
		return 0, 0
	}
	endPage, _ := slices.BinarySearch(x.pageSlots, blocks.first)
	// The record of blocks.first can start in the page before the first one that the index has for it.
	firstPage := max(endPage-1, 0)
	for endPage < len(x.pageSlots) && x.pageSlots[endPage] < blocks.end {
		endPage++
	}
	return x.offset + int64(firstPage)*runPageSize, x.offset + int64(endPage)*runPageSize
}

// getPage returns the page at the start of data, which has the file's bytes from offset on.
func (x *runIndex) getPage(data []byte, offset int64) []byte {
	return data[:min(runPageSize, x.IndexOffset-offset)]
}

// computePageChecksum also detects a page from another run or offset.
func (x *runIndex) computePageChecksum(page []byte, offset int64) uint64 {
	if x.singleRunPath != "" {
		return xxh3.Hash(page[pageChecksumSize:]) ^ xxh3.HashStringSeed(x.singleRunPath, uint64(offset))
	}
	return xxh3.Hash(page[pageChecksumSize:]) ^ x.id ^ uint64(offset)
}

func (x *runIndex) isPageIntact(page []byte, offset int64) bool {
	return binary.LittleEndian.Uint64(page) == x.computePageChecksum(page, offset)
}

// absentWindow is empty, and follows all others.
var absentWindow = runWindow{first: math.MaxUint32}

// findNextWindow returns the first window that starts at or after first, or absentWindow.
func (x *runIndex) findNextWindow(first slot) *runWindow {
	// Most large runs have a delta in every window.
	if position := int(first / windowSize); position < len(x.windows) && x.windows[position].first == first {
		return &x.windows[position]
	}
	if position := sort.Search(len(x.windows), func(position int) bool { return x.windows[position].first >= first }); position < len(x.windows) {
		return &x.windows[position]
	}
	return &absentWindow
}

// getWindow returns the window of a slot, or absentWindow if the run has no delta in it.
func (x *runIndex) getWindow(index slot) *runWindow {
	if found := x.findNextWindow(index - index%windowSize); found.first <= index {
		return found
	}
	return &absentWindow
}

// addWindow adds the slots and the stamp of other.
func (w *runWindow) addWindow(other *runWindow) {
	w.maxStamp = max(w.maxStamp, other.maxStamp)
	for index, word := range other.bitmap {
		w.bitmap[index] |= word
	}
}

func (w *runWindow) addSlot(index slot) { w.bitmap[index%windowSize/64] |= 1 << (index % 64) }

func (w *runWindow) hasSlot(index slot) bool { return w.bitmap[index%windowSize/64]>>(index%64)&1 != 0 }

// narrowSpan removes the slots without a delta from both ends of blocks.
func (w *runWindow) narrowSpan(blocks span) span {
	for blocks.first < blocks.end && !w.hasSlot(blocks.first) {
		blocks.first++
	}
	for blocks.first < blocks.end && !w.hasSlot(blocks.end-1) {
		blocks.end--
	}
	return blocks
}
