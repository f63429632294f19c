package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The hypervisor writes the page of the VMClock device before a guest continues. Its layout is in Linux's include/uapi/linux/vmclock-abi.h.
const (
	vmClockPath  = "/dev/vmclock0"
	vmClockMagic = 0x4b4c4356
	// disruptionMarkerOffset has a word that also changes in a live migration. Older hypervisors have no other.
	disruptionMarkerOffset  = 16
	vmClockFlagsOffset      = 24
	generationCounterOffset = 104
	hasGenerationCounter    = 1 << 8
)

// ErrResumed is the fatal error of a process whose machine has been loaded from a snapshot of its memory.
var ErrResumed = errors.New("the machine has resumed from a snapshot, so this process may lack writes that it has acknowledged")

// mapMachineGeneration returns Options.MachineGeneration from the device at path. The mapping lasts as long as the process.
func mapMachineGeneration(path string) (*atomic.Uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	if magic := binary.LittleEndian.Uint32(page); magic != vmClockMagic {
		return nil, errors.Join(fmt.Errorf("%s has the magic number %#x, expected %#x", path, magic, vmClockMagic), unix.Munmap(page))
	}
	offset := disruptionMarkerOffset
	if binary.LittleEndian.Uint64(page[vmClockFlagsOffset:])&hasGenerationCounter != 0 {
		offset = generationCounterOffset
	}
	return (*atomic.Uint64)(unsafe.Pointer(&page[offset])), nil
}

// hasResumed reports whether the machine has been loaded from a snapshot since the start of the process.
func (n *Node) hasResumed() bool {
	generation := n.options.MachineGeneration
	return generation != nil && generation.Load() != n.machineGeneration
}
