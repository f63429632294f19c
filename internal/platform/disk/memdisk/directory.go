package memdisk

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// change atomically removes one name from a directory, adds one, or both.
type change struct {
	removedName, addedName string
	added                  *inode
}

func (c change) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.added != nil {
		entries[c.addedName] = c.added
	}
}

type directory struct {
	entries, durableEntries map[string]*inode
	// changes lead from durableEntries to entries.
	changes []change
}

func newDirectory() *directory {
	return &directory{entries: make(map[string]*inode), durableEntries: make(map[string]*inode)}
}

func (d *directory) addChange(c change) {
	c.applyTo(d.entries)
	d.changes = append(d.changes, c)
}

func (f *FileSystem) findDirectoryLocked(directoryPath string) (*directory, error) {
	if found := f.directories[path.Clean(directoryPath)]; found != nil {
		return found, nil
	}
	return nil, fs.ErrNotExist
}

// findFileLocked fails if the parent of filePath does not exist. node is nil if only the file does not.
func (f *FileSystem) findFileLocked(filePath string) (parent *directory, node *inode, err error) {
	if parent, err = f.findDirectoryLocked(path.Dir(filePath)); err != nil {
		return nil, nil, err
	}
	return parent, parent.entries[path.Base(filePath)], nil
}

func (f *FileSystem) unlinkLocked(node *inode) {
	node.isLinked = false
	f.usedBytes -= node.current.getUsedBytes()
}

// OpenFile implements disk.FileSystem.
func (f *FileSystem) OpenFile(filePath string, flags disk.OpenFlags) (disk.File, error) {
	opened := &file{fileSystem: f, path: filePath, isDirect: flags&disk.OpenDirect != 0, isUnbuffered: flags&(disk.OpenDirect|disk.OpenUnbuffered) != 0}
	err := f.runOperation(OperationOpen, filePath, func() error {
		parent, node, err := f.findFileLocked(filePath)
		if err != nil || node == nil && flags&disk.OpenCreate == 0 {
			return fs.ErrNotExist
		}
		if node == nil {
			node = newInode()
			node.isLinked, node.changeTime = true, time.Now()
			parent.addChange(change{addedName: path.Base(filePath), added: node})
		}
		opened.node = node
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// RemoveFile implements disk.FileSystem.
func (f *FileSystem) RemoveFile(filePath string) error {
	return f.runOperation(OperationRemove, filePath, func() error {
		parent, node, _ := f.findFileLocked(filePath)
		if node == nil {
			return fs.ErrNotExist
		}
		f.unlinkLocked(node)
		parent.addChange(change{removedName: path.Base(filePath)})
		return nil
	})
}

// RenameFile implements disk.FileSystem. A crash can separate the halves of a rename between directories.
func (f *FileSystem) RenameFile(oldPath, newPath string) error {
	return f.runOperation(OperationRename, oldPath, func() error {
		oldParent, node, _ := f.findFileLocked(oldPath)
		newParent, replaced, err := f.findFileLocked(newPath)
		if node == nil || err != nil {
			return fs.ErrNotExist
		}
		if replaced != nil && replaced != node {
			f.unlinkLocked(replaced)
		}
		rename := change{removedName: path.Base(oldPath), addedName: path.Base(newPath), added: node}
		if oldParent != newParent {
			oldParent.addChange(change{removedName: rename.removedName})
			rename.removedName = ""
		}
		newParent.addChange(rename)
		return nil
	})
}

// CreateDirectory implements disk.FileSystem.
func (f *FileSystem) CreateDirectory(directoryPath string) error {
	return f.runOperation(OperationCreateDirectory, directoryPath, func() error {
		for current := path.Clean(directoryPath); f.directories[current] == nil; current = path.Dir(current) {
			f.directories[current] = newDirectory()
		}
		return nil
	})
}

// ListDirectory implements disk.FileSystem.
func (f *FileSystem) ListDirectory(directoryPath string) (names []string, err error) {
	err = f.runOperation(OperationListDirectory, directoryPath, func() error {
		listed, err := f.findDirectoryLocked(directoryPath)
		if err != nil {
			return err
		}
		names = slices.Collect(maps.Keys(listed.entries))
		for otherPath, other := range f.directories {
			if other != listed && path.Dir(otherPath) == path.Clean(directoryPath) {
				names = append(names, path.Base(otherPath))
			}
		}
		slices.Sort(names)
		return nil
	})
	return names, err
}

// GetChangeTime implements disk.FileSystem. FlipBit does not change that time.
func (f *FileSystem) GetChangeTime(filePath string) (changeTime time.Time, err error) {
	err = f.runOperation(OperationGetSize, filePath, func() error {
		_, node, _ := f.findFileLocked(filePath)
		if node == nil {
			return fs.ErrNotExist
		}
		changeTime = node.changeTime
		return nil
	})
	return changeTime, err
}

// SyncDirectory implements disk.FileSystem.
func (f *FileSystem) SyncDirectory(directoryPath string) error {
	return f.runOperation(OperationSyncDirectory, directoryPath, func() error {
		synced, err := f.findDirectoryLocked(directoryPath)
		if err != nil {
			return err
		}
		for _, c := range synced.changes {
			c.applyTo(synced.durableEntries)
		}
		synced.changes = nil
		return nil
	})
}

// ListFiles returns the sorted paths of all files.
func (f *FileSystem) ListFiles() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var paths []string
	for directoryPath, parent := range f.directories {
		for name := range parent.entries {
			paths = append(paths, path.Join(directoryPath, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// FlipBit durably inverts the lowest bit of the byte at offset, as corruption of the medium would.
func (f *FileSystem) FlipBit(filePath string, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, node, _ := f.findFileLocked(filePath)
	if node == nil || offset >= node.current.size {
		return fmt.Errorf("flip a bit at offset %d of %s: %w", offset, filePath, fs.ErrNotExist)
	}
	for _, target := range []*content{&node.current, &node.durable} {
		var value [1]byte
		if target.readAt(value[:], offset) == 1 {
			value[0] ^= 1
			target.writeAt(value[:], offset)
		}
	}
	return nil
}
