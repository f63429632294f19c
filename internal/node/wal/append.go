package wal

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// maxPendingSize bounds the bytes that wait for the next flush.
const maxPendingSize = 2 * MaxEntrySize

// priority decides how much of the reserve an append may use.
type priority uint8

const (
	priorityNormal priority = iota
	priorityRecovery
	priorityReserved
	// Compaction has the last of the reserve to itself, because it is what restores the reserve.
	priorityCopy
)

// Append copies entry to memory and never blocks. The entry is durable once a
// later flush has reached the returned sequence. The error wraps
// ErrOverloaded if flushing, preparing or reclaiming segments lags
// behind, and ErrFull if only the reserve is left.
func (l *Log) Append(entry []byte) (Location, Sequence, error) {
	return l.appendEntry(entry, priorityNormal)
}

// AppendRecovery is Append for an entry of any size without which a recovery cannot end. It leaves space for AppendReserved.
func (l *Log) AppendRecovery(entry []byte) (Location, Sequence, error) {
	return l.appendEntry(entry, priorityRecovery)
}

// AppendReserved is Append for small entries that must succeed under overload and on a full disk.
func (l *Log) AppendReserved(entry []byte) (Location, Sequence, error) {
	return l.appendEntry(entry, priorityReserved)
}

// AppendCopy is Append for compaction. It may use all of the reserve.
func (l *Log) AppendCopy(entry []byte) (Location, Sequence, error) {
	return l.appendEntry(entry, priorityCopy)
}

// AppendBlocking is Append, but waits instead of failing with ErrOverloaded.
func (l *Log) AppendBlocking(entry []byte) (Location, Sequence, error) {
	for {
		if err := l.WaitForSpace(len(entry)); err != nil {
			return Location{}, 0, err
		}
		if location, sequence, err := l.Append(entry); !errors.Is(err, ErrOverloaded) {
			return location, sequence, err
		}
	}
}

func (l *Log) appendEntry(entry []byte, level priority) (Location, Sequence, error) {
	if len(entry) > MaxEntrySize {
		return Location{}, 0, fmt.Errorf("%w: %d bytes, expected at most %d", ErrEntryTooLarge, len(entry), MaxEntrySize)
	}
	entryHeader := header{size: uint32(len(entry)), payloadHash: xxh3.Hash(entry)}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.IsDiskFull() && (level == priorityReserved || level == priorityRecovery) {
		l.restoreReserveLocked()
	}
	if err := l.checkSpaceLocked(len(entry), level); err != nil {
		l.statistics.RefusalCount++
		return Location{}, 0, err
	}
	position := l.pending.getEnd()
	if len(l.pending.data) == 0 {
		entryHeader.link = uint16(position-l.end) + 1
	}
	destination := l.pending.extendData(headerSize + len(entry))
	encodeHeader(destination, entryHeader, l.runs[len(l.runs)-1].number, position)
	copy(destination[headerSize:], entry)
	if level == priorityCopy {
		l.statistics.CopiedBytes += uint64(len(destination))
		l.pending.hasCopy = true
	}

	previousEnd := l.end
	l.end = l.pending.getEnd()
	location := l.addEntryLocked(position, entryHeader.size)
	if previousEnd/l.segmentSize != l.end/l.segmentSize {
		channels.Notify(l.maintenanceSignal)
		l.requestCompactionLocked()
	}
	return location, Sequence(l.end), nil
}

// addEntryLocked accounts for a live entry.
func (l *Log) addEntryLocked(position uint64, size uint32) Location {
	location := Location{Segment: position / l.segmentSize, Offset: uint32(position % l.segmentSize), Size: size}
	target := &l.segments[location.Segment-l.firstSegment]
	target.liveBytes += headerSize + uint64(size)
	target.entriesEnd = position + headerSize + uint64(size)
	l.statistics.LiveBytes += headerSize + uint64(size)
	l.liveEntryCount++
	return location
}

// getReserveSize returns the prepared space that an append of the priority must leave.
func (l *Log) getReserveSize(level priority) uint64 {
	switch level {
	case priorityCopy:
		return 0
	case priorityReserved:
		return l.segmentSize + l.segmentSize/4
	case priorityRecovery:
		return 2*l.segmentSize - l.segmentSize/4
	default:
		// Compacting a segment takes one of these until that segment is released.
		return 3 * l.segmentSize
	}
}

// checkSpaceLocked returns nil if an entry of size bytes can be appended, and otherwise asks for space.
func (l *Log) checkSpaceLocked(size int, level priority) error {
	if l.err != nil {
		return l.err
	}
	if l.lacksHeadroom(level) {
		return fmt.Errorf("%w: an overwrite of its files has found no space", ErrFull)
	}
	if level != priorityReserved && len(l.pending.data)+size > maxPendingSize {
		channels.Notify(l.flushSignal)
		return fmt.Errorf("%w: %d log bytes are waiting for a flush", ErrOverloaded, len(l.pending.data))
	}
	requiredSize := headerSize + uint64(size)
	requiredEnd, preparedEnd := l.pending.getEnd()+requiredSize+l.getReserveSize(level), l.getPreparedEndLocked()
	if requiredEnd <= preparedEnd {
		// Only an ordinary append waits for the space of the reserve, which it so keeps for the others.
		if level != priorityNormal {
			requiredEnd -= l.getReserveSize(level)
		}
		return l.allocateHolesLocked(requiredEnd)
	}
	l.spareTarget = max(l.spareTarget, 2*requiredSize)
	switch {
	case !l.IsDiskFull():
		channels.Notify(l.maintenanceSignal)
		return fmt.Errorf("%w: no log segment is prepared for an entry of %d bytes", ErrOverloaded, size)
	case l.isReclaimingLocked(requiredEnd-preparedEnd, level):
		// Waking maintenance here would make it wake WaitForSpace, in a busy loop.
		return fmt.Errorf("%w: it is reclaiming space for an entry of %d bytes", ErrOverloaded, size)
	default:
		return fmt.Errorf("%w for an entry of %d bytes", ErrFull, size)
	}
}

// isReclaimingLocked reports whether the log is about to reuse its own space for an append that lacks missingSize bytes.
// WaitForSpace notices a change of the result within retryInterval, because maintenance polls a full disk.
func (l *Log) isReclaimingLocked(missingSize uint64, level priority) bool {
	if !l.isReleasing {
		return false
	}
	if l.hasReleasedFiles || l.isOldestSegmentDeadLocked() {
		return true
	}
	return l.options.WaitsForCompaction && level != priorityCopy && l.failedCompactionCount < maxFailedCompactionCount &&
		l.needsCompactionLocked() && l.getDeadBytesLocked() >= missingSize+l.getCopyPaddingLocked()
}

// WaitForSpace blocks while Append of size bytes would fail with
// ErrOverloaded, and returns any other error that it would fail with.
// It reserves nothing, so a concurrent append can take the space.
func (l *Log) WaitForSpace(size int) error {
	for {
		l.mutex.Lock()
		err := l.checkSpaceLocked(min(size, MaxEntrySize), priorityNormal)
		if !errors.Is(err, ErrOverloaded) {
			l.mutex.Unlock()
			return err
		}
		if l.progress == nil {
			l.progress = make(chan struct{})
		}
		progress := l.progress
		l.mutex.Unlock()
		<-progress
	}
}

func (l *Log) signalProgressLocked() {
	if l.progress != nil {
		close(l.progress)
		l.progress = nil
	}
}
