// Package sharedmemory maps memory that other processes can map too.
package sharedmemory

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Region is a mapping outside the Go heap. Its pages are zeros, and are committed on first use.
type Region struct {
	Bytes []byte
	// File is what another process maps. It is nil for a private region.
	File *os.File
}

// Create maps a new memory file of size bytes. name appears in /proc/PID/maps.
func Create(name string, size int) (Region, error) { return CreatePartlyMapped(name, size, size) }

// CreatePartlyMapped is Create that maps only the first mappedSize bytes.
func CreatePartlyMapped(name string, size, mappedSize int) (Region, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return Region{}, fmt.Errorf("create the memory file %s: %w", name, err)
	}
	region := Region{File: os.NewFile(uintptr(descriptor), name)}
	if err = region.File.Truncate(int64(size)); err == nil {
		// After a truncation by another process, an access would raise SIGBUS.
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err == nil {
		region.Bytes, err = unix.Mmap(descriptor, 0, mappedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return Region{}, errors.Join(fmt.Errorf("map %d bytes of the memory file %s: %w", mappedSize, name, err), region.File.Close())
	}
	return region, nil
}

// MapRange maps size bytes of r.File from offset on. They start at valueOffset in the result, which has no File.
func (r Region) MapRange(offset, size int) (mapped Region, valueOffset int, err error) {
	valueOffset = offset % os.Getpagesize()
	if mapped.Bytes, err = unix.Mmap(int(r.File.Fd()), int64(offset-valueOffset), valueOffset+size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		err = fmt.Errorf("map %d bytes of the memory file %s: %w", size, r.File.Name(), err)
	}
	return mapped, valueOffset, err
}

// CreatePrivate maps size bytes for this process alone. Unlike a memory file, they can have huge pages by default.
func CreatePrivate(size int) (Region, error) {
	bytes, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	return Region{Bytes: bytes}, err
}

// GetValue returns the T at offset. T has no pointers.
func GetValue[T any](r Region, offset int) *T {
	var value *T
	return (*T)(unsafe.Pointer(&r.Bytes[offset:][:unsafe.Sizeof(*value)][0]))
}

// Close unmaps r. The mappings of other processes remain.
func (r Region) Close() error {
	if r.File != nil {
		_ = r.File.Close() // The caller may have closed it already.
	}
	return unix.Munmap(r.Bytes)
}
