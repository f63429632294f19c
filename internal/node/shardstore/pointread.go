package shardstore

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/readcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// MaxPointReadBlockCount is the largest range of a point read, and so bounds its CPU time.
const MaxPointReadBlockCount = 16

// pointRead is a small read that holds no lock while it waits for the disk.
//
// planLoads finds every page that the blocks need from the indexes in memory, so all disk reads start together.
// assembleBlocks then combines those pages with the shard's state at that later time, if the shard still has the
// same pointFiles. A fold may have written the files meanwhile, but only bytes that the shard's deltas still replace.
//
// A point read reports no error and no damage. It fails, and the caller repeats it with Store.ReadBlocks.
type pointRead struct {
	store    *Store
	request  *wire.ReadBlocks
	receiver PointReceiver
	shard    *shard
	// files is nil if the shard has none.
	files *pointFiles
	cache *readcache.Cache
	spans []pointSpan
	loads []pageLoad
	// runningCount is the number of loads in a disk.ReadQueue.
	runningCount int
	deltas       []overlayDelta
	decoder      pageDecoder
	result       wire.BlockRange
	// memory holds result.Data, and then the other pages.
	memory []byte
}

// pointSpan is a part of a request that lies within one window.
type pointSpan struct {
	span
	// endLoad is the end of its elements in pointRead.loads.
	endLoad int
	file    *blockFile
	// frozen is nil if file is the shard's own.
	frozen *frozenFile
}

// pageRange is count consecutive pages of a file.
type pageRange struct {
	file     disk.File
	offset   int64
	count    int
	cacheKey readcache.Key
}

type pageKind uint8

const (
	blockPages pageKind = iota
	tablePage
	runPages
)

// pageLoad brings a pageRange into read.Buffer, from the cache or else from the disk.
type pageLoad struct {
	pageRange
	kind     pageKind
	isCached bool
	run      *runIndex
	read     disk.Read
}

func (f *blockFile) getPages(offset int64, count int) pageRange {
	page := offset / blockSize
	return pageRange{file: f.data, offset: page * blockSize, count: count, cacheKey: f.cacheKey + readcache.Key(page)}
}

// resolveRequest sets the shard and the spans. It returns false if request is too large for a point read, or invalid.
func (r *pointRead) resolveRequest(request *wire.ReadBlocks) bool {
	firstBlocks, count, layout := request.Blocks, uint64(1), r.store.options.Layout
	if len(firstBlocks) == 0 {
		firstBlocks, count = []uint64{request.FirstBlock}, uint64(request.BlockCount)
	}
	if count == 0 || count > MaxPointReadBlockCount || len(firstBlocks) > wire.MaxListedBlockCount {
		return false
	}
	if r.request, r.shard = request, r.store.findShard(Key{request.Name, layout.GetShard(firstBlocks[0])}); r.shard == nil {
		return false
	}
	for _, first := range firstBlocks {
		if first > maxBlockCount-count || layout.GetShard(first) != r.shard.key.Shard || layout.GetStripe(first) != layout.GetStripe(first+count-1) {
			return false
		}
		firstSlot := r.shard.countSlots(first)
		for next, end := firstSlot, firstSlot+slot(count); next < end; next = r.spans[len(r.spans)-1].end {
			r.spans = append(r.spans, pointSpan{span: getWindowSpan(next, end)})
		}
	}
	blockCount := len(firstBlocks) * int(count)
	r.result.Checksums = slices.Grow(r.result.Checksums[:0], blockCount)[:blockCount]
	return true
}

// canAnswer reports whether the shard's versions suit the request. The caller holds the shard's mutex.
func (r *pointRead) canAnswer() bool {
	state := &r.shard.header
	return !state.IsDropped && state.AppliedLSN >= r.request.MinVersion && state.MaxWrittenLSN <= r.request.MaxVersion
}

// planLoads returns false if a needed file is not open. The caller holds the shard's mutex.
func (r *pointRead) planLoads() bool {
	state := &r.shard.header
	if r.files = r.shard.acquirePointFiles(); r.files == nil {
		return state.FileExtent == 0
	}
	r.files.wasUsed.Store(true)
	for index := range r.spans {
		blocks := &r.spans[index]
		blocks.file = &r.files.own
		if fileIndex := state.Image.findFileIndex(blocks.first); fileIndex >= 0 {
			if blocks.file, blocks.frozen = r.files.frozen[fileIndex].Load(), state.Image.files[fileIndex]; blocks.file == nil {
				return false
			}
		}
		if blocks.first < state.FileExtent {
			r.planSpan(span{blocks.first, min(blocks.end, state.FileExtent)}, blocks.file)
		}
		blocks.endLoad = len(r.loads)
	}
	return true
}

