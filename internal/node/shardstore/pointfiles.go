package shardstore

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/node/readcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// cacheProbeCount is the number of blocks that must be in the page cache for their shard to count as cached.
const cacheProbeCount = 8

// cacheProbeInterval is the number of reads of a cached shard after which one tests that it still is.
const cacheProbeInterval = 32

// pointFiles are the files of one header of a shard, open for point reads. Every other
// operation opens them by path. shard.pointFiles is nil, or matches shard.header.
type pointFiles struct {
	*openFiles
	own blockFile
	// runs are in the order in which their deltas apply.
	runs []pointRun
	// wasUsed says that a read has acquired the files.
	wasUsed atomic.Bool
}

// openFiles are shared by the pointFiles of consecutive headers that name the same files.
type openFiles struct {
	// referenceCount counts shard.pointFiles and the running reads. The files are closed at 0.
	referenceCount atomic.Int32
	// isUnbuffered is false if the page cache had the shard when the files were opened, as after an import or a scan.
	isUnbuffered      bool
	bufferedReadCount atomic.Uint32
	runFiles          [levelCount]disk.File
	// frozen has an element for each file of the header's image. At most openFrozenFileCount become set.
	frozen      []atomic.Pointer[blockFile]
	frozenCount atomic.Int32
}

// pointRun is a stored run with its open file.
type pointRun struct {
	index *runIndex
	file  disk.File
}

// blockFile is a shard file or a frozen file.
type blockFile struct {
	// data is a second descriptor of the file if the reads are unbuffered.
	data disk.File
	// cacheKey depends on generation. Until a header has the next one, a write changes only bytes that the shard's deltas replace.
	cacheKey   readcache.Key
	generation uint64
	// buffered serves the reads of the file's header.
	buffered *shardFile
}

// describesSameFiles reports whether a pointFiles of h also matches other.
func (h *header) describesSameFiles(other *header) bool {
	return h.FileID == other.FileID && h.FileGeneration == other.FileGeneration && h.FileExtent == other.FileExtent &&
		h.RunFiles == other.RunFiles && h.Image == other.Image
}

// acquirePointFiles returns nil if the files are not open. The caller holds the shard's mutex or writeLock.
func (h *shard) acquirePointFiles() *pointFiles {
	for f := h.pointFiles.Load(); f != nil; f = h.pointFiles.Load() {
		if count := f.referenceCount.Load(); count > 0 && f.referenceCount.CompareAndSwap(count, count+1) {
			return f
		}
	}
	return nil
}

// dropReference reports whether the caller must call closeFiles. f may be nil.
func (f *pointFiles) dropReference() bool { return f != nil && f.referenceCount.Add(-1) == 0 }

// releaseFiles can wait for the disk, because the last close of a removed file frees its space. f may be nil.
func (f *pointFiles) releaseFiles() {
	if f.dropReference() {
		f.closeFiles()
	}
}

func (f *pointFiles) closeFiles() {
	f.own.closeFile()
	for index := range f.frozen {
		f.frozen[index].Load().closeFile()
	}
	for _, file := range f.runFiles {
		if file != nil {
			_ = file.Close() // Nothing was written.
		}
	}
}

// closeFile accepts a nil file.
func (f *blockFile) closeFile() {
	if f == nil {
		return
	}
	if f.data != nil && f.data != f.buffered.File {
		_ = f.data.Close() // Nothing was written.
	}
	f.buffered.closeFile()
}

// preparePointFiles opens the files that the read of slots needs, as far as it can. It waits for the disk.
func (s *Store) preparePointFiles(shard *shard, slots []pointSpan) {
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	if shard.pointFiles.Load() == nil {
		if opened := s.openPointFiles(shard, &shard.header, false); opened != nil && shard.pointFiles.CompareAndSwap(nil, opened) {
			s.descriptors.addShard(shard)
		} else {
			opened.releaseFiles()
		}
	}
	files := shard.acquirePointFiles()
	if files == nil {
		return
	}
	defer files.releaseFiles()
	for _, blocks := range slots {
		if index := shard.header.Image.findFileIndex(blocks.first); index >= 0 {
			s.addFrozenFile(shard, files, shard.header.Image, index)
		}
	}
}

// openNextPointFiles returns the argument of swapPointFilesLocked. It opens the files of next
// if reads use the current ones, so that none of them waits for that. The caller holds writeLock.
func (s *Store) openNextPointFiles(shard *shard, next *header) *pointFiles {
	current := shard.pointFiles.Load()
	if current == nil || shard.header.describesSameFiles(next) {
		return nil
	}
	if reused := shard.reusePointFiles(next); reused != nil || !current.wasUsed.Load() {
		return reused
	}
	opened := s.openPointFiles(shard, next, current.isUnbuffered)
	for currentIndex, reference := range shard.header.Image.listFiles() {
		index := slices.IndexFunc(next.Image.listFiles(), func(other *frozenFile) bool { return other.name == reference.name })
		if opened != nil && index >= 0 && current.frozen[currentIndex].Load() != nil {
			s.addFrozenFile(shard, opened, next.Image, index)
		}
	}
	return opened
}

