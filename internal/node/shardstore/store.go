// Package shardstore stores a node's replicas of shards.
//
// A part of a checkpoint is durable once it is in the store's log. Its deltas
// stay in memory, where reads overlay them, until a fold merges them into one of the
// shard's two sorted run files. They reach the blocks in the shard file once they are
// dense enough for a sequential write, or at once if that is cheaper; see plan.go.
// Whole blocks that extend a shard skip the log.
//
// A pin keeps a version readable for a short time; see pin.go. A fork creates another
// shard that shares the files of its source until either changes; see fork.go and image.go.
//
// Every block of a replica below ShardState.BlockCount either has the content of
// some LSN in [AppliedLSN, MaxWrittenLSN], or fails its checksum and is lost. Damage that
// checksums cannot detect, such as a stale file or a gap in the log, lowers AppliedLSN.
package shardstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	defaultSegmentSize    = 16 << 20
	defaultBulkBlockCount = 64
)

// ErrRecovering refuses a request before the end of Recover.
var ErrRecovering = fmt.Errorf("%w: it is replaying its shard log", wire.StatusNotReady)

// Options configure a Store.
type Options struct {
	Layout placement.Layout
	Logger *slog.Logger
	// Seed determines the generations of files. It must differ between processes, restarts included. The default is random.
	Seed uint64
	// OnFatalError is called when a flush fails. The node must then stop.
	OnFatalError func(error)
	// GetCommitLogSize, unless it is nil, returns the bytes on the same disk that checkpoints will free.
	GetCommitLogSize func() uint64
	// SegmentSize is the size of a log file in bytes, or 0 for the default.
	SegmentSize int64
	// ErasureInterval is wal.Options.ErasureInterval.
	ErasureInterval time.Duration
	// MemoryBudget is the size in bytes of unfolded deltas at which folds start.
	// Writers wait at 1.5 to 2 times that size. A larger budget saves block writes and
	// lengthens a restart; see journal/shard-storage.md. The default follows the disk and
	// SetMemorySize, and is at most four times an explicit SegmentSize.
	MemoryBudget int64
	// ReadCacheSize is the size in bytes of the cache for point reads. The default follows the disk and SetMemorySize.
	ReadCacheSize int64
	// BulkBlockCount is the number of blocks that a part must append to skip the
	// log. The default is 64, whose second write costs about as much as a flush of the file.
	BulkBlockCount int
	// PageBlockCount is the number of blocks at which a ChangePage ends. The default and maximum is 256.
	PageBlockCount int
	// OpenFileCount limits the shard files that stay open for point reads, each with its run files.
	// The default uses at most a quarter of the process's descriptors, and is at most 16,384.
	OpenFileCount int
	FoldMode      FoldMode
	// FoldConcurrency limits the folds that run for lack of memory. It is at least minFoldConcurrency.
	FoldConcurrency int
	// SavedBlockCount limits the old blocks that pins keep. The default is half of the disk.
	SavedBlockCount int
	// LastWriteCheckSize bounds the bytes of the most recently written shards whose verification a start requires. The default is 128 MiB.
	LastWriteCheckSize int64
	// RecordFileSystem holds the restart record, which is no data of a history. The default is the store's file system.
	RecordFileSystem disk.FileSystem
}

