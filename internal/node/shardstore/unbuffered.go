package shardstore

import "github.com/pumice-fleetworks/picket/internal/platform/disk"

// minUnbufferedSize is the size from which a direct transfer takes less CPU time than the page cache, although it waits for the disk.
const minUnbufferedSize = 16 * blockSize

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
			return file.readPadded(data, offset)
		}
	}
	return w.readStored(data, offset)
}

// writeRange writes a table, or blocks in the window's buffer. A flush of w.file makes either durable.
func (w *window) writeRange(data []byte, offset int64) error {
	if file := w.getUnbufferedFile(len(data)); file != nil {
		_, err := file.WriteAt(data, offset)
		return err
	}
	return w.file.writePieces(data, offset)
}
