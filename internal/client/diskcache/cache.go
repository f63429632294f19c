// Package diskcache keeps the blocks that a blockcache.Cache evicts in an unlinked file on a local disk.
//
// The file is a circular log of blocks without any metadata. The index, in memory, has a keyed checksum of each block's key and content,
// and a change of the block removes that entry. So whatever the disk returns is either the current content or a miss.
// Only a Read waits for the disk, and for at most ReadTimeout. See journal/disk-cache.md.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	blockSize = placement.BlockSize
	// MinSize is the smallest Options.Size.
	MinSize = minSegmentCount * blockSize
	// MaxSize is the largest. The index has 32 bits for a position, which must tell several passes over the file apart.
	MaxSize = 1 << 30 * blockSize
	// createTimeout bounds the wait of New for the file.
	createTimeout = time.Second
)

// Options configures a Cache.
type Options struct {
	// Size is the number of bytes to which the file grows.
	Size int64
	// CreateFile returns an empty file, and a queue for its reads that calls notify as disk.FileSystem.OpenReadQueue describes.
	CreateFile func(notify func()) (disk.File, disk.ReadQueue, error)
	Logger     *slog.Logger
}

// Status has the counters of a Cache.
type Status struct {
	// HitCount, WrittenCount and DroppedCount are numbers of blocks. A block is dropped if the write buffer is full.
	HitCount, WrittenCount, DroppedCount uint64
	// ErrorCount counts failed I/O and wrong checksums, and TimeoutCount the reads that have exceeded ReadTimeout.
	ErrorCount, TimeoutCount uint64
}

// Cache is safe for concurrent use.
type Cache struct {
	index     *index
	log       blockLog
	scheduler readScheduler
	readPool  sync.Pool
	cancel    context.CancelFunc
	hasher    blockHasher

	logger         *slog.Logger
	warningLimiter *rate.Limiter

	hitCount, writtenCount, droppedCount, errorCount atomic.Uint64
}

var _ blockcache.LowerTier = (*Cache)(nil)

// New returns an empty cache. A wrong path or permission is an error. After any other failure of the disk, the cache stays empty.
func New(options Options) (*Cache, error) {
	if options.Size < MinSize || options.Size > MaxSize {
		return nil, fmt.Errorf("the size is %d bytes, expected %d to %d", options.Size, MinSize, int64(MaxSize))
	}
	c := &Cache{logger: options.Logger, warningLimiter: rate.NewLimiter(rate.Every(time.Minute), 1)}
	c.readPool.New = func() any { return &Read{cache: c} }
	c.log.initialize(uint64(options.Size / blockSize))
	c.scheduler.hasWork = make(chan struct{}, 1)
	var err error
	if c.hasher, err = newBlockHasher(); err != nil {
		return nil, err
	}
	if c.index, err = newIndex(c.log.capacity, &c.log.end); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	created := make(chan error, 1)
	go c.serveFile(ctx, options, created)
	select {
	case err = <-created:
	case <-time.After(createTimeout):
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		cancel()
		return nil, err
	}
	return c, nil
}

// serveFile owns the file from its creation to the end of ctx and of all I/O.
func (c *Cache) serveFile(ctx context.Context, options Options, created chan<- error) {
	defer panics.Recover(c.reportError)
	file, queue, err := options.CreateFile(c.scheduler.notify)
	if err != nil {
		c.reportError(err)
	}
	if created <- err; err != nil {
		return
	}
	var writer sync.WaitGroup
	writer.Go(func() { c.writeSegments(ctx, file) })
	c.scheduler.serveReads(ctx, file, queue)
	writer.Wait()
	queue.Close()
	_ = file.Close() // Its content is discarded.
}

func (c *Cache) writeSegments(ctx context.Context, file disk.File) {
	defer panics.Recover(c.reportError)
	for c.log.waitForSegment(ctx) {
		// The entries of a failed write stay in the index until a read finds their checksums wrong.
		if err := c.log.writeSegment(file); err != nil {
			c.reportError(err)
		} else {
			c.writtenCount.Add(c.log.segmentBlockCount)
		}
	}
}

func (c *Cache) reportError(err error) {
	if errorCount := c.errorCount.Add(1); c.warningLimiter.Allow() {
		// The caller can hold a volume's mutex, and the log can be on the same disk.
		go c.logger.Warn("the disk cache has an error, so reads go to the cluster", "error", err, "error_count", errorCount)
	}
}

// Close discards the file as soon as its I/O has ended. It does not wait for that.
func (c *Cache) Close() { c.cancel() }

// StoreBlock implements blockcache.LowerTier.
func (c *Cache) StoreBlock(key blockcache.Key, content []byte) {
	hash := hashKey(key)
	if _, isFound := c.index.findEntry(hash); isFound {
		return
	}
	if position, isAppended := c.log.appendBlock(content); isAppended {
		c.index.addEntry(hash, entry{position, c.hasher.computeChecksum(hash, content)})
	} else {
		c.droppedCount.Add(1)
	}
}

// RemoveBlock implements blockcache.LowerTier. It also makes a copy in the write buffer unreachable.
func (c *Cache) RemoveBlock(key blockcache.Key) { c.index.removeEntry(hashKey(key)) }

// GetStatus returns the counts since New.
func (c *Cache) GetStatus() Status {
	return Status{
		HitCount: c.hitCount.Load(), WrittenCount: c.writtenCount.Load(), DroppedCount: c.droppedCount.Load(),
		ErrorCount: c.errorCount.Load(), TimeoutCount: c.scheduler.timeoutCount.Load(),
	}
}
