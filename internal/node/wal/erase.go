package wal

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// Erasure removes the bytes of dead entries from the files. It waits first, because a
// busy log overwrites them by itself, and serves many requests at once; see journal/erasure.md.
const (
	defaultErasureInterval = 10 * time.Second
	// entryErasureDelay and prefixErasureDelay count intervals. The second outlasts almost all records of a commit log, so that few are copied.
	entryErasureDelay  = 4
	prefixErasureDelay = 8
)

var errLiveEntries = errors.New("compaction has left live entries")

// erasure is the requests of one interval.
type erasure struct {
	// locations are the arguments of EraseEntries.
	locations []Location
	// prefixEnd is the end of the log at the latest call of EraseDeadEntries, or 0.
	prefixEnd uint64
	// firstSegment is the oldest segment at the latest request, or 0 if there was none. The files of all earlier segments are erased.
	firstSegment uint64
	// age counts the intervals since the requests.
	age int
	// isResidueLeft says that the bytes are only in the files of released segments now.
	isResidueLeft bool
}

// EraseEntries overwrites freed entries within a minute, in place, and so copies no live
// entry. It also erases every entry for which IsReleased is true, so the caller may forget those.
func (l *Log) EraseEntries(locations []Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextErasure.locations = append(l.nextErasure.locations, locations...)
	l.requestErasureLocked()
}

// FreeAndErase is Free followed by EraseEntries.
func (l *Log) FreeAndErase(location Location) {
	l.Free(location)
	l.EraseEntries([]Location{location})
}

// EraseDeadEntries erases all entries that have been freed so far, within 100 s. It compacts
// the others if they are still live by then, so it suits a log whose entries are short-lived.
func (l *Log) EraseDeadEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextErasure.prefixEnd = l.end
	l.requestErasureLocked()
}

// IsReleased reports whether the segment of a freed entry has left the log.
func (l *Log) IsReleased(location Location) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return location.Segment < l.firstSegment
}

func (l *Log) requestErasureLocked() {
	if l.nextErasure.firstSegment == 0 {
		channels.Notify(l.erasureSignal)
	}
	l.nextErasure.firstSegment = l.firstSegment
}

// runErasures has no timer while nothing is requested.
func (l *Log) runErasures(compact func(segment uint64) error) {
	interval := cmp.Or(l.options.ErasureInterval, defaultErasureInterval)
	var queue []*erasure
	var timer <-chan time.Time
	for {
		select {
		case <-l.erasureSignal:
			if timer == nil {
				timer = time.After(interval)
			}
		case <-timer:
			timer = time.After(interval)
			if queue = l.advanceErasures(queue, compact); len(queue) == 0 {
				timer = nil
			}
		case <-l.stopped:
			return
		}
	}
}

// advanceErasures does the work of one interval, and returns the unfinished erasures.
func (l *Log) advanceErasures(queue []*erasure, compact func(segment uint64) error) []*erasure {
	l.mutex.Lock()
	if l.nextErasure.firstSegment > 0 {
		queue, l.nextErasure = append(queue, new(l.nextErasure)), erasure{}
	}
	l.mutex.Unlock()
	var err error
	queue = slices.DeleteFunc(queue, func(e *erasure) (isFinished bool) {
		switch e.age++; {
		case err != nil: // The next interval repeats the step.
		case e.isResidueLeft:
			err = l.eraseResidue(e.coversSegment)
			return err == nil
		case e.age > prefixErasureDelay || e.age > entryErasureDelay && e.prefixEnd == 0:
			err = l.removeEntries(e, compact)
			if errors.Is(err, ErrUnreadable) && e.age >= prefixErasureDelay {
				// A bad sector prevents the erasure in place, and would block all later ones.
				e.prefixEnd = uint64(l.GetEnd())
			}
			e.isResidueLeft = err == nil
		}
		return false
	})
	if err != nil && !errors.Is(err, ErrClosed) {
		l.options.Logger.Info("erasure of dead entries is delayed", "error", err)
	}
	return queue
}

// removeEntries erases the entries of e from the segments that are part of the log.
func (l *Log) removeEntries(e *erasure, compact func(segment uint64) error) error {
	if e.prefixEnd > 0 {
		if err := l.removePrefix(e.prefixEnd, compact); err != nil {
			return err
		}
		e.firstSegment = max(e.firstSegment, alignUp(e.prefixEnd, l.segmentSize)/l.segmentSize)
		if len(e.locations) == 0 {
			return nil
		}
	}
	slices.SortFunc(e.locations, func(a, b Location) int { return cmp.Compare(l.getPosition(a), l.getPosition(b)) })
	return l.overwriteEntries(e.locations)
}

// coversSegment reports whether segment held any bytes of e. e.locations is sorted.
func (e *erasure) coversSegment(segment, segmentSize uint64) bool {
	index, _ := slices.BinarySearchFunc(e.locations, segment+1, func(location Location, target uint64) int { return cmp.Compare(location.Segment, target) })
	if index == 0 {
		return segment < e.firstSegment
	}
	last := e.locations[index-1]
	return segment < e.firstSegment || last.Segment+(uint64(last.Offset)+headerSize+uint64(last.Size))/segmentSize >= segment
}

// removePrefix compacts the log until it starts at or after end, and zeroes the bytes before end in its oldest segment.
func (l *Log) removePrefix(end uint64, compact func(segment uint64) error) error {
	err := l.WaitDurable(Sequence(end))
	for err == nil {
		l.mutex.Lock()
		oldest, isComplete := l.firstSegment, l.firstSegment < l.end/l.segmentSize
		if oldest*l.segmentSize >= end || l.zeroedEnd >= end {
			l.mutex.Unlock()
			return nil
		}
		hasLiveEntries := l.segments[0].liveBytes > 0
		l.mutex.Unlock()
		if !isComplete {
			return l.cutSegment(oldest, compact)
		}
		if hasLiveEntries {
			err = compact(oldest)
		}
		err = cmp.Or(err, l.runInMaintenance(func() error {
			if err := l.stopMaintenance(l.maintainSegments()); err != nil || l.IsReleased(Location{Segment: oldest}) {
				return err
			}
			return errLiveEntries
		}))
	}
	return err
}

// cutSegment moves the start of a log that has only one, incomplete segment to its present end.
func (l *Log) cutSegment(segment uint64, compact func(segment uint64) error) error {
	l.mutex.Lock()
	// No release follows these copies, so they must not use the reserve.
	err := l.err
	if l.statistics.LiveBytes > 0 && l.IsDiskFull() {
		err = l.checkSpaceLocked(int(l.statistics.LiveBytes), priorityNormal)
	}
	if l.end/l.segmentSize != segment {
		err = errLiveEntries
	}
	// The rest of the last sector of a batch is padding.
	zeroedEnd := alignUp(l.durableEnd, l.sectorSize)
	l.cut, l.liveBytesBeforeCut = l.end, l.statistics.LiveBytes
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := compact(segment); err != nil {
		return err
	}
	err = l.runInMaintenance(func() error {
		l.mutex.Lock()
		isDead, end := l.liveBytesBeforeCut == 0, l.end
		l.mutex.Unlock()
		if !isDead {
			return errLiveEntries
		}
		if err := l.WaitDurable(Sequence(end)); err != nil {
			return err
		}
		l.mutex.Lock()
		l.start = max(l.start, l.cut)
		l.mutex.Unlock()
		return l.stopMaintenance(l.saveManifest(nil))
	})
	if err == nil {
		err = l.zeroRange(segment*l.segmentSize, zeroedEnd)
	}
	if err == nil {
		l.zeroedEnd = zeroedEnd
	}
	return err
}
