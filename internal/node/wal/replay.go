package wal

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const maxScanWindowSize = 1 << 20

// scanner reads a log sequentially during Open.
type scanner struct {
	log         *Log
	readAhead   readAhead
	window      []byte
	windowStart uint64
	// durableEnd is that of the current run in the manifest.
	durableEnd uint64
	badPages   []badPage
	// skippedErr is the failure of a read that the scanner has taken to be beyond the end of the log.
	skippedErr error
}

// readBytes returns size bytes at position, which are valid until the next call.
func (s *scanner) readBytes(position, size uint64) ([]byte, error) {
	if position < s.windowStart || position+size > s.windowStart+uint64(len(s.window)) {
		if position < s.windowStart {
			s.readAhead.discardChunks()
		}
		s.windowStart = alignDown(position, disk.Alignment)
		windowEnd := min(alignUp(position+max(size, min(maxScanWindowSize, s.log.segmentSize)), disk.Alignment), s.log.getPreparedEndLocked())
		windowSize := int(windowEnd - s.windowStart)
		if windowSize > cap(s.window) {
			s.window = disk.AllocateAligned(windowSize)
		}
		s.window = s.window[:windowSize]
		if s.readAhead.readAt(s.log, s.window, s.windowStart) != nil {
			if err := s.readWindowByPages(); err != nil {
				return nil, err
			}
		}
	}
	data := s.window[position-s.windowStart:][:size]
	if s.log.options.DiscardsBadSectors {
		s.clearBadPages()
		return data, nil
	}
	return data, s.findBadPage(position, size)
}

// readEntry returns the unverified entry at position with its header, or nil unless that is plausible and the entry ends by limit.
func (s *scanner) readEntry(runNumber, position, limit uint64) (h header, data []byte, err error) {
	if data, err = s.readBytes(position, headerSize); err != nil {
		return header{}, nil, err
	}
	h, isPlausible := decodeHeader(data, runNumber, position)
	if !isPlausible || position+headerSize+uint64(h.size) > limit {
		return header{}, nil, nil
	}
	data, err = s.readBytes(position, headerSize+uint64(h.size))
	return h, data, err
}

// findEntry returns the first valid entry that ends by limit and starts at
// position or at a later sector boundary. payload is nil if there is none.
func (s *scanner) findEntry(runNumber, position, limit uint64) (entryPosition uint64, h header, payload []byte, err error) {
	for ; position+headerSize <= limit; position = alignUp(position+1, disk.MinSectorSize) {
		h, data, err := s.readEntry(runNumber, position, limit)
		if err != nil {
			if err := s.skipUnreadableEntry(position, err); err != nil {
				return 0, header{}, nil, err
			}
			continue
		} else if data == nil {
			continue
		}
		payload := data[headerSize:]
		if h.matchesPayload(payload) {
			// No checksum covers the mark, so it may be corruption. If not, the entry is as harmless as before its erasure began.
			h.isErased = false
			return position, h, payload, nil
		}
		// Only its tag identifies an erased entry, so it must directly follow a valid one, and be known as durable.
		isExpected := position <= s.log.end+h.getPaddingSize() && position+uint64(len(data)) <= s.durableEnd
		if h.isErased && isExpected && hasZeroedSector(payload, position+headerSize) {
			return position, h, payload, nil
		}
	}
	return 0, header{}, nil, nil
}

// hasZeroedSector reports whether the bytes that payload, which starts at position, has in any one sector are zeros.
func hasZeroedSector(payload []byte, position uint64) bool {
	for len(payload) > 0 {
		size := min(alignUp(position+1, disk.MinSectorSize)-position, uint64(len(payload)))
		if isZero(payload[:size]) {
			return true
		}
		payload, position = payload[size:], position+size
	}
	return false
}

// replayRuns replays all runs and leaves l.end after the last valid entry.
func (l *Log) replayRuns(reader *scanner, replay func(Location, []byte) error) error {
	defer reader.readAhead.discardChunks()
	for index := range l.runs {
		current := &l.runs[index]
		limit := current.durableEnd
		if index == len(l.runs)-1 {
			limit = l.getPreparedEndLocked()
		}
		l.end, reader.durableEnd = max(l.end, current.start), current.durableEnd
		if err := l.replayRun(reader, current.number, limit, replay); err != nil {
			return err
		}
		if l.end < current.durableEnd {
			l.reportDamage("entries are missing", "start", l.end, "end", current.durableEnd)
		} else if err := l.syncRange(max(current.durableEnd, l.start), l.end); err != nil {
			return err
		}
		current.durableEnd = l.end
	}
	return nil
}

func (l *Log) replayRun(reader *scanner, runNumber, limit uint64, replay func(Location, []byte) error) error {
	for searchStart := l.end; ; {
		position, h, payload, err := reader.findEntry(runNumber, searchStart, limit)
		if payload == nil {
			return err
		}
		searchStart = position + headerSize + uint64(h.size)
		if position > l.end+h.getPaddingSize() {
			// A torn write can leave any part of its batch. But a batch is written
			// only when the previous one is durable, so a gap before it is damage.
			if !h.isFirstInBatch() {
				continue
			}
			l.reportDamage("entries are missing", "start", l.end, "end", position)
		}
		if reader.skippedErr != nil {
			return fmt.Errorf("%w: %w", ErrBadSector, reader.skippedErr)
		}
		l.end = searchStart
		location := l.addEntryLocked(position, h.size)
		if h.isErased {
			err = l.replayErasedEntry(location, payload)
		} else {
			err = replay(location, payload)
		}
		if err != nil {
			return fmt.Errorf("replay entry %+v: %w", location, err)
		}
	}
}

// replayErasedEntry resumes an erasure that has ended within the payload.
func (l *Log) replayErasedEntry(location Location, payload []byte) error {
	if l.Free(location); isZero(payload) {
		return nil
	}
	l.EraseEntries([]Location{location})
	return l.syncRange(l.getPosition(location), l.getPosition(location)+headerSize)
}

// syncRange makes replayed entries durable: a process that was killed during a flush can leave them in the disk's cache.
func (l *Log) syncRange(start, end uint64) error {
	for position := start; position < end; position = alignUp(position+1, l.segmentSize) {
		if file := l.segments[position/l.segmentSize-l.firstSegment].file; file.File != nil {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	return nil
}
