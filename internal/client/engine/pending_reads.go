package engine

import (
	"io"
	"math"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// getLatestSize returns the size in bytes after the pending commits.
func (d *Database) getLatestSize() int64 {
	if d.hasPendingCommits() {
		d.connections.mutex.Lock()
		defer d.connections.mutex.Unlock()
		return d.getHeadLocked().Size
	}
	return d.volume.GetSize()
}

// readLatest is readPadded for the volume with the pending commits applied. A block leaves d.pending only after the volume has it.
func (d *Database) readLatest(data []byte, offset int64) (result error) {
	if !d.hasPendingCommits() {
		return readPadded(d.volume, data, offset)
	}
	if size := max(d.getLatestSize()-offset, 0); size < int64(len(data)) {
		clear(data[size:])
		data, result = data[:size], io.EOF
	}
	for len(data) > 0 {
		size := min(int64(len(data)), engineabi.BlockSize-offset%engineabi.BlockSize)
		commitNumber, err := d.pending.ReadBytes(math.MaxUint64, data[:size], offset)
		if commitNumber == 0 {
			err = readPadded(d.volume, data[:size], offset)
		}
		if err != nil && !isShortRead(err) {
			return err
		}
		data, offset = data[size:], offset+size
	}
	return result
}

func (f *file) hasWriteLock() bool {
	if f.wal != nil {
		return f.database.locks.WALWriter.Load() == engineabi.EncodeReservedLock(f.state.Holder)
	}
	return f.claims.Level.Load() > engineabi.SQLiteLockShared
}

// awaitVisibility follows a read, and waits for the pending commits that have written its bytes, unless f may see those.
// If they fail, f is interrupted. sqlitevfs/cache.c has the first two exceptions.
func (f *file) awaitVisibility(data []byte, offset int64) error {
	d, size := f.database, int64(len(data))
	if !d.hasPendingCommits() || f.hasWriteLock() || f.mayGroup() && offset <= engineabi.ChangeCounterOffset || f.precedesWALOpen(data, offset) {
		return nil
	}
	maxNumber, lastNumber := f.getMaxVisibleNumber(), uint64(0)
	for blockIndex := offset / engineabi.BlockSize; blockIndex*engineabi.BlockSize < offset+size; blockIndex++ {
		lastNumber = max(lastNumber, d.pending.FindCommit(maxNumber, uint32(blockIndex)))
	}
	if lastNumber == 0 {
		return nil
	}
	return d.findGroup(lastNumber).waitForEnd(f.getContext())
}

// precedesWALOpen reports whether data is a header after which SQLite opens the WAL, and reads page 1 again.
func (f *file) precedesWALOpen(data []byte, offset int64) bool {
	const readVersionOffset, walVersion = 19, 2 // https://www.sqlite.org/fileformat.html#file_format_version_numbers
	return f.wal == nil && offset == 0 && len(data) > readVersionOffset && data[readVersionOffset] == walVersion
}

// getMaxVisibleNumber bounds the commits that the transaction sees. In a rollback mode, its shared lock prevents later ones.
func (f *file) getMaxVisibleNumber() uint64 {
	if f.hasSnapshot() {
		return f.state.Snapshot.CommitNumber
	}
	return math.MaxUint64
}

// awaitSnapshot serves OpAwaitSnapshot. It has no effect outside a read transaction.
func (f *file) awaitSnapshot() error {
	if !f.hasRunningTransaction() || f.hasWriteLock() {
		return nil
	}
	return f.finishRead(f.database.findGroup(f.getMaxVisibleNumber()).waitForEnd(f.getContext()))
}
