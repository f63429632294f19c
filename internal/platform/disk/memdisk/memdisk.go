// Package memdisk is a disk.FileSystem in memory that simulates crashes, delays and faults.
package memdisk

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const defaultCapacity = 1 << 40

// ErrStopped reports I/O on a FileSystem after its Crash or Kill.
var ErrStopped = errors.New("simulated process has stopped")

// Options configures a FileSystem.
type Options struct {
	// Seed determines what crashes keep.
	Seed uint64
	// Capacity is the size of the disk in bytes. 0 means a terabyte.
	Capacity uint64
	// SectorSize is the unit of direct I/O and of torn writes. 0 means disk.MinSectorSize.
	SectorSize int
}

// OperationKind names a method of disk.FileSystem or disk.File.
type OperationKind string

// The operations that a FaultHook sees.
const (
	OperationOpen            OperationKind = "open"
	OperationRemove          OperationKind = "remove"
	OperationRename          OperationKind = "rename"
	OperationCreateDirectory OperationKind = "mkdir"
	OperationListDirectory   OperationKind = "readdir"
	OperationSyncDirectory   OperationKind = "syncdir"
	OperationRead            OperationKind = "read"
	OperationWrite           OperationKind = "write"
	OperationGetSize         OperationKind = "stat"
	OperationTruncate        OperationKind = "truncate"
	OperationAllocate        OperationKind = "allocate"
	// OperationSync is File.Sync, and also the second half of a direct write.
	OperationSync OperationKind = "sync"
)

// Operation is one I/O operation.
type Operation struct {
	Kind OperationKind
	Path string
}

// FaultHook is called before each operation, with no lock held. If it returns an
// error, the operation fails with it. It may block, and may call Crash or Kill.
type FaultHook func(Operation) error

// FileSystem is one process's access to a simulated disk. It is safe for concurrent use.
type FileSystem struct {
	sectorSize int
	isCached   atomic.Bool

	mutex     sync.Mutex
	random    *rand.Rand
	capacity  uint64
	usedBytes uint64
	latency   time.Duration
	hook      FaultHook
	isStopped bool
	// directories is indexed by clean path. A directory is durable from its creation.
	directories map[string]*directory
}

var _ disk.FileSystem = (*FileSystem)(nil)

// New returns an empty disk.
func New(options Options) *FileSystem {
	return &FileSystem{
		sectorSize:  cmp.Or(options.SectorSize, disk.MinSectorSize),
		random:      rand.New(rand.NewPCG(options.Seed, 0)),
		capacity:    cmp.Or(options.Capacity, defaultCapacity),
		directories: map[string]*directory{".": newDirectory()},
	}
}

// SetLatency sets the duration of each sync and direct write.
func (f *FileSystem) SetLatency(latency time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.latency = latency
}

// SetCapacity is Options.Capacity. It may be lower than the space in use.
func (f *FileSystem) SetCapacity(capacity uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacity = cmp.Or(capacity, defaultCapacity)
}

// SetFaultHook replaces the hook, or removes it if hook is nil.
func (f *FileSystem) SetFaultHook(hook FaultHook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// GetUsedBytes returns the total size of the files, in whole pages.
func (f *FileSystem) GetUsedBytes() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.usedBytes
}

// GetSpace implements disk.FileSystem.
func (f *FileSystem) GetSpace() (capacity, available uint64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.capacity, f.capacity - min(f.capacity, f.usedBytes), nil
}

// GetSectorSize implements disk.FileSystem.
func (f *FileSystem) GetSectorSize() int { return f.sectorSize }

// OpenReadQueue implements disk.FileSystem.
func (*FileSystem) OpenReadQueue(notify func()) disk.ReadQueue {
	return disk.NewPortableReadQueue(notify)
}

// SetCached sets whether disk.File.ReadCachedAt finds all of a file. By default it finds only the first page.
func (f *FileSystem) SetCached(isCached bool) { f.isCached.Store(isCached) }

// survival says which unsynced changes a copy of the disk has.
type survival uint8

const (
	// survivalUnsynced keeps all of them, still unsynced.
	survivalUnsynced survival = iota
	survivalRandom
	survivalNone
)

// Clone returns an independent copy, in which unsynced changes are still
// unsynced. Like all copies it shares unchanged pages, and has the same capacity
// and latency but no fault hook.
func (f *FileSystem) Clone() *FileSystem { return f.copyDisk(survivalUnsynced, false) }

// CloneDurable returns a copy of only the synced state.
func (f *FileSystem) CloneDurable() *FileSystem { return f.copyDisk(survivalNone, false) }

// Kill simulates the death of the process. It returns Clone, and fails all later I/O on f.
func (f *FileSystem) Kill() *FileSystem { return f.copyDisk(survivalUnsynced, true) }

// Crash simulates a power loss. It returns the synced state plus a random subset
// of the unsynced sectors, sizes and directory changes, and fails all later I/O on f.
func (f *FileSystem) Crash() *FileSystem { return f.copyDisk(survivalRandom, true) }

func (f *FileSystem) copyDisk(mode survival, stops bool) *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopped = f.isStopped || stops
	result := New(Options{Seed: f.random.Uint64(), Capacity: f.capacity, SectorSize: f.sectorSize})
	result.latency = f.latency
	c := &copier{mode: mode, random: result.random, sectorSize: f.sectorSize, inodes: make(map[*inode]*inode)}
	isCounted := make(map[*inode]bool)
	for _, path := range slices.Sorted(maps.Keys(f.directories)) {
		result.directories[path] = c.copyDirectory(f.directories[path])
		for _, node := range result.directories[path].entries {
			if !isCounted[node] {
				isCounted[node], node.isLinked = true, true
				result.usedBytes += node.current.getUsedBytes()
			}
		}
	}
	return result
}

// runOperation calls the hook, waits if the operation is a sync, and calls apply under the lock.
func (f *FileSystem) runOperation(kind OperationKind, path string, apply func() error) error {
	f.mutex.Lock()
	hook, latency, isStopped := f.hook, f.latency, f.isStopped
	f.mutex.Unlock()
	var err error
	if hook != nil && !isStopped {
		err = hook(Operation{Kind: kind, Path: path})
	}
	if err == nil {
		if latency > 0 && !isStopped && (kind == OperationSync || kind == OperationSyncDirectory) {
			time.Sleep(latency)
		}
		err = f.applyUnlessStopped(apply)
	}
	if err != nil {
		return &fs.PathError{Op: string(kind), Path: path, Err: err}
	}
	return nil
}

func (f *FileSystem) applyUnlessStopped(apply func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return ErrStopped
	}
	return apply()
}
