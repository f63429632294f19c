package volume

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/readahead"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// maxClosedVolumeCount caps the closed volumes whose cached blocks a reopen can reuse.
const maxClosedVolumeCount = 4096

// Options configures a Manager.
type Options struct {
	// MemoryBudget is the number of bytes for the block cache, memtables and
	// transaction buffers of all volumes. 0 means both results of ComputeDefaults.
	MemoryBudget int64
	// MaxCacheSize is the number of bytes to which the cache may grow beyond its part of MemoryBudget.
	MaxCacheSize int64
	// HasFixedCache keeps the cache from growing at all. Its mapping would take the address space that the memtables need on the heap.
	HasFixedCache bool
	// SharesCache lets other processes map the cache.
	SharesCache bool
	// DiskCache, unless it is nil, is the tier below the block cache. Close closes it.
	DiskCache *diskcache.Cache
	// Limits, unless it is the zero value, replaces ComputeLimits(MemoryBudget).
	Limits Limits
	// TemporaryDirectory receives the unlinked spill files of large transactions.
	// The default is $TMPDIR, else /var/tmp, else /tmp.
	TemporaryDirectory string
	Logger             *slog.Logger
}

// Manager opens volumes and holds the resources that they share.
type Manager struct {
	client             *quorum.Client
	logger             *slog.Logger
	temporaryDirectory string
	limits             Limits
	startTime          time.Time

	getCache        func() (*blockcache.Cache, error)
	diskCache       *diskcache.Cache
	cacheSizer      cacheSizer
	recentChunks    chunkCache
	blockPool       sync.Pool
	runPool         sync.Pool
	transferBuffers channels.FreeList
	// partBuffers holds the buffers of the checkpoint batches that need no slot, which grow as needed.
	partBuffers channels.FreeList
	slabPools   slabPools

	bufferedBlocks                          *semaphore.Weighted
	uploadSlots, batchSlots, chunkReadSlots *semaphore.Weighted
	readAhead                               *readahead.Pool
	// batchQueue admits one batch of an open volume at a time to the wait for batchSlots.
	batchQueue *semaphore.Weighted
	// memtableSize is the memory of all memtables and large records in flight, and memtableCount the number that are not empty.
	memtableSize, memtableCount atomic.Int64
	progress                    checkpointProgress

	lastNamespace atomic.Uint64
	// openCount changes only under mutex.
	openCount atomic.Int64

	mutex sync.Mutex
	// closedVolumes holds closedVolume values, oldest first.
	closedVolumes       list.List
	closedVolumesByName map[string]*list.Element
	readerGroups        map[string]*readerGroup
	isClosed            bool
}

// NewManager returns a manager that opens volumes through client.
func NewManager(client *quorum.Client, options Options) *Manager {
	limits := options.Limits
	if limits == (Limits{}) {
		if options.MemoryBudget == 0 {
			options.MemoryBudget, options.MaxCacheSize = ComputeDefaults(sysmemory.ReadStatus().TotalSize)
		}
		limits = ComputeLimits(options.MemoryBudget)
		limits.MaxCacheSize = options.MaxCacheSize
	}
	createCache := blockcache.New
	if options.SharesCache {
		createCache = blockcache.NewShared
	}
	maxCacheSize := max(limits.MaxCacheSize, limits.getSharedSize())
	if options.HasFixedCache {
		maxCacheSize = limits.CacheSize
	}
	m := &Manager{
		client:             client,
		logger:             cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		temporaryDirectory: options.TemporaryDirectory,
		limits:             limits,
		startTime:          time.Now(),
		getCache: sync.OnceValues(func() (*blockcache.Cache, error) {
			cache, err := createCache(limits.CacheSize, maxCacheSize)
			if err == nil && options.DiskCache != nil {
				cache.SetLowerTier(options.DiskCache)
			}
			return cache, err
		}),
		diskCache:           options.DiskCache,
		blockPool:           sync.Pool{New: func() any { return new([blockSize]byte) }},
		runPool:             sync.Pool{New: func() any { return new(spillRun) }},
		partBuffers:         make(channels.FreeList, 2*limits.TransferCount),
		transferBuffers:     make(channels.FreeList, limits.TransferCount),
		bufferedBlocks:      semaphore.NewWeighted(limits.TotalBufferedBlockCount),
		uploadSlots:         semaphore.NewWeighted(limits.TransferCount),
		batchSlots:          semaphore.NewWeighted(limits.TransferCount),
		batchQueue:          semaphore.NewWeighted(1),
		chunkReadSlots:      semaphore.NewWeighted(limits.TransferCount),
		readerGroups:        map[string]*readerGroup{},
		closedVolumesByName: map[string]*list.Element{},
	}
	m.cacheSizer.initialize(m)
	if m.readAhead = readahead.NewPool(2*limits.TransferCount, limits.TransferBlockCount, m.logger); client != nil {
		m.readAhead.GetCommitCount = client.GetSmallRecordCount
	}
	return m
}

