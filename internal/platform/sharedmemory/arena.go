// Package sharedmemory is a prototype of the memory that an agent shares with its workers. It never frees any.
package sharedmemory

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Size is the size in bytes of the file.
const Size = 64 << 30

var (
	memory   []byte
	usedSize atomic.Int64
)

// Enable makes later allocations part of a memory file, and returns its descriptor.
func Enable() (descriptor int, err error) {
	if descriptor, err = unix.MemfdCreate("picket-agent", unix.MFD_CLOEXEC); err != nil {
		return 0, err
	}
	if err := unix.Ftruncate(descriptor, Size); err != nil {
		return 0, err
	}
	memory, err = unix.Mmap(descriptor, 0, Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return descriptor, err
}

// AllocateBytes returns nil before Enable.
func AllocateBytes(size int) []byte {
	const pageSize = 4096
	if memory == nil {
		return nil
	}
	alignedSize := int64(size+pageSize-1) / pageSize * pageSize
	return memory[usedSize.Add(alignedSize)-alignedSize:][:size]
}

// New returns a zero T, which has no pointers.
func New[T any]() *T {
	var zero T
	if data := AllocateBytes(int(unsafe.Sizeof(zero))); data != nil {
		return (*T)(unsafe.Pointer(&data[0]))
	}
	return &zero
}

// FindOffset returns the offset in the file of an allocated value.
func FindOffset[T any](value *T) uint64 {
	return uint64(uintptr(unsafe.Pointer(value)) - uintptr(unsafe.Pointer(&memory[0])))
}

// Lazy is a T that is allocated at its first use.
type Lazy[T any] struct {
	once  sync.Once
	value *T
}

// Get returns the value.
func (l *Lazy[T]) Get() *T {
	l.once.Do(func() { l.value = New[T]() })
	return l.value
}
