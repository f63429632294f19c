package shardstore

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// sequentialIOSize is the size of a merge's reads and writes of run files.
const sequentialIOSize = 1 << 20

// runWriter writes one run file, which it creates at its first write.
type runWriter struct {
	store *Store
	path  string
	pace  pacer
	file  *shardFile
	index runIndex
	// buffer holds the pages from bufferOffset on, without their checksums.
	buffer       []byte
	bufferOffset int64
}

// appendDelta adds the delta of a slot above all earlier ones.
func (w *runWriter) appendDelta(change *overlayDelta) error {
	index := &w.index
	if first := change.slot - change.slot%windowSize; first >= index.reference.End {
		index.windows = append(index.windows, runWindow{first: first})
	}
	current := &index.windows[len(index.windows)-1]
	current.addSlot(change.slot)
	current.maxStamp, index.reference.End = max(current.maxStamp, change.stamp), change.slot+1

	start, block := len(w.buffer), change.Block
	block.Index = uint64(change.slot)
	w.buffer = delta.AppendBlock(binary.AppendUvarint(w.buffer, change.stamp), block)
	for pageStart := (start + runPageSize - 1) / runPageSize * runPageSize; pageStart < len(w.buffer); pageStart += runPageSize {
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

func (w *runWriter) getSize() int64 { return w.bufferOffset + int64(len(w.buffer)) }

// setChecksums completes the pages in the first size bytes of the buffer.
func (w *runWriter) setChecksums(size int) {
	for start := 0; start < size; start += runPageSize {
		page := w.buffer[start:min(start+runPageSize, size)]
		binary.LittleEndian.PutUint64(page, computePageChecksum(page, w.path, w.bufferOffset+int64(start)))
	}
}

// writeBuffer writes and removes the first size bytes of the buffer.
func (w *runWriter) writeBuffer(size int) (err error) {
	if w.file == nil {
		if w.file, err = w.store.createFile(w.path, 0); err != nil {
			return err
		}
	}
	if err := w.pace.admitWrite(w.file, size); err != nil {
		return err
	}
	// The inputs of a merge keep their space until it ends, and the output can be larger than the whole reserve.
	if err := w.pace.checkSpace(uint64(size)); err != nil {
		return err
	}
	w.store.counters.runWrittenBytes.Add(uint64(size))
	_, err = w.file.WriteAt(w.buffer[:size], w.bufferOffset)
	w.buffer, w.bufferOffset = append(w.buffer[:0], w.buffer[size:]...), w.bufferOffset+int64(size)
	return err
}

// finishFile makes the file and its name durable. It returns nil if there is no delta, and so no file.
func (w *runWriter) finishFile() (*runIndex, error) {
	if w.getSize() == 0 {
		return nil, nil
	}
	// The copies have no unused capacity.
	index := &runIndex{reference: w.index.reference, pageSlots: slices.Clone(w.index.pageSlots), windows: slices.Clone(w.index.windows)}
	start := len(w.buffer)
	w.setChecksums(start)
	index.reference.IndexOffset = w.getSize()
	w.buffer = codec.AppendValue(w.buffer, index)
	index.reference.Size, index.reference.IndexChecksum = w.getSize(), xxh3.Hash(w.buffer[start:])
	if err := w.writeBuffer(len(w.buffer)); err != nil {
		return nil, err
	}
	if err := w.pace.flushBurst(w.file); err != nil {
		return nil, err
	}
	return index, w.store.checkFlush(w.store.fileSystem.SyncDirectory(w.store.fileDirectory))
}