// Store is safe for concurrent use. Its methods block, and its errors wrap wire statuses.
type Store struct {
	options       Options
	fileSystem    disk.FileSystem
	fileDirectory string
	logDirectory  string
	log           *wal.Log
	windows       sync.Pool
	mergers       sync.Pool
	coalescers    sync.Pool
	pointReads    sync.Pool
	descriptors   descriptorCache
	counters      counters
	// replayedErasures collects the entries to erase until log is set.
	replayedErasures []wal.Location
	pins             pinTable
	references       *fileReferences
	droppedFences    droppedFences
	record           recordFile

	// shardChangeCount counts the additions to groups and the removals.
	shardChangeCount atomic.Uint64
	shardList        atomic.Pointer[shardList]
	// generationCount counts the calls of createGeneration.
	generationCount atomic.Uint64

	readCache resizableCache

	diskCapacity int64
	memoryBudget atomic.Int64
	pendingSize  atomic.Int64
	// stalledSize is the part of pendingSize in the stalledShardCount shards with isStalled.
	stalledSize, stalledShardCount atomic.Int64
	// foldCredit is the sum of the credits of the running folds, and scheduledSize the memory that background folds will free.
	foldCredit, scheduledSize atomic.Int64
	isRecovered               atomic.Bool
	// hasManyRuns is set when a shard has maxRunCount runs, or needs a merge for its reads.
	hasManyRuns atomic.Bool
	// bufferedShardCount is the number of shards with runs.
	bufferedShardCount atomic.Int64
	// runCount counts the runs that were ever added.
	runCount atomic.Uint64
	// pauseLock admits one flush of a paced fold at a time, and pauseEnd is the time for the next one.
	pauseLock          ioLock
	pauseEnd           atomic.Pointer[time.Time]
	partFlushes        partFlushes
	foldSignal         chan struct{}
	shadowSignal       chan struct{}
	urgentSignal       chan struct{}
	trimSignal         chan struct{}
	repairSignal       chan struct{}
	verificationSignal chan struct{}
	stopTasks          context.CancelFunc
	tasks              sync.WaitGroup

	// mutex guards the following fields. Only shardIndexMutex is acquired under it.
	mutex  sync.Mutex
	groups map[placement.GroupIndex]map[Key]*shard
	// shardIndex has the same shards by Key. A lookup needs only shardIndexMutex, and a change both.
	shardIndex      map[Key]*shard
	shardIndexMutex sync.RWMutex
	// unverified has the slots of each shard that VerifyBlocks has yet to read; see verification.go.
	unverified map[*shard]span
	// urgencies has those of them that are not deferred.
	urgencies map[*shard]urgency
	// shadowedFamilies has the families that await a pass; see shadowed.go.
	shadowedFamilies map[Key]bool
	// memoryFreed, if it is not nil, is closed when a writer may find memory.
	memoryFreed chan struct{}
}

type counters struct {
	folds                      atomic.Uint64
	cachedReads, blockingReads atomic.Uint64
	fileReads                  atomic.Uint64
	fileWrittenBytes           atomic.Uint64
	runWrittenBytes            atomic.Uint64
	lostBlocks                 atomic.Uint64
	loweredVersions            atomic.Uint64
}

