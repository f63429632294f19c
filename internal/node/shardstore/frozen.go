package shardstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// openFrozenFileCount is the number of frozen files that an open shard file keeps open.
const openFrozenFileCount = 3

// imageReader opens the frozen files of an image on demand.
type imageReader struct {
	store *Store
	shard *shard
	image *image
	flags disk.OpenFlags
	// opened is in the order of opening.
	opened []openFrozenFile
}

type openFrozenFile struct {
	reference *frozenFile
	file      *shardFile
}

// findFrozenFile returns nil if the slot is in f itself. f may be nil.
func (f *shardFile) findFrozenFile(index slot) *frozenFile {
	if f == nil || f.frozen == nil {
		return nil
	}
	return f.frozen.image.findFile(index)
}

// findFileIndex returns the position in i.files of the file that has a slot, or -1. i may be nil.
func (i *image) findFileIndex(index slot) int { return slices.Index(i.listFiles(), i.findFile(index)) }

func (r *imageReader) getFile(reference *frozenFile) (*shardFile, error) {
	if index := slices.IndexFunc(r.opened, func(o openFrozenFile) bool { return o.reference == reference }); index >= 0 {
		return r.opened[index].file, nil
	}
	file, err := r.store.openFrozenFile(r.shard, reference, r.flags)
	if err != nil {
		return nil, err
	}
	if len(r.opened) == openFrozenFileCount {
		r.opened[0].file.closeFile()
		r.opened = slices.Delete(r.opened, 0, 1)
	}
	r.opened = append(r.opened, openFrozenFile{reference, file})
	return file, nil
}

// closeFiles accepts a nil reader.
func (r *imageReader) closeFiles() {
	if r == nil {
		return
	}
	for _, opened := range r.opened {
		opened.file.closeFile()
	}
	r.opened = nil
}

func (s *Store) openFrozenFile(shard *shard, reference *frozenFile, flags disk.OpenFlags) (*shardFile, error) {
	file, err := s.openExistingFile(s.getPath(reference.name), flags)
	if err == nil {
		err = file.verifyHeader(reference.generation)
	}
	if err != nil {
		file.closeFile()
		return nil, s.reportOpenError(shard, err)
	}
	return file, nil
}

// inspectFrozenFiles identifies each frozen file of the shard, and notes a short one. The caller holds mutex or writeLock.
func (s *Store) inspectFrozenFiles(shard *shard) error {
	for _, reference := range shard.header.Image.listFiles() {
		file, err := s.openFrozenFile(shard, reference, disk.OpenRandom)
		if err != nil {
			return err
		}
		err = s.noteTruncation(shard, file, reference.extent)
		if file.closeFile(); err != nil {
			return err
		}
	}
	return nil
}

// readStored is shardFile.readPadded on the file that has the window. An invalid frozen file counts as empty.
func (w *window) readStored(data []byte, offset int64) error {
	if w.frozen == nil {
		return w.file.readPadded(data, offset)
	}
	file, err := w.file.frozen.getFile(w.frozen)
	if file != nil {
		return file.readPadded(data, offset)
	}
	if clear(data); errors.Is(err, errInvalidFile) {
		return nil
	}
	return err
}

// readTable fills w.table with the entries that the window would have in the shard's own file.
func (w *window) readTable() error {
	table := w.table[:w.getSize()*tableEntrySize]
	if err := w.readStored(table, getTableOffset(w.first)); err != nil || w.frozen == nil {
		return err
	}
	for data := range slices.Chunk(table, tableEntrySize) {
		if stored := w.frozen.convertEntry(decodeTableEntry(data)); stored.checksum == 0 {
			clear(data)
		} else if w.frozen.stamp != 0 {
			stored.encodeEntry(data)
		}
	}
	return nil
}

// convertEntry returns the entry that a block would have in the shard's own file. f is nil if it is there.
func (f *frozenFile) convertEntry(stored tableEntry) tableEntry {
	switch {
	case f == nil:
		return stored
	case stored.stamp > f.maxStamp:
		return tableEntry{}
	}
	return tableEntry{stored.checksum, cmp.Or(f.stamp, stored.stamp)}
}

// prepareCopy makes a fold write all of a frozen window to the shard's own file.
func (w *window) prepareCopy(pace *pacer) error {
	if _, err := w.file.frozen.getFile(w.frozen); err != nil {
		return fmt.Errorf("copy window %d: %w", w.first/windowSize, err)
	}
	for index := range w.getSize() {
		w.blocks[index].isPadding = !w.blocks[index].isSelected
	}
	w.copiedWindows.SetBit(&w.copiedWindows, int(w.first/windowSize), 1)
	return pace.checkSpace(uint64(w.getSize()) * blockSize)
}

// checkSpace returns an error if a fold must not take size more bytes. A shard with
// frozen windows has no way to fold without space, so it may use half of the logs' reserve.
func (p *pacer) checkSpace(size uint64) error {
	err := p.store.checkUnreservedSpace(size)
	if err != nil && p.shard.getHeader().Image != nil {
		if capacity, available, _ := p.store.fileSystem.GetSpace(); available >= disk.GetReservedSpace(capacity)/2+size {
			return nil
		}
	}
	return err
}
