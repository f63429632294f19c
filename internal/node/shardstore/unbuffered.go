package shardstore

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// minUnbufferedSize is the size from which a direct transfer takes less CPU time than the page cache, although it waits for the disk.
const minUnbufferedSize = 16 * blockSize

// useBackgroundIO keeps scrubbing or a copy between nodes from displacing the page cache, and from occupying the disk with a whole window at once.
func (w *window) useBackgroundIO() { w.bypassesPageCache, w.maxIOSize = true, disk.MaxBackgroundIOSize }

// getUnbufferedFile returns nil unless a transfer of size bytes of the shard's own file should and can bypass the page cache.
func (w *window) getUnbufferedFile(size int) *shardFile {
	if !w.bypassesPageCache || size < minUnbufferedSize || w.file == nil {
		return nil
	}
	if w.unbufferedFile == nil {
		w.unbufferedFile, _ = w.store.openExistingFile(w.file.path, disk.OpenUnbuffered) // w.file works too.
	}
	return w.unbufferedFile
}

// readRange is readStored for whole blocks. With bypassesPageCache, data must be a part of the window's buffer.
func (w *window) readRange(data []byte, offset int64) error {
	if w.frozen == nil {
		if file := w.getUnbufferedFile(len(data)); file != nil {
			return w.visitPieces(data, offset, file.readPadded)
		}
	}
	return w.readStored(data, offset)
}

// writeRange writes a table, or blocks in the window's buffer. A flush of w.file makes either durable.
func (w *window) writeRange(data []byte, offset int64) error {
	if file := w.getUnbufferedFile(len(data)); file != nil {
		return w.visitPieces(data, offset, func(piece []byte, offset int64) error {
			_, err := file.WriteAt(piece, offset)
			return err
		})
	}
	return w.file.writePieces(data, offset)
}

// visitPieces calls visit for each maxIOSize bytes of data, until the first error.
func (w *window) visitPieces(data []byte, offset int64, visit func(piece []byte, offset int64) error) error {
	for piece := range slices.Chunk(data, w.maxIOSize) {
		if err := visit(piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}
