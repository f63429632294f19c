// Package diskcachetest runs a disk cache on a simulated disk with faults.
package diskcachetest

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

// Fault is what happens to one read or write.
type Fault int32

// The faults.
const (
	NoFault Fault = iota
	// FullDisk fails a write after half of its blocks.
	FullDisk
	// LostWrite reports success without writing, so the file keeps older blocks.
	LostWrite
	ReadError
	// FlippedBit changes each block of a read.
	FlippedBit
	// SlowDisk takes half of diskcache.ReadTimeout, and HungDisk takes HangDuration.
	SlowDisk
	HungDisk
	faultCount
)

// HangDuration is the duration of a read or write with HungDisk.
const HangDuration = 10 * diskcache.ReadTimeout

// NewCache returns a cache of size bytes whose disk calls getFault before each read and write. The end of ctx ends all delays.
func NewCache(ctx context.Context, size int64, getFault func() Fault) *diskcache.Cache {
	cache, err := diskcache.New(diskcache.Options{Size: size, Logger: slog.New(slog.DiscardHandler), CreateFile: func(notify func()) (disk.File, disk.ReadQueue, error) {
		fileSystem := memdisk.New(memdisk.Options{Capacity: uint64(size), SectorSize: disk.Alignment})
		file, err := fileSystem.OpenFile("cache", disk.OpenCreate|disk.OpenUnbuffered)
		return faultyFile{file, ctx, getFault}, fileSystem.OpenReadQueue(notify), err
	}})
	if err != nil {
		panic(err)
	}
	return cache
}

// DrawFaults returns a getFault for NewCache that selects a random fault with the given probability.
func DrawFaults(seed uint64, probability float64) func() Fault {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return func() Fault {
		mutex.Lock()
		defer mutex.Unlock()
		if random.Float64() >= probability {
			return NoFault
		}
		return Fault(random.IntN(int(faultCount)))
	}
}

type faultyFile struct {
	disk.File
	ctx      context.Context
	getFault func() Fault
}

func (f faultyFile) startOperation() Fault {
	fault, duration := f.getFault(), 100*time.Microsecond
	if fault == SlowDisk {
		duration = diskcache.ReadTimeout / 2
	}
	if fault == HungDisk {
		duration = HangDuration
	}
	_ = clock.Sleep(f.ctx, duration) // The operation runs in either case.
	return fault
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	switch f.startOperation() {
	case FullDisk:
		size, _ := f.File.WriteAt(data[:len(data)/2&^(disk.Alignment-1)], offset)
		return size, syscall.ENOSPC
	case LostWrite:
		return len(data), nil
	default:
		return f.File.WriteAt(data, offset)
	}
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	fault := f.startOperation()
	if fault == ReadError {
		return 0, syscall.EIO
	}
	size, err := f.File.ReadAt(buffer, offset)
	for index := disk.Alignment - 1; fault == FlippedBit && index < size; index += disk.Alignment {
		buffer[index] ^= 1
	}
	return size, err
}
