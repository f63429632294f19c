package volatiledisk

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// sectorSize is the unit that a power loss keeps or discards.
const sectorSize = 4096

// device is the FUSE file.
type device struct {
	fs.Inode
	size int64

	mutex sync.Mutex
	// image has every write.
	image *os.File
	// flushedSectors maps the offset of each sector that has been written since the last flush to its content at that flush.
	flushedSectors map[int64][]byte
	isOff          bool
}

func (d *device) serveRequest(serve func() error) syscall.Errno {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isOff {
		return syscall.EIO
	}
	return fs.ToErrno(serve())
}

func (d *device) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode, attributes.Size = syscall.S_IFREG|0o600, uint64(d.size)
	return fs.OK
}

func (d *device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (d *device) Read(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	data = data[:min(int64(len(data)), max(d.size-offset, 0))]
	errorNumber := d.serveRequest(func() error {
		_, err := d.image.ReadAt(data, offset)
		return err
	})
	return fuse.ReadResultData(data), errorNumber
}

func (d *device) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(data)), d.serveRequest(func() error {
		for sectorOffset := offset - offset%sectorSize; sectorOffset < offset+int64(len(data)); sectorOffset += sectorSize {
			if d.flushedSectors[sectorOffset] == nil {
				d.flushedSectors[sectorOffset] = make([]byte, sectorSize)
				if _, err := d.image.ReadAt(d.flushedSectors[sectorOffset], sectorOffset); err != nil {
					return err
				}
			}
		}
		_, err := d.image.WriteAt(data, offset)
		return err
	})
}

func (d *device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return d.serveRequest(func() error {
		clear(d.flushedSectors)
		return nil
	})
}

func (d *device) discardUnflushedSectors(lossProbability float64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for offset, content := range d.flushedSectors {
		if rand.Float64() < lossProbability {
			if _, err := d.image.WriteAt(content, offset); err != nil {
				return err
			}
		}
	}
	return nil
}
