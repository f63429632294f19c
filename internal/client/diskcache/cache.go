// Package diskcache keeps blocks of databases on a local disk, in one sparse file for each database.
//
// Invariant: a read yields the content that a block has at the reader's position, or nothing, whatever the disk returns. It has two halves:
//
//  1. A valid slot was last written with the block's content at Database.position. Every change of the position invalidates the changed blocks.
//  2. The index has a keyed checksum of each extent's table, which has one of each valid slot. So only that content passes a read.
//
// A stored index is such a pair of a position and checksums, so it stays true whatever happens to the data file later. Flushes and
// file locks only save misses. See docs/design/disk-cache.md and journal/disk-cache.md.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// MinSize is the smallest Options.Size.
	MinSize = 16 * blockSize
	// MaxSize is the largest.
	MaxSize = 64 << 40
	// DiskTimeout bounds the wait of an open or a close for the disk.
	DiskTimeout = time.Second
	// descriptorDivisor is the ratio of the process's limit to the data files that a cache keeps open.
	descriptorDivisor = 4
)

// Directory is disk.CacheDirectory, or a simulation of it.
type Directory interface {
	OpenFile(name string, creates bool) (disk.CacheFile, error)
	RemoveFile(name string) error
	ListFiles() ([]string, error)
	OpenReadQueue(notify func()) (disk.ReadQueue, error)
	GetLimits() (maxFileSize, maxDescriptorCount int64)
}

// Options configures a Cache.
type Options struct {
	// Size is the space in bytes for the files of this process and those that no process uses.
	Size int64
	// IsPersistent keeps the files. Without it they have no names, and no index is stored.
	IsPersistent  bool
	OpenDirectory func() (Directory, error)
	// IsObsolete, unless it is nil, reports whether the database called name is known to have been deleted or replaced since position.
	IsObsolete func(ctx context.Context, name string, position Position) bool
	Logger     *slog.Logger
}

// Status has the counters of a Cache.
type Status struct {
	// These are numbers of blocks. A block is dropped if the write buffer is full, and stale if it has changed while the cache did not follow its database.
	HitCount, WrittenCount, DroppedCount, FilledCount, EvictedCount, StaleCount uint64
	// MissCount counts the lookups that have needed a node.
	MissCount uint64
	// ErrorCount counts failed I/O and wrong checksums, and TimeoutCount the reads that have exceeded ReadTimeout.
	ErrorCount, TimeoutCount uint64
	// UsedSize and Size are in bytes.
	UsedSize, Size uint64
}

// Cache is safe for concurrent use.
type Cache struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// directory and its limits are set before isOpen.
	directory                     Directory
	maxFileSize, maxOpenFileCount int64
	isOpen                        atomic.Bool

	scheduler readScheduler
	readPool  sync.Pool
	writer    writer
	space     space
	filler    filler
	// databasesByNamespace has each *Database with an owner.
	databasesByNamespace sync.Map
	// overdueCount counts the loads and saves that have been running for DiskTimeout.
	openFileCount, overdueCount atomic.Int64

	// mutex precedes Database.mutex.
	mutex sync.Mutex
	// databases is in the order of their creation.
	databases       []*Database
	databasesByName map[string]*Database

	warningLimiter *rate.Limiter
	counters       struct{ hits, misses, written, dropped, filled, evicted, stale, errors atomic.Uint64 }
}

var _ blockcache.LowerTier = (*Cache)(nil)

