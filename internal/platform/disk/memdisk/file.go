package memdisk

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

type file struct {
	fileSystem *FileSystem
	path       string
	isDirect   bool
	// isUnbuffered requires aligned I/O.
	isUnbuffered bool
	// node is nil after Close. The mutex of fileSystem guards it.
	node *inode
}

func (f *file) runOperation(kind OperationKind, apply func(node *inode) error) error {
	return f.fileSystem.runOperation(kind, f.path, func() error {
		if f.node == nil {
			return fs.ErrClosed
		}
		if kind == OperationWrite || kind == OperationTruncate || kind == OperationAllocate {
			f.node.changeTime = time.Now()
		}
		return apply(f.node)
	})
}

// checkRange is as strict as Linux is about the arguments of a read or write.
func (f *file) checkRange(buffer []byte, offset int64) error {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	isAligned := len(buffer) == 0 || (address|uintptr(len(buffer))|uintptr(offset))%uintptr(f.fileSystem.sectorSize) == 0
	if offset < 0 || f.isUnbuffered && !isAligned {
		return fmt.Errorf("%w: %d bytes at offset %d and address %#x", syscall.EINVAL, len(buffer), offset, address)
	}
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (size int, err error) {
	err = f.runOperation(OperationRead, func(node *inode) error {
		if err := f.checkRange(buffer, offset); err != nil {
			return err
		}
		if err := node.checkSectors(offset, offset+int64(len(buffer))); err != nil {
			return err
		}
		size = node.current.readAt(buffer, offset)
		return nil
	})
	if err == nil && size < len(buffer) {
		err = io.EOF
	}
	return size, err
}

func (f *file) ReadCachedAt(buffer []byte, offset int64) (int, error) {
	if f.isUnbuffered || offset >= disk.Alignment && !f.fileSystem.isCached.Load() {
		return 0, syscall.EAGAIN
	}
	return f.ReadAt(buffer, offset)
}

func (*file) GetDescriptor() int { return -1 }

func (f *file) IsLinked() bool {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return f.node != nil && f.node.isLinked
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	err := f.runOperation(OperationWrite, func(node *inode) error {
		if err := f.checkRange(data, offset); err != nil || len(data) == 0 {
			return err
		}
		if err := f.allocateRangeLocked(offset, end); err != nil {
			return err
		}
		node.current.writeAt(data, offset)
		node.replaceSectors(offset, end)
		visitPages(offset, end, node.markDirty)
		return nil
	})
	if err == nil && f.isDirect {
		err = f.runOperation(OperationSync, func(node *inode) error {
			visitPages(offset, end, node.syncPage)
			node.durable.size = max(node.durable.size, min(int64(getAllocatedSize(end)), node.current.size))
			return nil
		})
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) GetSize() (size int64, err error) {
	err = f.runOperation(OperationGetSize, func(node *inode) error {
		size = node.current.size
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func(*inode) error { return f.resizeLocked(size) })
}

func (f *file) Allocate(size int64) error {
	return f.runOperation(OperationAllocate, func(node *inode) error {
		if err := f.resizeLocked(max(node.current.size, size)); err != nil {
			return err
		}
		return f.allocateRangeLocked(0, size)
	})
}

func (f *file) Sync() error {
	return f.runOperation(OperationSync, func(node *inode) error {
		for index := range node.dirtyPages {
			node.syncPage(index)
		}
		node.durable.size, node.durable.holes = node.current.size, maps.Clone(node.current.holes)
		return nil
	})
}

// Close succeeds after a crash, so that the stopped process can shut down.
func (f *file) Close() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.node == nil {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.node = nil
	return nil
}
