package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/node/readcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

const (
	// sequentialIOSize is the size of a merge's reads and writes of run files.
	sequentialIOSize = 512 << 10
	// runBufferSize leaves room for any record after sequentialIOSize bytes: a block has at most blockSize ranges.
	runBufferSize = sequentialIOSize + (2*binary.MaxVarintLen64+2)*blockSize
)

// errGapTooSmall reports a run that has outgrown foldPlan.maxRunSize. The next fold starts a new file.
var errGapTooSmall = errors.New("run exceeds its gap")

// runWriter writes one stored run, with durable direct writes. It opens or creates the file at its first write.
type runWriter struct {
	store *Store
	pace  *pacer
	file  *shardFile
	// result describes the file with the runs that stay. It has Size 0 if the file is new.
	result runFileIndex
	index  runIndex
	// cache, which may be nil, gets the pages.
	cache *readcache.Cache
	// gapEnd is the offset of the next live run.
	gapEnd int64
	// buffer holds the pages from bufferOffset on, without their checksums. It never grows, and so stays aligned.
	buffer       []byte
	bufferOffset int64
}

// startRun keeps the memory of the buffer.
func (w *runWriter) startRun(state *header, plan foldPlan, pace *pacer) {
	s := pace.store
	*w = runWriter{store: s, pace: pace, index: runIndex{id: s.createGeneration()}, gapEnd: math.MaxInt64, buffer: w.buffer[:0]}
	if plan.servesReads {
		w.cache = s.readCache.Load()
	}
	if reused := plan.reusedFile; reused != nil {
		w.result = runFileIndex{reused.reference, slices.Clip(reused.runs[:plan.keptRunCount])}
		w.index.offset, w.gapEnd = reused.findGap(plan.maxRunSize)
		w.bufferOffset = w.index.offset
	} else {
		w.result.reference.ID = max(uint64(s.log.GetEnd()), state.RunFiles[olderLevel].ID, state.RunFiles[newerLevel].ID) + 1
	}
}

// appendDelta adds the delta of a slot above all earlier ones.
func (w *runWriter) appendDelta(change *overlayDelta) error {
	index := &w.index
	if first := change.slot - change.slot%windowSize; len(index.windows) == 0 || first > index.windows[len(index.windows)-1].first {
		index.windows = append(index.windows, runWindow{first: first})
	}
	current := &index.windows[len(index.windows)-1]
	current.addSlot(change.slot)
	current.maxStamp, w.result.reference.End = max(current.maxStamp, change.stamp), max(w.result.reference.End, change.slot+1)

	start, block := len(w.buffer), delta.Block{Index: uint64(change.slot), Checksum: change.Checksum, Ranges: change.Ranges}
	w.buffer = delta.AppendBlock(binary.AppendUvarint(w.buffer, change.stamp), block)
	for pageStart := int(alignToPage(int64(start))); pageStart < len(w.buffer); pageStart += runPageSize {
		var pageHeader [pageHeaderSize]byte
		if pageStart > start {
			binary.LittleEndian.PutUint16(pageHeader[pageChecksumSize:], uint16(min(len(w.buffer)-pageStart, runPageSize-pageHeaderSize)))
		}
		w.buffer, index.pageSlots = slices.Insert(w.buffer, pageStart, pageHeader[:]...), append(index.pageSlots, change.slot)
	}
	if len(w.buffer) < sequentialIOSize {
		return nil
	}
	w.setChecksums(sequentialIOSize)
	return w.writeBuffer(sequentialIOSize)
}

// setChecksums completes the pages in the first size bytes of the buffer.
func (w *runWriter) setChecksums(size int) {
	for start := 0; start < size; start += runPageSize {
		page := w.buffer[start:min(start+runPageSize, size)]
		binary.LittleEndian.PutUint64(page, w.index.computePageChecksum(page, w.bufferOffset+int64(start)))
	}
}

func (w *runWriter) isFileNew() bool { return w.result.reference.Size == 0 }

// openFile does not truncate what a failed fold has left under the name of a new file, because no index refers to that.
func (w *runWriter) openFile() (err error) {
	flags := disk.OpenDirect
	if w.isFileNew() {
		flags |= disk.OpenCreate
	}
	w.file, err = w.store.openExistingFile(w.store.getPath(w.result.reference.getFileName(w.pace.shard.key)), flags)
	return err
}

// writeBuffer writes and removes the first size bytes of the buffer.
func (w *runWriter) writeBuffer(size int) error {
	end := w.bufferOffset + int64(size)
	if end > w.gapEnd {
		return fmt.Errorf("%w, which is from offset %d to %d", errGapTooSmall, w.index.offset, w.gapEnd)
	}
	if w.file == nil {
		if err := w.openFile(); err != nil {
			return err
		}
	} else if err := w.pace.ctx.Err(); err != nil {
		return err
	}
	// The inputs of a merge keep their space until it ends, and the output can be larger than the whole reserve.
	if end > w.result.reference.Size {
		if err := w.pace.checkSpace(uint64(size)); err != nil {
			return err
		}
	}
	w.store.counters.runWrittenBytes.Add(uint64(size))
	err := w.pace.runFlush(func() error {
		_, err := w.file.WriteAt(w.buffer[:size], w.bufferOffset)
		return err
	})
	pagesEnd := w.index.offset + int64(len(w.index.pageSlots))*runPageSize
	w.cache.StorePages(w.index.getCacheKey(w.bufferOffset), w.buffer[:max(min(end, pagesEnd)-w.bufferOffset, 0)], readcache.HighPriority)
	w.buffer, w.bufferOffset = append(w.buffer[:0], w.buffer[size:]...), end
	return err
}

// finishRun makes the run and the file's name durable. It returns nil if the file has no live run.
func (w *runWriter) finishRun() (*runFileIndex, error) {
	result := w.result
	if len(w.index.windows) > 0 {
		index, err := w.writeIndex()
		if err != nil {
			return nil, err
		}
		result.runs, result.reference.Size = append(result.runs, index), max(result.reference.Size, index.IndexEnd)
	}
	if len(result.runs) == 0 {
		return nil, nil
	}
	if result.reference.indexLocation = result.runs[len(result.runs)-1].indexLocation; !w.isFileNew() {
		return &result, nil
	}
	return &result, w.store.checkFlush(w.store.fileSystem.SyncDirectory(w.store.fileDirectory))
}

// writeIndex also writes the remaining pages.
func (w *runWriter) writeIndex() (*runIndex, error) {
	// The copies have no unused capacity.
	index := &runIndex{id: w.index.id, offset: w.index.offset, pageSlots: slices.Clone(w.index.pageSlots), windows: slices.Clone(w.index.windows)}
	for _, kept := range w.result.runs {
		index.earlierRuns = append(index.earlierRuns, kept.indexLocation)
	}
	w.setChecksums(len(w.buffer))
	encoding := codec.AppendValue(nil, index)
	index.IndexOffset = w.bufferOffset + int64(len(w.buffer))
	index.IndexEnd = alignToPage(index.IndexOffset + int64(len(encoding)))
	padded := make([]byte, index.IndexEnd-index.IndexOffset)
	copy(padded[len(padded)-len(encoding):], encoding)
	for index.IndexChecksum = xxh3.Hash(padded); len(padded) > 0; {
		size := min(len(padded), sequentialIOSize-len(w.buffer))
		w.buffer, padded = append(w.buffer, padded[:size]...), padded[size:]
		if err := w.writeBuffer(len(w.buffer)); err != nil {
			return nil, err
		}
	}
	return index, nil
}