// New returns a cache. A wrong path or permission is an error. After any other failure of the disk, the cache stays empty.
func New(options Options) (*Cache, error) {
	if options.Size < MinSize || options.Size > MaxSize {
		return nil, fmt.Errorf("the size is %d bytes, expected %d to %d", options.Size, MinSize, int64(MaxSize))
	}
	c := &Cache{options: options, databasesByName: map[string]*Database{}, warningLimiter: rate.NewLimiter(rate.Every(time.Minute), 1)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.readPool.New = func() any { return &Read{cache: c} }
	c.scheduler.hasWork = make(chan struct{}, 1)
	c.space.initialize(options.Size / blockSize)
	c.filler.initialize()
	opened := make(chan error, 1)
	go c.serveDirectory(opened)
	var err error
	select {
	case err = <-opened:
	case <-time.After(DiskTimeout):
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		c.cancel()
		return nil, err
	}
	return c, nil
}

// serveDirectory runs until Close and the end of all reads.
func (c *Cache) serveDirectory(opened chan<- error) {
	defer panics.Recover(c.reportError)
	queue, err := c.openDirectory()
	if err != nil {
		c.reportError(err)
	}
	if opened <- err; err != nil {
		return
	}
	c.startTask(c.runFills)
	c.startTask(c.runSweeps)
	if c.options.IsPersistent {
		c.startTask(c.runSaves)
	}
	c.scheduler.serveReads(c.ctx, queue)
	queue.Close()
	for _, d := range c.listDatabases() {
		_ = d.runIO(context.Background(), func() error { d.closeFile(); return nil }) // It cannot fail.
	}
}

func (c *Cache) openDirectory() (queue disk.ReadQueue, err error) {
	if c.directory, err = c.options.OpenDirectory(); err != nil {
		return nil, err
	}
	maxFileSize, maxDescriptorCount := c.directory.GetLimits()
	if maxFileSize < c.options.Size {
		return nil, fmt.Errorf("%w: RLIMIT_FSIZE (ulimit -f) is %d bytes, expected at least %d", fs.ErrPermission, maxFileSize, c.options.Size)
	}
	c.maxFileSize, c.maxOpenFileCount = maxFileSize, maxDescriptorCount/descriptorDivisor
	queue, err = c.directory.OpenReadQueue(c.scheduler.notify)
	c.isOpen.Store(err == nil)
	return queue, err
}

func (c *Cache) startTask(run func()) {
	go func() {
		defer panics.Recover(c.reportError)
		run()
	}()
}

// reportError ignores nil, and the errors of a closed cache.
func (c *Cache) reportError(err error) {
	if err == nil || c.ctx.Err() != nil {
		return
	}
	if errorCount := c.counters.errors.Add(1); c.warningLimiter.Allow() {
		// The caller can hold a volume's mutex, and the log can be on the same disk.
		go c.options.Logger.Warn("the disk cache has an error, so reads go to the cluster", "error", err, "error_count", errorCount)
	}
}

// Close closes the files as soon as their I/O has ended. It neither waits for that nor stores an index.
func (c *Cache) Close() { c.cancel() }

// IsPersistent returns that option.
func (c *Cache) IsPersistent() bool { return c.options.IsPersistent }

// IsHung reports whether a load or a save is overdue, so that nobody should wait for another.
func (c *Cache) IsHung() bool { return c.overdueCount.Load() > 0 }

// AcquireDatabase returns the cached blocks of name. It does not access the disk. The caller calls Release.
func (c *Cache) AcquireDatabase(name string) *Database {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d := c.databasesByName[name]
	if d == nil {
		d = newDatabase(c, name)
		c.databasesByName[name], c.databases = d, append(c.databases, d)
	}
	d.userCount++
	return d
}

func (c *Cache) listDatabases() []*Database {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.databases)
}

// StoreBlock implements blockcache.LowerTier.
func (c *Cache) StoreBlock(key blockcache.Key, content []byte) {
	if d, isFound := c.databasesByNamespace.Load(key.Namespace); isFound {
		d.(*Database).StoreBlock(View{OwnerNamespace: key.Namespace}, key.Block, content, false)
	}
}

// RemoveBlock implements blockcache.LowerTier.
func (c *Cache) RemoveBlock(key blockcache.Key) {
	if d, isFound := c.databasesByNamespace.Load(key.Namespace); isFound {
		d.(*Database).changeBlock(key)
	}
}

// GetStatus returns the counts since New.
func (c *Cache) GetStatus() Status {
	counters := &c.counters
	return Status{
		HitCount: counters.hits.Load(), MissCount: counters.misses.Load(), WrittenCount: counters.written.Load(), DroppedCount: counters.dropped.Load(),
		FilledCount: counters.filled.Load(), EvictedCount: counters.evicted.Load(), StaleCount: counters.stale.Load(),
		ErrorCount: counters.errors.Load(), TimeoutCount: c.scheduler.timeoutCount.Load(),
		UsedSize: uint64(c.space.capacity-c.space.countFreePages()) * blockSize, Size: uint64(c.options.Size),
	}
}
