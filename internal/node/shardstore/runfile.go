package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A run file holds one or more stored runs, each at a multiple of runPageSize. A stored run is immutable, and has at most
// one delta per slot, in ascending order:
//
//	run:    page... | zeros | runIndex, which ends at a multiple of runPageSize
//	page:   checksum (8 bytes) | size of the rest of the previous page's last record (2 bytes) | payload
//	record: stamp (uvarint) | block delta, with the slot as its index
//
// The payloads together are the records. Every page but the last has runPageSize bytes, so a point read mostly transfers one
// page of the disk. Integers are little-endian. A page's checksum is runIndex.computePageChecksum.
//
// The manifest has the location and the checksum of the newest run's index, and that index has those of the other live runs.
// A later run may overwrite all other bytes. A file of version 2 is a single run, without the zeros.
const (
	singleRunFormatVersion = 2
	runFormatVersion       = 3
	runPageSize            = disk.Alignment
	pageChecksumSize       = 8
	pageHeaderSize         = pageChecksumSize + 2
)

func alignToPage(offset int64) int64 { return (offset + runPageSize - 1) / runPageSize * runPageSize }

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
	ID uint64
	// Size is the least size of the file. An interrupted fold can leave more.
	Size int64
	// indexLocation is that of the newest run.
	indexLocation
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

// isSameUse reports whether both references count as one use of one file, whichever of its runs are live.
func (r *runReference) isSameUse(other runReference) bool {
	return r.ID == other.ID && r.SharedName == other.SharedName && r.Stamp == other.Stamp
}

// codeReferences codes the manifest of an entry with formatVersion.
func (m *manifest) codeReferences(c *codec.Codec, formatVersion uint8) {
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
		if formatVersion >= runsEntryFormatVersion {
			codec.CodeInteger(c, &reference.IndexEnd)
		} else if c.IsDecoding() {
			reference.IndexEnd = reference.Size
		}
	}
}

func (m *manifest) isEmpty() bool { return *m == manifest{} }

func (m *manifest) getEnd() slot { return max(m[olderLevel].End, m[newerLevel].End) }

// listFileNames returns the names of the files that m has and excluded lacks.
func (m *manifest) listFileNames(key Key, excluded manifest) (names []string) {
	for _, reference := range m {
		if reference.ID != 0 && !slices.ContainsFunc(excluded[:], reference.isSameUse) {
			names = append(names, reference.getFileName(key))
		}
	}
	return names
}

func getRunFileName(key Key, id uint64) string { return fmt.Sprintf("%s.%x.run", getFileName(key), id) }

// runFileIndex is the part of a run file that stays in memory. It is immutable.
type runFileIndex struct {
	reference runReference
	// runs are the live ones, oldest first.
	runs []*runIndex
}

// listRuns accepts a nil index.
func (x *runFileIndex) listRuns() []*runIndex {
	if x == nil {
		return nil
	}
	return x.runs
}

// findGap returns the lowest offset from which size bytes overlap no live run, and the end of that gap.
func (x *runFileIndex) findGap(size int64) (offset, end int64) {
	for _, live := range slices.SortedFunc(slices.Values(x.listRuns()), func(a, b *runIndex) int { return cmp.Compare(a.offset, b.offset) }) {
		if offset+size <= live.offset {
			return offset, live.offset
		}
		offset = live.IndexEnd
	}
	return offset, math.MaxInt64
}

// runFile is an open run file, or the zero value.
type runFile struct {
	file  *shardFile
	index *runFileIndex
}

// openCompleteRunFile fails if the file is shorter than reference.
func (s *Store) openCompleteRunFile(key Key, reference runReference, flags disk.OpenFlags) (*shardFile, error) {
	file, err := s.openExistingFile(s.getPath(reference.getFileName(key)), flags)
	if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err == nil && size < reference.Size {
		err = fmt.Errorf("%w: %s has %d bytes, expected at least %d", errInvalidFile, file.path, size, reference.Size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkRunFileSizes needs the shard's mutex.
func (s *Store) checkRunFileSizes(shard *shard) error {
	for _, reference := range shard.header.RunFiles {
		if reference.ID != 0 {
			file, err := s.openCompleteRunFile(shard.key, reference, disk.OpenRandom)
			if file.closeFile(); err != nil {
				return err
			}
		}
	}
	return nil
}

// openRunFile reads the file's index unless the shard has it in memory.
func (s *Store) openRunFile(shard *shard, level int, reference runReference, flags disk.OpenFlags) (runFile, error) {
	file, err := s.openCompleteRunFile(shard.key, reference, flags)
	if err != nil {
		return runFile{}, err
	}
	index := shard.findRunFileIndex(level, reference)
	if index == nil {
		index, err = readRunFileIndex(file, reference)
		shard.runIndexes[level].Store(index)
	}
	if err != nil {
		return runFile{}, errors.Join(err, file.Close())
	}
	return runFile{file, index}, nil
}

// findRunFileIndex returns nil unless the index of reference is in memory.
func (h *shard) findRunFileIndex(level int, reference runReference) *runFileIndex {
	for _, index := range []*runFileIndex{h.runIndexes[level].Load(), h.unpublishedRunIndex.Load()} {
		if index != nil && index.reference == reference {
			return index
		}
	}
	return nil
}

// publishRunIndexes keeps only the indexes of next in memory, once it replaces the header's manifest. The caller holds mutex.
func (h *shard) publishRunIndexes(next manifest) (deadRuns []*runIndex) {
	if next == h.header.RunFiles {
		return nil
	}
	for level, reference := range next {
		index := h.findRunFileIndex(level, reference)
		for _, previous := range h.runIndexes[level].Swap(index).listRuns() {
			if !slices.Contains(index.listRuns(), previous) {
				deadRuns = append(deadRuns, previous)
			}
		}
	}
	h.unpublishedRunIndex.Store(nil)
	return deadRuns
}

func (s *Store) dropCachedPages(runs []*runIndex) {
	for _, dead := range runs {
		s.readCache.Load().DropPages(dead.getCacheKey(dead.offset), len(dead.pageSlots))
	}
}

func readRunFileIndex(file *shardFile, reference runReference) (*runFileIndex, error) {
	newest, err := readRunIndex(file, reference, reference.indexLocation)
	if err != nil {
		return nil, err
	}
	runs := make([]*runIndex, len(newest.earlierRuns))
	for position, location := range newest.earlierRuns {
		if runs[position], err = readRunIndex(file, reference, location); err != nil {
			return nil, err
		}
	}
	return &runFileIndex{reference, append(runs, newest)}, nil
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