func (r *pointRead) planSpan(blocks span, file *blockFile) {
	r.loads = append(r.loads, pageLoad{pageRange: file.getPages(getBlockOffset(blocks.first), blocks.getSize())})
	needsTable := true
	for index := range r.files.runs {
		run := &r.files.runs[index]
		if offset, end := run.index.findPages(blocks); offset < end {
			pages := pageRange{file: run.file, offset: offset, count: int((end - offset) / runPageSize), cacheKey: run.index.getCacheKey(offset)}
			// A delta has the checksum of its block.
			r.loads, needsTable = append(r.loads, pageLoad{pageRange: pages, kind: runPages, run: run.index}), blocks.getSize() > 1
		}
	}
	if needsTable {
		r.loads = append(r.loads, pageLoad{pageRange: file.getPages(getTableOffset(blocks.first), 1), kind: tablePage})
	}
}

// isCacheable excludes the blocks that the page cache has, and those of a range, which is part of a scan or of a large value.
func (r *pointRead) isCacheable(load *pageLoad) bool {
	return load.kind != blockPages || load.count == 1 && r.files.isUnbuffered
}

// startLoads gives each load its memory, and adds those that miss the cache to queue.
func (r *pointRead) startLoads(queue disk.ReadQueue) {
	dataSize := len(r.result.Checksums) * blockSize
	size := dataSize
	r.cache = r.store.readCache.Load()
	for index := range r.loads {
		load := &r.loads[index]
		if r.cache.PrepareLookup(load.cacheKey); load.kind != blockPages {
			size += load.count * blockSize
		}
	}
	if cap(r.memory) < size {
		r.memory = disk.AllocateAligned(size)
	}
	r.memory, r.result.Data = r.memory[:size], r.memory[:dataSize]
	content, spare, loadIndex := r.result.Data, r.memory[dataSize:], 0
	for _, blocks := range r.spans {
		storedSize := 0
		for ; loadIndex < blocks.endLoad; loadIndex++ {
			load := &r.loads[loadIndex]
			load.read = disk.Read{File: load.file, Offset: load.offset, Owner: r}
			if size := load.count * blockSize; load.kind == blockPages {
				load.read.Buffer, storedSize = content[:size], size
			} else {
				load.read.Buffer, spare = spare[:size:size], spare[size:]
			}
			if load.isCached = r.isCacheable(load) && r.cache.LoadPages(load.cacheKey, load.read.Buffer); !load.isCached {
				queue.AddRead(&load.read)
				r.runningCount++
			}
		}
		clear(content[storedSize : blocks.getSize()*blockSize])
		content = content[blocks.getSize()*blockSize:]
	}
}

// assembleBlocks completes r.result, and reports whether every block is valid. The caller holds the shard's mutex.
func (r *pointRead) assembleBlocks() bool {
	state := &r.shard.header
	if !r.canAnswer() || r.shard.pointFiles.Load() != r.files || r.files == nil && state.FileExtent > 0 {
		return false
	}
	r.result.AppliedLSN, r.result.MaxWrittenLSN = state.AppliedLSN, state.MaxWrittenLSN
	slotCount, firstLoad, firstIndex := r.shard.countSlots(state.BlockCount), 0, 0
	for index := range r.spans {
		blocks := &r.spans[index]
		loads, endIndex := r.loads[firstLoad:blocks.endLoad], firstIndex+blocks.getSize()
		if blocks.end > slotCount {
			return false
		}
		if !r.assembleSpan(blocks, loads, r.result.Checksums[firstIndex:endIndex], r.result.Data[firstIndex*blockSize:]) {
			// The disk may have returned wrong bytes only once.
			for _, load := range loads {
				r.cache.DropPages(load.cacheKey, load.count)
			}
			return false
		}
		firstLoad, firstIndex = blocks.endLoad, endIndex
	}
	return true
}

