package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// Compaction starts when the dead bytes exceed both terms together. Most entries
// die by themselves within a few segments, and are never copied.
const (
	maxDeadSegmentCount = 4
	maxDeadToLiveRatio  = 3
	// maxLargeDeadSize limits the second term, unless the live bytes are more. Open reads the dead bytes too.
	maxLargeDeadSize = 16 << 30
)

// maxFailedCompactionCount is the number of consecutive failures after which appends no longer wait for
// compaction. A single one is normal: the owner may not have indexed the segment's last entry yet.
const maxFailedCompactionCount = 2

// Free marks an entry as dead. It must be called at most once for a location.
func (l *Log) Free(location Location) {
	size := headerSize + uint64(location.Size)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if location.Segment < l.firstSegment || l.segments[location.Segment-l.firstSegment].liveBytes < size {
		panic(fmt.Sprintf("entry %+v of log %s is freed twice", location, l.pool.directory))
	}
	target := &l.segments[location.Segment-l.firstSegment]
	target.liveBytes -= size
	l.statistics.LiveBytes -= size
	l.liveEntryCount--
	if l.getPosition(location) < l.cut {
		l.liveBytesBeforeCut -= size
	}
	if location.Segment == l.firstSegment && l.isOldestSegmentDeadLocked() || l.options.IsLazy && l.statistics.LiveBytes == 0 {
		channels.Notify(l.maintenanceSignal)
	}
	l.requestCompactionLocked()
}

// StartCompaction starts to release dead segments. It is called once, after the
// owner has freed the dead entries of the replay and has reacted to IsDamaged.
//
// When the oldest segments hold back too much dead space, compact is called on
// a background goroutine. It must free every live entry whose Location.Segment
// is at most segment, usually after AppendCopy. If it fails or leaves some, it
// is called again later.
func (l *Log) StartCompaction(compact func(segment uint64) error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReleasing = true
	if l.firstSegment > 1 {
		l.requestErasureLocked() // The previous process may have left residue.
	}
	channels.Notify(l.maintenanceSignal)
	// The reserve has room for the copies of one segment at a time.
	lock := make(chan struct{}, 1)
	compactExclusively := func(segment uint64) error {
		lock <- struct{}{}
		defer func() { <-lock }()
		return compact(segment)
	}
	l.goroutines.Go(func() { l.runCompaction(compactExclusively) })
	l.goroutines.Go(func() { l.runErasures(compactExclusively) })
}

func (l *Log) requestCompactionLocked() {
	if l.needsCompactionLocked() {
		channels.Notify(l.compactionSignal)
	}
}

// restoreReserveLocked starts a pass over the whole log if appends have used half
// a segment of the reserve. However little the pass gains, nothing else can keep
// fences and checkpoints working while the disk is full.
func (l *Log) restoreReserveLocked() {
	if l.start >= l.compactionEnd && l.end+l.getReserveSize(priorityNormal) > l.getPreparedEndLocked()+l.segmentSize/2 {
		l.compactionEnd = alignDown(l.end, l.segmentSize)
		l.requestCompactionLocked()
	}
}

// needsCompactionLocked reports whether the oldest segment should be compacted.
func (l *Log) needsCompactionLocked() bool {
	if l.firstSegment >= l.end/l.segmentSize || l.segments[0].liveBytes == 0 {
		return false
	}
	return l.start < l.compactionEnd || l.getDeadBytesLocked() > l.getMaxDeadBytesLocked()
}

// getMaxDeadBytesLocked returns the dead bytes above which compaction starts.
func (l *Log) getMaxDeadBytesLocked() uint64 {
	liveBytes := l.statistics.LiveBytes
	maxDeadBytes := maxDeadSegmentCount*l.segmentSize + min(maxDeadToLiveRatio*liveBytes, max(maxLargeDeadSize, liveBytes))
	if l.IsDiskFull() || l.isSpaceLow {
		maxDeadBytes = l.segmentSize/2 + liveBytes/16
	}
	return maxDeadBytes + l.getCopyPaddingLocked()
}

func (l *Log) getDeadBytesLocked() uint64 { return l.end - l.start - l.statistics.LiveBytes }

// getCopyPaddingLocked returns the padding that copying all live entries may add, which does not count as reclaimable.
//
// It expects two flushes for each segment, unless the previous copies have needed more: an owner that waits for each flush, or
// reads slowly, pads each copy to a sector. A pass over an idle log leaves only such padding, so no second pass follows.
func (l *Log) getCopyPaddingLocked() uint64 {
	return max(2*l.statistics.LiveBytes/l.segmentSize*l.sectorSize, min(l.copyPadding, l.liveEntryCount*l.sectorSize))
}

// isOldestSegmentDeadLocked reports whether the oldest segment is complete and has no live entry.
func (l *Log) isOldestSegmentDeadLocked() bool {
	return (l.firstSegment+1)*l.segmentSize <= l.end && l.segments[0].liveBytes == 0
}

func (l *Log) runCompaction(compact func(segment uint64) error) {
	for {
		select {
		case <-l.compactionSignal:
		case <-l.stopped:
			return
		}
		if l.compactOldestSegment(compact) {
			continue
		}
		select {
		case <-time.After(retryInterval):
			channels.Notify(l.compactionSignal)
		case <-l.stopped:
			return
		}
	}
}

// compactOldestSegment reports false if the oldest segment needs compaction and still has live entries.
func (l *Log) compactOldestSegment(compact func(segment uint64) error) bool {
	l.mutex.Lock()
	isNeeded, oldest := l.needsCompactionLocked(), l.firstSegment
	l.mutex.Unlock()
	if !isNeeded {
		return true
	}
	err := compact(oldest)
	l.StartFlush()

	l.mutex.Lock()
	isCompacted, isStopped := l.firstSegment > oldest || l.segments[0].liveBytes == 0, l.err != nil
	if l.failedCompactionCount++; isCompacted {
		l.failedCompactionCount = 0
	}
	l.mutex.Unlock()
	if err != nil && !isStopped && !errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrFull) {
		l.options.Logger.Warn("compaction failed", "segment", oldest, "error", err)
	}
	return isCompacted
}