// Open takes the lease of the database called name.
func (m *Manager) Open(ctx context.Context, name string, options quorum.OpenOptions) (*Volume, error) {
	opened, recovery, err := m.client.Open(ctx, name, options)
	if err != nil {
		return nil, err
	}
	open := m.openSession
	if options.AnnouncesDeletion {
		open = m.newOwnedVolume // quorum.Client.FindDeleter needs the barrier in the log.
	}
	v, err := open(ctx, quorumSession{opened}, recovery)
	if err == nil {
		m.client.GetTracker().AddDatabase(v.ctx, v.readSample)
	}
	return v, err
}

// GetDefaultLockTimeout is that of the manager's client.
func (m *Manager) GetDefaultLockTimeout() time.Duration { return m.client.GetDefaultLockTimeout() }

// Close frees the block cache. The caller closes the volumes before, and the client after.
func (m *Manager) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return
	}
	m.isClosed = true
	m.cacheSizer.stopChecks()
	if m.diskCache != nil {
		m.diskCache.Close()
	}
	if cache, err := m.getCache(); err == nil {
		if err := cache.Close(); err != nil {
			m.logger.Warn("cannot free the block cache", "error", err)
		}
	}
}

// adjustOpenCount adds difference to the number of open volumes, and grows cache to match.
func (m *Manager) adjustOpenCount(cache *blockcache.Cache, difference int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.openCount.Add(difference); !m.isClosed {
		cache.Grow(m.cacheSizer.getMinSize())
	}
}

// acquireNamespace returns the cache namespace for a new volume: that of its
// previous open if recovery proves that no block has changed since, else an empty one.
func (m *Manager) acquireNamespace(name string, recovery *quorum.Recovery) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if closed, isFound := m.removeClosedVolumeLocked(name); isFound && closed.isUnchangedIn(recovery) {
		return closed.namespace
	}
	return m.lastNamespace.Add(1)
}

func (m *Manager) addClosedVolume(closed closedVolume) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeClosedVolumeLocked(closed.name)
	m.closedVolumesByName[closed.name] = m.closedVolumes.PushBack(closed)
	if m.closedVolumes.Len() > maxClosedVolumeCount {
		m.removeClosedVolumeLocked(m.closedVolumes.Front().Value.(closedVolume).name)
	}
}

func (m *Manager) removeClosedVolumeLocked(name string) (closed closedVolume, isFound bool) {
	element, isFound := m.closedVolumesByName[name]
	if !isFound {
		return closedVolume{}, false
	}
	delete(m.closedVolumesByName, name)
	return m.closedVolumes.Remove(element).(closedVolume), true
}

// acquireBuffer returns an empty buffer with room for a usual chunk or part. The
// caller holds a slot, and puts the buffer back in transferBuffers.
func (m *Manager) acquireBuffer() *[]byte {
	return m.transferBuffers.GetBuffer((m.limits.TransferBlockCount + 2) * delta.MaxWholeBlockSize)
}

func acquireSlot(ctx context.Context, slots *semaphore.Weighted) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for other large transfers: %w", err)
	}
	return nil
}