// Open recovers the store in directory, or creates it.
func Open(fileSystem disk.FileSystem, directory string, options Options) (*Store, error) {
	s, err := New(fileSystem, directory, options)
	if err == nil {
		err = s.Recover(context.Background(), false)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// New returns the store in directory. Until Recover has succeeded it lists no shard, and refuses requests with ErrRecovering.
func New(fileSystem disk.FileSystem, directory string, options Options) (*Store, error) {
	capacity, _, err := fileSystem.GetSpace()
	if err != nil {
		return nil, fmt.Errorf("get the disk size of shard store %q: %w", directory, err)
	}
	options.setDefaults(capacity)
	options.RecordFileSystem = cmp.Or(options.RecordFileSystem, fileSystem)
	s := &Store{
		pins:               pinTable{reclaimLock: make(ioLock, 1)},
		options:            options,
		fileSystem:         fileSystem,
		diskCapacity:       int64(capacity),
		fileDirectory:      directory + "/files",
		logDirectory:       directory + "/log",
		references:         newFileReferences(),
		foldSignal:         make(chan struct{}, 1),
		repairSignal:       make(chan struct{}, 1),
		verificationSignal: make(chan struct{}, 1),
		unverified:         make(map[*shard]span),
		urgencies:          make(map[*shard]urgency),
		record:             recordFile{path: directory + "-restart", saveLock: make(ioLock, 1), saveSignal: make(chan struct{}, 1)},
		urgentSignal:       make(chan struct{}, 1),
		trimSignal:         make(chan struct{}, 1),
		descriptors:        descriptorCache{shards: make([]*shard, options.OpenFileCount)},
		shardIndex:         make(map[Key]*shard),
		pauseLock:          make(ioLock, 1),
		shadowSignal:       make(chan struct{}, 1),
		shadowedFamilies:   make(map[Key]bool),
		groups:             make(map[placement.GroupIndex]map[Key]*shard),
	}
	s.readCache.configuredSize = options.ReadCacheSize
	s.SetMemorySize(0)
	s.windows.New = func() any { return new(window) }
	s.mergers.New = func() any { return newMerger() }
	s.coalescers.New = func() any { return new(coalescer) }
	s.pointReads.New = func() any { return &pointRead{store: s} }
	return s, nil
}

// Recover replays the log, which takes time in proportion to the write buffer, and starts the store. The end of ctx aborts the replay.
// It may be called again after an error. discardsBadSectors is that of wal.Options.
func (s *Store) Recover(ctx context.Context, discardsBadSectors bool) error {
	if err := s.recoverShards(ctx, discardsBadSectors); err != nil {
		s.discardReplayedState()
		return fmt.Errorf("recover the shards from %q: %w", s.logDirectory, err)
	}
	ctx, s.stopTasks = context.WithCancel(context.WithoutCancel(ctx))
	s.isRecovered.Store(true)
	s.log.StartCompaction(func(segment uint64) error { return s.evacuateSegment(ctx, segment, true) })
	s.tasks.Go(func() { s.runFolds(ctx) })
	s.tasks.Go(func() { s.runUrgentFolds(ctx) })
	s.tasks.Go(func() { s.runTrims(ctx) })
	s.tasks.Go(func() { s.runRecordSaves(ctx) })
	s.tasks.Go(func() { s.runShadowErasures(ctx) })
	return nil
}

// IsRecovered reports whether Recover has succeeded.
func (s *Store) IsRecovered() bool { return s.isRecovered.Load() }

func (o *Options) setDefaults(diskCapacity uint64) {
	if o.MemoryBudget == 0 && o.SegmentSize != 0 {
		o.MemoryBudget = min(computeMemoryBudget(int64(diskCapacity), 0), 4*o.SegmentSize)
	}
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.SegmentSize = cmp.Or(o.SegmentSize, defaultSegmentSize)
	o.BulkBlockCount = cmp.Or(o.BulkBlockCount, defaultBulkBlockCount)
	o.PageBlockCount = min(cmp.Or(o.PageBlockCount, windowSize), windowSize)
	o.OpenFileCount = cmp.Or(o.OpenFileCount, getDefaultOpenFileCount())
	o.FoldConcurrency = max(o.FoldConcurrency, minFoldConcurrency)
	o.SavedBlockCount = cmp.Or(o.SavedBlockCount, int(diskCapacity/undoCapacityDivisor/blockSize))
	o.LastWriteCheckSize = cmp.Or(o.LastWriteCheckSize, defaultLastWriteCheckSize)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.OnFatalError == nil {
		o.OnFatalError = func(error) {}
	}
}

// Close stops the store. Unfolded deltas stay in the log. It must not run during Recover.
func (s *Store) Close() error {
	if !s.IsRecovered() {
		return nil
	}
	s.stopTasks()
	s.tasks.Wait()
	s.descriptors.closeFiles()
	s.dropAllPins()
	defer s.saveRecord(true) // The log's compaction writes shard files too.
	return s.log.Close()
}

// GetCounters returns the store's measurements.
func (s *Store) GetCounters() []wire.Counter {
	if !s.IsRecovered() {
		return nil
	}
	return append(slices.Concat(walwire.GetCounters(s.log, "shard_log"), s.getPinCounters()),
		wire.Counter{Name: "shard_cached_reads", Value: s.counters.cachedReads.Load()},
		wire.Counter{Name: "shard_blocking_reads", Value: s.counters.blockingReads.Load()},
		wire.Counter{Name: "shard_file_reads", Value: s.counters.fileReads.Load()},
		wire.Counter{Name: "shard_read_cache_bytes", Value: uint64(s.readCache.size.Load())},
		wire.Counter{Name: "shard_folds", Value: s.counters.folds.Load()},
		wire.Counter{Name: "shard_file_written_bytes", Value: s.counters.fileWrittenBytes.Load()},
		wire.Counter{Name: "shard_run_written_bytes", Value: s.counters.runWrittenBytes.Load()},
		wire.Counter{Name: "shard_unfolded_bytes", Value: uint64(s.pendingSize.Load())},
		wire.Counter{Name: "shard_unverified_replicas", Value: uint64(s.countUnverifiedShards())},
		wire.Counter{Name: "shard_lost_blocks", Value: s.counters.lostBlocks.Load()},
		wire.Counter{Name: "shard_lowered_versions", Value: s.counters.loweredVersions.Load()},
	)
}

// wrapDiskError adds wire.StatusDiskFull to an error that reports a full disk.
func wrapDiskError(err error) error {
	if wire.IsDiskFullError(err) {
		return fmt.Errorf("%w: %w", wire.StatusDiskFull, err)
	}
	return err
}