// decodeLoads sets r.deltas to the stored deltas of blocks, and returns their table page or nil. A block that has its latest
// checksum is right, whatever has failed. So a bad page removes only the checksums that it may have superseded.
func (r *pointRead) decodeLoads(blocks *pointSpan, loads []pageLoad) (table []byte) {
	r.deltas = slices.Delete(r.deltas, 0, len(r.deltas))
	r.decoder.reuseMemory()
	hasAllDeltas := true
	for index := range loads {
		load := &loads[index]
		isValid := load.isCached || r.acceptDiskRead(load, blocks.file)
		if isValid && load.kind == runPages {
			r.deltas, isValid = r.decoder.decodePages(r.deltas, load.run, load.read.Buffer, load.offset, blocks.span)
		}
		if !isValid && load.kind == runPages {
			r.deltas, hasAllDeltas = slices.Delete(r.deltas, 0, len(r.deltas)), false
		}
		if isValid && hasAllDeltas && load.kind == tablePage {
			table = load.read.Buffer
		}
	}
	return table
}

func (r *pointRead) assembleSpan(blocks *pointSpan, loads []pageLoad, checksums []uint64, content []byte) bool {
	table := r.decodeLoads(blocks, loads)
	r.deltas = appendBufferedDeltas(r.deltas, r.shard.runs, blocks.span)
	clear(checksums)
	for index := range r.deltas {
		change := &r.deltas[index]
		checksums[change.slot-blocks.first] = change.Checksum
		change.Apply(getBlockContent(content, int(change.slot-blocks.first)))
	}
	for index := range checksums {
		blockSlot := blocks.first + slot(index)
		if !slices.ContainsFunc(r.deltas, func(change overlayDelta) bool { return change.slot == blockSlot }) {
			checksums[index] = r.getTableChecksum(table, blockSlot, blocks.frozen)
		}
		if checksums[index] != delta.ComputeChecksum(r.shard.seed, r.shard.getBlockIndex(blockSlot), getBlockContent(content, index)) {
			return false
		}
	}
	return true
}

// acceptDiskRead reports whether the pages of load may be used, and caches them if so.
func (r *pointRead) acceptDiskRead(load *pageLoad, file *blockFile) bool {
	if clear(load.read.Buffer[load.read.Size:]); load.read.Err != nil {
		return false
	}
	if load.kind == tablePage && !file.isCurrent() {
		r.retireFiles()
		return false
	}
	if load.kind != blockPages {
		r.cache.StorePages(load.cacheKey, load.read.Buffer, readcache.HighPriority)
	} else if r.isCacheable(load) {
		r.cache.StorePages(load.cacheKey, load.read.Buffer, readcache.LowPriority)
	}
	return true
}

// retireFiles makes the next read open the shard's files again.
func (r *pointRead) retireFiles() {
	if r.shard.pointFiles.CompareAndSwap(r.files, nil) {
		r.files.releaseFiles() // r has another reference.
	}
}

// hasLeftPageCache tests a sample of the reads of buffered files.
func (r *pointRead) hasLeftPageCache() bool {
	if len(r.loads) == 0 || r.files.isUnbuffered || r.files.bufferedReadCount.Add(1)%cacheProbeInterval != 0 {
		return false
	}
	_, err := r.loads[0].file.ReadCachedAt(make([]byte, 1), r.loads[0].offset)
	return err != nil
}

// getTableChecksum returns 0 if the table has no valid entry for the slot.
func (r *pointRead) getTableChecksum(table []byte, index slot, frozen *frozenFile) uint64 {
	state := &r.shard.header
	if table == nil || index >= state.FileExtent {
		return 0
	}
	if stored := frozen.convertEntry(decodeTableEntry(table[index%windowSize*tableEntrySize:])); stored.stamp <= state.MaxWrittenLSN {
		return stored.checksum
	}
	return 0
}

// appendBufferedDeltas appends the deltas of runs within blocks, oldest run first.
func appendBufferedDeltas(deltas []overlayDelta, runs []*run, blocks span) []overlayDelta {
	for _, buffered := range runs {
		deltas = overlay{{buffered, buffered.findElements(blocks.first)}}.consumeDeltas(deltas, blocks.end)
	}
	return deltas
}

// recycleRead keeps only the memory of r.
func (r *pointRead) recycleRead() {
	if r.files.dropReference() {
		go r.files.closeFiles() // That can wait for the disk.
	}
	clear(r.spans)
	clear(r.loads)
	clear(r.deltas)
	*r = pointRead{store: r.store, spans: r.spans[:0], loads: r.loads[:0], deltas: r.deltas[:0], decoder: r.decoder, result: r.result, memory: r.memory}
	r.store.pointReads.Put(r)
}
