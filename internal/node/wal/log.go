// Package wal is a write-ahead log with group commit, random reads and compaction.
//
// The log is one stream of bytes, addressed by position. Segment n holds the
// positions from n times the segment size on, and an entry can span segments. A
// manifest maps segments to files, so reusing a file changes no file system
// metadata, and a flush is one direct write into blocks that already exist.
//
// An entry is live until its owner frees it. Segments are released strictly
// oldest first, and only when all entries appended so far are durable. An owner
// can therefore free an entry as soon as it has appended its replacement, and
// free a tombstone at once: it outlives every entry that precedes it.
package wal

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
)

var (
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("log is closed")
	// ErrReleased reports a read of a freed entry whose segment has been released.
	ErrReleased = errors.New("log entry has been released")
	// ErrOverloaded reports an append that can succeed after WaitForSpace.
	ErrOverloaded = errors.New("log is busy")
	// ErrFull reports an append for which the disk has no space.
	ErrFull = errors.New("log cannot grow")
	// ErrEntryTooLarge reports an entry above MaxEntrySize.
	ErrEntryTooLarge = errors.New("log entry is too large")
	// ErrCorrupt reports an entry that the disk returns with a wrong checksum.
	ErrCorrupt = errors.New("log entry is corrupt")
	// ErrBadSector reports that Open cannot read a few pages that may have entries. It has changed nothing. See Options.DiscardsBadSectors.
	ErrBadSector = errors.New("log has a bad sector")
	// ErrUnreadable reports a failed read. The entry may be intact.
	ErrUnreadable = errors.New("log entry is unreadable")
)

// Options configures a Log.
type Options struct {
	// SegmentSize is the size in bytes of the files of a new log: a multiple of
	// disk.Alignment, or 0 for the default. An existing log keeps its size.
	SegmentSize int64
	// IsBulk skips the zeroing of new files. That halves the bytes written while
	// the log grows, but the first writes to a file also flush metadata.
	IsBulk bool
	// IsLazy prepares no segments, not even the reserve, while the log is idle and has no live entry.
	IsLazy bool
	// WaitsForCompaction makes a full disk count as overload while compaction is about to free enough space.
	// The owner must then call WaitForSpace and AppendBlocking without any lock that its compaction needs.
	WaitsForCompaction bool
	// DiscardsBadSectors makes Open zero the pages that it cannot read, and report the log as damaged. They may have been intact.
	DiscardsBadSectors bool
	// MustExist reports a log that has to be created as damaged.
	MustExist bool
	// ErasureInterval is the unit of the delays of EraseEntries and EraseDeadEntries, or 0 for the default.
	ErasureInterval time.Duration
	Logger          *slog.Logger
	// OnFatalError is called once if an I/O error stops the log. It must not block.
	OnFatalError func(error)
}

// Location is the address of an entry.
type Location struct {
	// Segment and Offset are those of the entry's first byte.
	Segment uint64
	Offset  uint32
	// Size is the length of the slice that was appended.
	Size uint32
}

// Sequence orders the entries of a log: they become durable in ascending order. 0 is always durable.
type Sequence uint64

// Statistics describes a log. The totals count from Open.
type Statistics struct {
	// LiveBytes is the size of the entries that have not been freed.
	LiveBytes uint64
	// UsedBytes is the size of the part of the log that a restart would replay.
	UsedBytes uint64
	// WrittenBytes includes padding, erasure and the zeroing of new files.
	WrittenBytes uint64
	CopiedBytes  uint64
	FlushCount   uint64
	RefusalCount uint64
	// FlushLatency is a moving average, or 0 if the log is idle.
	FlushLatency time.Duration
}

type segment struct {
	file      segmentFile
	liveBytes uint64
	// entriesEnd is the end position of the last entry that starts in the segment.
	entriesEnd uint64
	// copyPadding is the padding of the flushes that end in the segment and contain an entry of AppendCopy.
	copyPadding uint64
}

