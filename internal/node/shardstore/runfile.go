package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A run file is immutable, and has at most one delta per slot, in ascending order:
//
//	file:   page... | runIndex
//	page:   checksum (8 bytes) | size of the rest of the previous page's last record (2 bytes) | payload
//	record: stamp (uvarint) | block delta, with the slot as its index
//
// The payloads together are the records. Every page but the last has runPageSize bytes, so a point read mostly transfers one
// page of the disk. Integers are little-endian. A page's checksum is computePageChecksum. The manifest holds that of the index.
const (
	runFormatVersion = 2
	runPageSize      = disk.Alignment
	pageChecksumSize = 8
	pageHeaderSize   = pageChecksumSize + 2
)

// The levels of a manifest, in the order in which their deltas apply.
const (
	olderLevel = iota
	newerLevel
	levelCount
)

// manifest names the run files whose deltas apply to a shard file.
type manifest [levelCount]runReference

// runReference identifies the content of a run file. The zero value means no file.
type runReference struct {
	// ID is at least the end of the log at the file's creation, so no two manifests disagree about a name.
	ID            uint64
	Size          int64
	IndexOffset   int64
	IndexChecksum uint64
	// End is the end of the slots in the file. It is at most the header's FileExtent.
	End slot
	// SharedName is set for a file that a fork has taken from another shard. Stamp then replaces its stamps.
	SharedName string
	Stamp      uint64
}

func (r *runReference) getFileName(key Key) string {
	if r.SharedName != "" {
		return r.SharedName
	}
	return getRunFileName(key, r.ID)
}

// CodeFields implements codec.Value.
func (m *manifest) CodeFields(c *codec.Codec) {
	for level := range m {
		reference := &m[level]
		codec.CodeInteger(c, &reference.ID)
		codec.CodeInteger(c, &reference.Size)
		codec.CodeInteger(c, &reference.IndexOffset)
		codec.CodeFixed64(c, &reference.IndexChecksum)
		codec.CodeInteger(c, &reference.End)
		if codec.CodeString(c, &reference.SharedName); reference.SharedName != "" {
			codec.CodeInteger(c, &reference.Stamp)
		}
	}
}

func (m *manifest) isEmpty() bool { return *m == manifest{} }

func (m *manifest) getEnd() slot { return max(m[olderLevel].End, m[newerLevel].End) }

// listFileNames returns the names of the files that m has and excluded lacks.
func (m *manifest) listFileNames(key Key, excluded manifest) (names []string) {
	for _, reference := range m {
		if reference.ID != 0 && !slices.Contains(excluded[:], reference) {
			names = append(names, reference.getFileName(key))
		}
	}
	return names
}

func getRunFileName(key Key, id uint64) string { return fmt.Sprintf("%s.%x.run", getFileName(key), id) }

// computePageChecksum also detects a page from another file or offset.
func computePageChecksum(page []byte, path string, offset int64) uint64 {
	return xxh3.Hash(page[pageChecksumSize:]) ^ xxh3.HashStringSeed(path, uint64(offset))
}

// runIndex is the part of a run file that stays in memory.
type runIndex struct {
	// reference is not encoded.
	reference runReference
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
	if codec.CodeInteger(c, &formatVersion); formatVersion != runFormatVersion {
		c.Reject("run file has format version %d, expected %d", formatVersion, runFormatVersion)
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

// findNextWindow returns the first window that starts at or after first, or else an empty one at the maximum slot. x may be nil.
func (x *runIndex) findNextWindow(first slot) runWindow {
	if x != nil {
		windowIndex, _ := slices.BinarySearchFunc(x.windows, first, func(w runWindow, target slot) int { return cmp.Compare(w.first, target) })
		if windowIndex < len(x.windows) {
			return x.windows[windowIndex]
		}
	}
	return runWindow{first: math.MaxUint32}
}

// getWindow returns the window of a slot, which is empty if the file has no delta in it. x may be nil.
func (x *runIndex) getWindow(index slot) runWindow {
	if found := x.findNextWindow(index - index%windowSize); found.first <= index {
		return found
	}
	return runWindow{}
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

// runFile is an open run file, or the zero value.
type runFile struct {
	file  *shardFile
	index *runIndex
}

// openRunFile reads the file's index unless the shard has it in memory.
func (s *Store) openRunFile(shard *shard, level int, reference runReference, flags disk.OpenFlags) (runFile, error) {
	file, err := s.openExistingFile(s.getPath(reference.getFileName(shard.key)), flags)
	if err != nil {
		return runFile{}, err
	}
	size, err := file.GetSize()
	if err == nil && size != reference.Size {
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", errInvalidFile, file.path, size, reference.Size)
	}
	index := shard.runIndexes[level].Load()
	if err == nil && (index == nil || index.reference != reference) {
		index, err = readRunIndex(file, reference)
		shard.runIndexes[level].Store(index)
	}
	if err != nil {
		return runFile{}, errors.Join(err, file.Close())
	}
	return runFile{file, index}, nil
}

func readRunIndex(file *shardFile, reference runReference) (*runIndex, error) {
	data := make([]byte, reference.Size-reference.IndexOffset)
	if err := file.readPadded(data, reference.IndexOffset); err != nil {
		return nil, err
	}
	if checksum := xxh3.Hash(data); checksum != reference.IndexChecksum {
		return nil, fmt.Errorf("%w: the index of %s has checksum %x, expected %x", errInvalidFile, file.path, checksum, reference.IndexChecksum)
	}
	index := &runIndex{reference: reference}
	if err := codec.DecodeValue(data, index); err != nil {
		return nil, fmt.Errorf("decode the index of %s: %w", file.path, err)
	}
	for position := range index.windows {
		index.windows[position].maxStamp = cmp.Or(reference.Stamp, index.windows[position].maxStamp)
	}
	return index, nil
}

// evictRunIndexes makes the next read load and verify the indexes of the shard's run files.
func (h *shard) evictRunIndexes() {
	for level := range h.runIndexes {
		h.runIndexes[level].Store(nil)
	}
}

// removeRunFiles removes the files of obsolete that neither current nor another shard has. The next Open removes any that remain.
func (s *Store) removeRunFiles(key Key, obsolete, current manifest) {
	for _, name := range obsolete.listFileNames(key, current) {
		if !s.references.releaseRunFile(name) {
			continue
		}
		if err := s.removeFile(name); err != nil {
			s.options.Logger.Warn("cannot remove an obsolete run file", "name", name, "error", err)
		}
	}
}