// reusePointFiles returns nil unless next has only the files that are open.
func (h *shard) reusePointFiles(next *header) *pointFiles {
	if next.FileExtent == 0 || next.FileID != h.header.FileID || next.Image != h.header.Image {
		return nil
	}
	current := h.acquirePointFiles()
	if current == nil {
		return nil
	}
	f := &pointFiles{openFiles: current.openFiles, own: current.own}
	f.own.setGeneration(next.FileGeneration)
	isValid := next.FileGeneration == h.header.FileGeneration || f.own.isCurrent()
	for level, reference := range next.RunFiles {
		index := h.findRunFileIndex(level, reference)
		previous := &h.header.RunFiles[level]
		isValid = isValid && reference.ID == previous.ID && reference.SharedName == previous.SharedName &&
			(reference.ID == 0 || index != nil && f.runFiles[level].IsLinked())
		f.addRuns(level, index)
	}
	if !isValid {
		f.releaseFiles()
		return nil
	}
	return f
}

// swapPointFilesLocked precedes the assignment of next to h.header. The caller releases the result.
func (h *shard) swapPointFilesLocked(next *header, opened *pointFiles) *pointFiles {
	if current := h.pointFiles.Load(); current != nil && !h.header.describesSameFiles(next) && h.pointFiles.CompareAndSwap(current, opened) {
		return current
	}
	return opened
}

// openPointFiles returns nil if the shard has no files, or after a failure, which a read by path then reports.
func (s *Store) openPointFiles(shard *shard, state *header, isUnbuffered bool) *pointFiles {
	if state.FileExtent == 0 {
		return nil
	}
	file, err := s.openFile(shard, state, disk.OpenRandom)
	if err != nil {
		return nil
	}
	f := &pointFiles{openFiles: &openFiles{
		isUnbuffered: isUnbuffered || !file.isInPageCache(state.FileExtent),
		frozen:       make([]atomic.Pointer[blockFile], len(state.Image.listFiles())),
	}}
	f.referenceCount.Store(1)
	file.frozen.closeFiles()
	f.own, err = s.openBlockFile(&shardFile{File: file.File, path: file.path}, state.FileGeneration, f.isUnbuffered)
	for level, source := range file.runFiles {
		if source.file != nil {
			err = errors.Join(err, s.addRunFile(f, level, source))
		}
	}
	if err != nil {
		f.closeFiles()
		return nil
	}
	return f
}

// isInPageCache tests a sample of the blocks below extent.
func (f *shardFile) isInPageCache(extent slot) bool {
	probe := make([]byte, 1)
	for probeIndex := range uint64(cacheProbeCount) {
		index, source := slot((2*probeIndex+1)*uint64(extent)/(2*cacheProbeCount)), f
		if reference := f.findFrozenFile(index); reference != nil {
			if source, _ = f.frozen.getFile(reference); source == nil {
				return false
			}
		}
		if _, err := source.ReadCachedAt(probe, getBlockOffset(index)); err != nil {
			return false
		}
	}
	return true
}

// openBlockFile returns the owner of buffered, also with an error.
func (s *Store) openBlockFile(buffered *shardFile, generation uint64, isUnbuffered bool) (f blockFile, err error) {
	f = blockFile{data: buffered.File, buffered: buffered}
	f.setGeneration(generation)
	if isUnbuffered {
		f.data, err = s.fileSystem.OpenFile(buffered.path, disk.OpenUnbuffered|disk.OpenRandom)
	}
	return f, err
}

// addRunFile makes f the owner of source.
func (s *Store) addRunFile(f *pointFiles, level int, source runFile) (err error) {
	data := source.file.File
	if f.isUnbuffered {
		source.file.closeFile()
		if data, err = s.fileSystem.OpenFile(source.file.path, disk.OpenUnbuffered|disk.OpenRandom); err != nil {
			return err
		}
	}
	f.runFiles[level] = data
	f.addRuns(level, source.index)
	return nil
}

// addRuns accepts a nil index.
func (f *pointFiles) addRuns(level int, index *runFileIndex) {
	for _, stored := range index.listRuns() {
		f.runs = append(f.runs, pointRun{stored, f.runFiles[level]})
	}
}

func (f *blockFile) setGeneration(generation uint64) {
	f.generation, f.cacheKey = generation, readcache.Key(xxh3.HashStringSeed(f.buffered.path, generation))
}

// addFrozenFile tries to set f.frozen[index]. The caller has a reference to f.
func (s *Store) addFrozenFile(shard *shard, f *pointFiles, source *image, index int) {
	if f.frozen[index].Load() != nil {
		return
	}
	if reference := source.files[index]; f.frozenCount.Add(1) <= openFrozenFileCount {
		if buffered, err := s.openFrozenFile(shard, reference, disk.OpenRandom); err == nil {
			opened, err := s.openBlockFile(buffered, reference.generation, f.isUnbuffered)
			if err == nil && f.frozen[index].CompareAndSwap(nil, &opened) {
				return
			}
			opened.closeFile()
		}
	}
	f.frozenCount.Add(-1)
}

// isCurrent reports whether the file is still the one that was opened. A stale file has blocks
// that match its table, so a table page is trusted only if this check follows its read.
// The link count reveals a deletion or a rename over the file, and the header a copy into it.
func (f *blockFile) isCurrent() bool {
	data := make([]byte, fileHeaderSize)
	_, err := f.buffered.ReadCachedAt(data, 0)
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = f.buffered.ReadAt(data, 0) // The open has put this page into the file system's cache.
	}
	return err == nil && f.buffered.checkHeader(data, f.generation) == nil && f.buffered.IsLinked()
}