// Log is a write-ahead log. It is safe for concurrent use.
type Log struct {
	options     Options
	segmentSize uint64
	sectorSize  uint64
	wasDamaged  bool

	// Only the maintenance goroutine uses these while the log is open.
	pool        filePool
	manifests   manifestFiles
	endAtShrink uint64
	// unusedCheckTime is that of the last call of markUnusedFiles.
	unusedCheckTime time.Time
	// manifestPosition is the position of the next manifest.
	manifestPosition Position

	// zeroedEnd is the position up to which cutSegment has zeroed. Only the erasure goroutine uses it.
	zeroedEnd uint64

	maintenanceTasks  chan func()
	erasureSignal     chan struct{}
	flushSignal       chan struct{}
	maintenanceSignal chan struct{}
	compactionSignal  chan struct{}
	// stopped is closed when err is set.
	stopped    chan struct{}
	goroutines sync.WaitGroup
	readCache  readCache

	headroom headroom
	// hasLostReserve is set from an overwrite that has found no space until the headroom is restored.
	hasLostReserve atomic.Bool
	// blockedWriteCount is the number of overwrites that wait for space.
	blockedWriteCount atomic.Int32
	// isRunning is set at the end of Open.
	isRunning bool

	mutex sync.Mutex
	err   error
	// segments are consecutive from firstSegment. The last ones are spare: prepared but not written yet.
	segments     []segment
	firstSegment uint64
	runs         []run
	// copyPadding is the sum of segment.copyPadding.
	copyPadding, liveEntryCount uint64
	// The positions of the oldest entry, after the last entry, and after the last durable entry.
	start, end, durableEnd uint64
	// position is that of the saved manifest.
	position Position
	// mirror is the argument of SetMirror, or nil.
	mirror *PositionMirror
	// pending receives appends while flushing, if it is not nil, is being written.
	pending, flushing *batch
	freeBatches       []*batch
	// spareTarget is the space to keep prepared beyond the reserve. It adapts to the load.
	spareTarget uint64
	// progress, if it is not nil, is closed when an append that was refused may succeed.
	progress   chan struct{}
	isDiskFull atomic.Bool
	// isSpaceLow says that ReclaimIfSpaceIsLow has last found less than disk.GetReservedSpace available. The log then keeps no space that it can return.
	isSpaceLow bool
	// hasReleasedFiles is set from the release of a segment until maintenance has reused its file.
	hasReleasedFiles bool
	// failedCompactionCount counts the latest compactions that have all left live entries.
	failedCompactionCount int
	isClosed              bool
	// isReleasing is set by StartCompaction.
	isReleasing bool
	// hasDamageFlag is saved in the manifest until start has reached compactionEnd.
	hasDamageFlag bool
	// compactionEnd is a position up to which compaction runs whatever it gains.
	compactionEnd uint64
	// nextErasure collects the requests of the current interval.
	nextErasure erasure
	// cut is the position to which cutSegment moves start once liveBytesBeforeCut is 0.
	cut, liveBytesBeforeCut uint64
	statistics              Statistics
	flushTime               time.Time

	flushLatencies latency.Histogram
}

// IsDamaged reports whether Open found that durable entries may be lost. Later
// calls of Open report the same until the owner has called StartCompaction and
// the entries that it appended before are durable.
func (l *Log) IsDamaged() bool { return l.wasDamaged }

// GetEnd returns a Sequence that is at least that of every entry, and grows with each append.
func (l *Log) GetEnd() Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Sequence(l.end)
}

// IsDiskFull reports whether the latest attempt to grow the log has found no space. It takes no lock.
func (l *Log) IsDiskFull() bool { return l.isDiskFull.Load() }

// GetStatistics returns a snapshot of the statistics.
func (l *Log) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	statistics := l.statistics
	statistics.UsedBytes = l.end - l.start
	if l.flushing == nil && time.Since(l.flushTime) > latencyLifetime {
		statistics.FlushLatency = 0
	}
	return statistics
}

// GetFlushLatencies returns the durations of the flushes since Open.
func (l *Log) GetFlushLatencies() latency.Distribution { return l.flushLatencies.GetDistribution() }

// Close flushes the log and closes its files. It returns the error that stopped the log, if there was one.
func (l *Log) Close() error {
	l.mutex.Lock()
	wasClosed, end := l.isClosed, l.end
	l.isClosed = true
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	// A failure of this flush also stops the log, and is returned below.
	_ = l.WaitDurable(Sequence(end))
	err := l.stopLog(ErrClosed)
	l.goroutines.Wait()
	if errors.Is(err, ErrClosed) {
		err = l.recordEnd()
	}
	return errors.Join(err, l.closeFiles())
}

// recordEnd saves the exact end of a stopped log, so that damage to its last batch is not taken for a torn write.
func (l *Log) recordEnd() error {
	if l.durableEnd < l.end {
		// An append raced with Close. The release of a segment may depend on it.
		return nil
	}
	if err := l.saveManifest(nil); err != nil {
		return err
	}
	return errors.Join(l.pool.deleteShrinkingFile(), l.pool.deleteFiles(len(l.pool.files)))
}

func (l *Log) closeFiles() error {
	err := errors.Join(l.manifests.close(), l.headroom.close())
	files := append(l.pool.takeFiles(len(l.pool.files)), l.pool.damagedFiles...)
	files = append(files, l.pool.shrinkingFile)
	for index := range l.segments {
		files = append(files, l.segments[index].file)
	}
	for _, file := range files {
		if file.File != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// stopLog fails all present and future waiters. It returns the cause of the first call.
func (l *Log) stopLog(cause error) error {
	l.mutex.Lock()
	if l.err != nil {
		defer l.mutex.Unlock()
		return l.err
	}
	l.err = cause
	close(l.stopped)
	l.signalProgressLocked()
	waiters := l.pending.waiters
	l.pending.waiters = nil
	l.mutex.Unlock()

	if !errors.Is(cause, ErrClosed) {
		l.options.Logger.Error("log stopped", "error", cause)
		if l.options.OnFatalError != nil {
			l.options.OnFatalError(cause)
		}
	}
	notifyWaiters(waiters, cause)
	return cause
}

func (l *Log) getPosition(location Location) uint64 {
	return location.Segment*l.segmentSize + uint64(location.Offset)
}

// getPreparedEndLocked returns the position after the last segment.
func (l *Log) getPreparedEndLocked() uint64 {
	return (l.firstSegment + uint64(len(l.segments))) * l.segmentSize
}
