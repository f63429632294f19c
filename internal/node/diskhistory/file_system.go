package diskhistory

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// GuardWrites returns the tracker's file system, with a StorePosition before everything that makes a write durable.
// It is for the stores other than the commit log, which has the position in its own flush.
func (t *Tracker) GuardWrites() disk.FileSystem { return &guardedFileSystem{t.fileSystem, t} }

type guardedFileSystem struct {
	disk.FileSystem
	tracker *Tracker
}

func (f *guardedFileSystem) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return &guardedFile{file, f.tracker, flags&disk.OpenDirect != 0}, nil
}

// ListDirectory omits the markers, because a store deletes the files that it does not know.
func (f *guardedFileSystem) ListDirectory(path string) ([]string, error) {
	names, err := f.FileSystem.ListDirectory(path)
	return slices.DeleteFunc(names, IsStoreMarker), err
}

type guardedFile struct {
	disk.File
	tracker  *Tracker
	isDirect bool
}

func (f *guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.isDirect {
		if err := f.tracker.StorePosition(); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *guardedFile) Sync() error {
	if err := f.tracker.StorePosition(); err != nil {
		return err
	}
	return f.File.Sync()
}
