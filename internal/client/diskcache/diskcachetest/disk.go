// Package diskcachetest runs a disk cache on a simulated disk with faults.
package diskcachetest

import (
	"context"
	"log/slog"
	"math"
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
	// FullDisk fails a write after half of its bytes.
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

// Disk is the directory that the caches of one machine share.
type Disk struct {
	// MaxDescriptorCount is the limit of each process.
	MaxDescriptorCount int64
	getFault           func() Fault

	mutex sync.Mutex
	files *memdisk.FileSystem
	locks map[lockID]*faultyFile
}

type lockID struct {
	name  string
	index int
}

// NewDisk returns an empty disk that calls getFault before each read and write.
func NewDisk(seed uint64, getFault func() Fault) *Disk {
	return &Disk{MaxDescriptorCount: 1024, getFault: getFault, files: memdisk.New(memdisk.Options{Seed: seed}), locks: map[lockID]*faultyFile{}}
}

// GetFiles returns the disk's content.
func (d *Disk) GetFiles() *memdisk.FileSystem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files
}

// ReplaceFiles gives later caches other content, such as the result of a Crash or an earlier Clone.
func (d *Disk) ReplaceFiles(files *memdisk.FileSystem) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files, d.locks = files, map[lockID]*faultyFile{}
}

// NewCache returns the cache of one process, which the end of ctx kills: its locks, its delays and its writes end.
func (d *Disk) NewCache(ctx context.Context, options diskcache.Options) *diskcache.Cache {
	d.mutex.Lock()
	opened := &directory{disk: d, ctx: ctx, FileSystem: d.files, locks: d.locks}
	d.mutex.Unlock()
	options.Logger, options.OpenDirectory = slog.New(slog.DiscardHandler), func() (diskcache.Directory, error) { return opened, nil }
	cache, err := diskcache.New(options)
	if err != nil {
		panic(err)
	}
	return cache
}

// DrawFaults returns a getFault for NewDisk that selects a random fault with the given probability.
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

// directory is one process's access to a Disk.
type directory struct {
	*memdisk.FileSystem
	disk  *Disk
	ctx   context.Context
	locks map[lockID]*faultyFile
}

func (d *directory) OpenFile(name string, creates bool) (disk.CacheFile, error) {
	var flags disk.OpenFlags
	if creates {
		flags = disk.OpenCreate
	}
	if err := d.ctx.Err(); err != nil {
		return nil, err
	}
	file, err := d.FileSystem.OpenFile(name, flags)
	return &faultyFile{File: file, directory: d, name: name}, err
}

func (d *directory) ListFiles() ([]string, error) { return d.ListDirectory(".") }

func (d *directory) OpenReadQueue(notify func()) (disk.ReadQueue, error) {
	return d.FileSystem.OpenReadQueue(notify), nil
}

func (d *directory) GetLimits() (int64, int64) { return math.MaxInt64, d.disk.MaxDescriptorCount }

type faultyFile struct {
	disk.File
	directory *directory
	name      string
}

func (f *faultyFile) startOperation() Fault {
	fault, duration := f.directory.disk.getFault(), 50*time.Microsecond
	if fault == SlowDisk {
		duration = diskcache.ReadTimeout / 2
	}
	if fault == HungDisk {
		duration = HangDuration
	}
	if clock.Sleep(f.directory.ctx, duration) != nil {
		return LostWrite
	}
	return fault
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	switch f.startOperation() {
	case FullDisk:
		size, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return size, syscall.ENOSPC
	case LostWrite:
		return len(data), nil
	default:
		return f.File.WriteAt(data, offset)
	}
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	fault := f.startOperation()
	if fault == ReadError {
		return 0, syscall.EIO
	}
	size, err := f.File.ReadAt(buffer, offset)
	for index := 0; fault == FlippedBit && index < size; index += disk.Alignment {
		buffer[index] ^= 1
	}
	return size, err
}

// ReadCachedAt finds nothing, so that each read can have a fault.
func (*faultyFile) ReadCachedAt([]byte, int64) (int, error) { return 0, syscall.EAGAIN }

// Sync also makes the file's name durable, as ext4 and XFS do.
func (f *faultyFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.directory.SyncDirectory(".")
}

func (*faultyFile) StartWriteback(int64, int64) {}

func (f *faultyFile) isLockedByOtherLocked(index int) bool {
	holder := f.directory.locks[lockID{f.name, index}]
	return holder != nil && holder != f && holder.directory.ctx.Err() == nil && holder.IsLinked()
}

func (f *faultyFile) IsLockedByOther(index int) bool {
	f.directory.disk.mutex.Lock()
	defer f.directory.disk.mutex.Unlock()
	return f.isLockedByOtherLocked(index)
}

func (f *faultyFile) SetLock(index int, isLocked bool) error {
	f.directory.disk.mutex.Lock()
	defer f.directory.disk.mutex.Unlock()
	switch id := (lockID{f.name, index}); {
	case isLocked && f.isLockedByOtherLocked(index):
		return disk.ErrLocked
	case isLocked:
		f.directory.locks[id] = f
	case f.directory.locks[id] == f:
		delete(f.directory.locks, id)
	}
	return nil
}
