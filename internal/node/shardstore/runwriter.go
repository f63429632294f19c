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
	// buffer holds the bytes from bufferOffset on. The last openChunkSize of them have no checksum yet.
	buffer        []byte
	bufferOffset  int64
	openChunkSize int
}

// appendDelta adds the delta of a slot above all earlier ones.
func (w *runWriter) appendDelta(change *overlayDelta) error {
	index := &w.index
	if w.openChunkSize == 0 {
		index.chunkSlots, index.chunkOffsets = append(index.chunkSlots, change.slot), append(index.chunkOffsets, w.getSize())
	}
	if first := change.slot - change.slot%windowSize; first >= index.reference.End {
		index.windows = append(index.windows, runWindow{first: first})
	}
	current := &index.windows[len(index.windows)-1]
	current.addSlot(change.slot)
	current.maxStamp, index.reference.End = max(current.maxStamp, change.stamp), change.slot+1

	start, block := len(w.buffer), change.Block
	block.Index = uint64(change.slot)
	w.buffer = delta.AppendBlock(binary.AppendUvarint(w.buffer, change.stamp), block)
	if w.openChunkSize += len(w.buffer) - start; w.openChunkSize < minChunkSize {
		return nil
	}
	if w.finishChunk(); len(w.buffer) < sequentialIOSize {
		return nil
	}
	return w.writeBuffer()
}

func (w *runWriter) getSize() int64 { return w.bufferOffset + int64(len(w.buffer)) }

func (w *runWriter) finishChunk() {
	if w.openChunkSize > 0 {
		records := w.buffer[len(w.buffer)-w.openChunkSize:]
		checksum := computeChunkChecksum(records, w.path, w.getSize()-int64(len(records)))
		w.buffer, w.openChunkSize = binary.LittleEndian.AppendUint64(w.buffer, checksum), 0
	}
}

func (w *runWriter) writeBuffer() (err error) {
	if w.file == nil {
		if w.file, err = w.store.createFile(w.path, 0); err != nil {
			return err
		}
	}
	if err := w.pace.admitWrite(w.file, len(w.buffer)); err != nil {
		return err
	}
	// The inputs of a merge keep their space until it ends, and the output can be larger than the whole reserve.
	if err := w.store.checkSpaceForWrite(uint64(len(w.buffer))); err != nil {
		return err
	}
	w.store.counters.runWrittenBytes.Add(uint64(len(w.buffer)))
	_, err = w.file.WriteAt(w.buffer, w.bufferOffset)
	w.buffer, w.bufferOffset = w.buffer[:0], w.getSize()
	return err
}

// finishFile makes the file and its name durable. It returns nil if there is no delta, and so no file.
func (w *runWriter) finishFile() (*runIndex, error) {
	if w.finishChunk(); w.getSize() == 0 {
		return nil, nil
	}
	// The copies have no unused capacity.
	index := &runIndex{
		reference: w.index.reference, chunkSlots: slices.Clone(w.index.chunkSlots),
		chunkOffsets: slices.Concat(w.index.chunkOffsets, []int64{w.getSize()}), windows: slices.Clone(w.index.windows),
	}
	start := len(w.buffer)
	index.reference.IndexOffset = w.getSize()
	w.buffer = codec.AppendValue(w.buffer, index)
	index.reference.Size, index.reference.IndexChecksum = w.getSize(), xxh3.Hash(w.buffer[start:])
	if err := w.writeBuffer(); err != nil {
		return nil, err
	}
	if err := w.pace.flushBurst(w.file); err != nil {
		return nil, err
	}
	return index, w.store.checkFlush(w.store.fileSystem.SyncDirectory(w.store.fileDirectory))
}
