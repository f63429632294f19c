package memdisk

import (
	"maps"
	"syscall"
)

func (c *content) getUsedBytes() uint64 {
	return getAllocatedSize(c.size) - uint64(len(c.holes))*pageSize
}

// chargeLocked accounts for a change of the file's space to usedBytes.
func (f *file) chargeLocked(usedBytes uint64) error {
	if owner := f.fileSystem; f.node.isLinked {
		total := owner.usedBytes + usedBytes - f.node.current.getUsedBytes()
		if total > max(owner.usedBytes, owner.capacity) {
			return syscall.ENOSPC
		}
		owner.usedBytes = total
	}
	return nil
}

// resizeLocked charges an extension whole.
func (f *file) resizeLocked(size int64) error {
	current := &f.node.current
	resized := content{size: size, holes: maps.Clone(current.holes)}
	resized.dropHolesBeyondEnd()
	if err := f.chargeLocked(resized.getUsedBytes()); err != nil {
		return err
	}
	oldSize := current.size
	current.setSize(size)
	visitPages(size, oldSize, f.node.markDirty)
	return nil
}

func (c *content) dropHolesBeyondEnd() {
	maps.DeleteFunc(c.holes, func(index int64, _ bool) bool { return index*pageSize >= c.size })
}

// allocateRangeLocked charges the pages of a write. The pages that it skips beyond the end become holes.
func (f *file) allocateRangeLocked(offset, end int64) error {
	current := &f.node.current
	usedBytes := current.getUsedBytes()
	visitPages(offset, end, func(index int64) {
		if current.holes[index] || index*pageSize >= current.size {
			usedBytes += pageSize
		}
	})
	if err := f.chargeLocked(usedBytes); err != nil {
		return err
	}
	current.addHoles(current.size, offset)
	visitPages(offset, end, func(index int64) { delete(current.holes, index) })
	current.size = max(current.size, end)
	return nil
}

// addHoles marks the pages that lie wholly within [start, end).
func (c *content) addHoles(start, end int64) {
	visitPages(int64(getAllocatedSize(start)), end-end%pageSize, func(index int64) {
		if c.holes == nil {
			c.holes = make(map[int64]bool)
		}
		c.holes[index] = true
	})
}

// CanShareBlocks implements disk.FileSystem.
func (*FileSystem) CanShareBlocks() bool { return false }

func (f *file) GetAllocatedSize() (size int64, err error) {
	err = f.runOperation(OperationGetSize, func(node *inode) error {
		size = int64(node.current.getUsedBytes())
		return nil
	})
	return size, err
}

func (f *file) PunchHole(offset, size int64) error {
	return f.runOperation(OperationTruncate, func(node *inode) error {
		end, usedBytes := max(min(offset+size, node.current.size), offset), node.current.getUsedBytes()
		node.current.writeAt(make([]byte, end-offset), offset)
		node.current.addHoles(offset, end)
		visitPages(offset, end, node.markDirty)
		if node.isLinked {
			f.fileSystem.usedBytes -= usedBytes - node.current.getUsedBytes()
		}
		return nil
	})
}
