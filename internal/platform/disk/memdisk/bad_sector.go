package memdisk

import (
	"fmt"
	"io/fs"
	"maps"
	"syscall"
)

// SetBadSector sets whether the reads of the page at offset fail. A write of the whole page ends that too, as a disk replaces the sector.
func (f *FileSystem) SetBadSector(filePath string, offset int64, isBad bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, node, _ := f.findFileLocked(filePath)
	if node == nil {
		return fmt.Errorf("set a bad sector in %s: %w", filePath, fs.ErrNotExist)
	}
	if node.badPages == nil {
		node.badPages = make(map[int64]bool)
	}
	node.badPages[offset/pageSize] = isBad
	return nil
}

func (n *inode) checkSectors(start, end int64) (err error) {
	if len(n.badPages) > 0 {
		visitPages(start, end, func(index int64) {
			if n.badPages[index] {
				err = syscall.EIO
			}
		})
	}
	return err
}

func (n *inode) replaceSectors(start, end int64) {
	maps.DeleteFunc(n.badPages, func(index int64, _ bool) bool { return start <= index*pageSize && (index+1)*pageSize <= end })
}
