package wal

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// maxSpanGapSize is about what a disk transfers in the time of one more request.
	maxSpanGapSize = 64 << 10
	maxSpanSize    = 1 << 20
)

// extent is the part of an I/O buffer that belongs to one file.
type extent struct {
	file   disk.File
	offset int64
	data   []byte
}

// appendExtentsLocked splits data, which belongs at position, at segment boundaries.
func (l *Log) appendExtentsLocked(extents []extent, position uint64, data []byte) []extent {
	for len(data) > 0 {
		offset := position % l.segmentSize
		size := min(uint64(len(data)), l.segmentSize-offset)
		file := l.segments[position/l.segmentSize-l.firstSegment].file.File
		extents = append(extents, extent{file: file, offset: int64(offset), data: data[:size]})
		position, data = position+size, data[size:]
	}
	return extents
}

// readExtents fills the extents, with zeros where a file is missing or truncated.
func readExtents(extents []extent) error {
	for _, part := range extents {
		var size int
		if part.file != nil {
			var err error
			if size, err = part.file.ReadAt(part.data, part.offset); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
		clear(part.data[size:])
	}
	return nil
}

// Read returns the entry at location, flushed or not. The error wraps
// ErrCorrupt or ErrUnreadable if the disk fails to return it intact. If the entry has been freed, it
// may wrap ErrReleased.
func (l *Log) Read(location Location) ([]byte, error) {
	data, err := l.readBytes(location, headerSize+uint64(location.Size), nil)
	if err != nil {
		return nil, err
	}
	return l.verifyEntry(location, data)
}

// ReadEntries yields the result of Read for each location. Entries that are
// ascending and close to each other share one disk read and one buffer. The caller must not modify them.
func (l *Log) ReadEntries(locations []Location) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for remaining := locations; len(remaining) > 0; {
			if entry, isCached := l.readCachedEntry(remaining[0]); isCached {
				if remaining = remaining[1:]; !yield(entry, nil) {
					return
				}
				continue
			}
			count, size := l.measureSpan(remaining, maxSpanGapSize, maxSpanSize)
			if !l.yieldSpan(remaining[:count], size, nil, yield) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

// ReadEntriesToCompact is ReadEntries for the function of StartCompaction. It bypasses the cache, and
// pauses between small reads, so the caller must hold no lock. An entry is valid only until the next one.
func (l *Log) ReadEntriesToCompact(locations []Location) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var buffer []byte
		for remaining := locations; len(remaining) > 0; {
			if buffer == nil {
				buffer = disk.AllocateAligned(disk.MaxBackgroundIOSize)
			}
			// A read starts at the sector of its first entry.
			count, size := l.measureSpan(remaining, maxSpanGapSize, disk.MaxBackgroundIOSize-l.sectorSize)
			startTime := time.Now()
			if !l.yieldSpan(remaining[:count], size, buffer, yield) {
				return
			}
			l.pauseAfterRequest(startTime, l.isCompactionUrgentLocked)
			remaining = remaining[count:]
		}
	}
}

// yieldSpan reads the entries of a result of measureSpan, into buffer if they fit. It returns false if yield does.
func (l *Log) yieldSpan(locations []Location, size uint64, buffer []byte, yield func([]byte, error) bool) bool {
	span, spanErr := l.readBytes(locations[0], size, buffer)
	for _, location := range locations {
		var entry []byte
		var err error
		if spanErr == nil {
			entry, err = l.verifyEntry(location, span[l.getPosition(location)-l.getPosition(locations[0]):])
		} else {
			entry, err = l.Read(location)
		}
		if !yield(entry, err) {
			return false
		}
	}
	return true
}

// measureSpan returns how many of the first locations one read should cover, and the size of that read.
func (l *Log) measureSpan(locations []Location, maxGapSize, maxSize uint64) (count int, size uint64) {
	l.mutex.Lock()
	durableEnd := l.durableEnd
	l.mutex.Unlock()
	start := l.getPosition(locations[0])
	end := start + headerSize + uint64(locations[0].Size)
	for count = 1; count < len(locations); count++ {
		nextStart := l.getPosition(locations[count])
		nextEnd := nextStart + headerSize + uint64(locations[count].Size)
		if nextStart < end || nextStart > end+maxGapSize || nextEnd > min(start+maxSize, durableEnd) {
			break
		}
		end = nextEnd
	}
	return count, end - start
}

// verifyEntry returns the payload of the entry with which data starts.
func (l *Log) verifyEntry(location Location, data []byte) ([]byte, error) {
	position := l.getPosition(location)
	var runNumber uint64
	l.mutex.Lock()
	for _, candidate := range l.runs {
		if candidate.start <= position {
			runNumber = candidate.number
		}
	}
	err := l.checkReadableLocked(location)
	l.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	payload := data[headerSize:][:location.Size:location.Size]
	if entryHeader, isPlausible := decodeHeader(data, runNumber, position); !isPlausible || !entryHeader.matchesPayload(payload) {
		return nil, fmt.Errorf("%w: entry %+v of log %s has a wrong checksum", ErrCorrupt, location, l.pool.directory)
	}
	return payload, nil
}

// readBytes returns size bytes from the header of an entry on, in the aligned buffer if they fit. They are all durable or all in one batch.
func (l *Log) readBytes(location Location, size uint64, buffer []byte) ([]byte, error) {
	position := l.getPosition(location)
	alignedStart := alignDown(position, l.sectorSize)
	alignedSize := int(alignUp(position+size, l.sectorSize) - alignedStart)
	if len(buffer) < alignedSize {
		buffer = disk.AllocateAligned(alignedSize)
	}
	buffer = buffer[:alignedSize]
	data := buffer[position-alignedStart:][:size:size]

	l.mutex.Lock()
	if err := l.checkReadableLocked(location); err != nil {
		l.mutex.Unlock()
		return nil, err
	}
	for _, unflushed := range [...]*batch{l.pending, l.flushing} {
		if unflushed != nil && position >= unflushed.start {
			copy(data, unflushed.data[position-unflushed.start:])
			l.mutex.Unlock()
			return data, nil
		}
	}
	extents := l.appendExtentsLocked(nil, alignedStart, buffer)
	l.mutex.Unlock()

	readErr := readExtents(extents)

	// The file may have been reused or closed during the read.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkReadableLocked(location); err != nil {
		return nil, err
	}
	if readErr != nil {
		return nil, fmt.Errorf("%w: read entry %+v of log %s: %w", ErrUnreadable, location, l.pool.directory, readErr)
	}
	return data, nil
}

func (l *Log) checkReadableLocked(location Location) error {
	if location.Segment < l.firstSegment {
		return fmt.Errorf("%w: %+v", ErrReleased, location)
	}
	return l.err
}
