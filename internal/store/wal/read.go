package wal

import (
	"errors"
	"fmt"
	"io"

	"github.com/pumice-fleetworks/picket/internal/disk"
	"github.com/pumice-fleetworks/picket/internal/wire"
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
// wire.StatusCorrupt if its checksum is wrong. If the entry has been freed, it
// may wrap ErrReleased.
func (l *Log) Read(location Location) ([]byte, error) {
	data, runNumber, err := l.readBytes(location, 0, headerSize+uint64(location.Size))
	if err != nil {
		return nil, err
	}
	entryHeader, isPlausible := decodeHeader(data, runNumber, l.getPosition(location))
	if !isPlausible || !entryHeader.matchesPayload(data[headerSize:]) {
		return nil, fmt.Errorf("%w: entry %+v of log %s has a wrong checksum", wire.StatusCorrupt, location, l.pool.directory)
	}
	return data[headerSize:], nil
}

// ReadRange is Read for size bytes from offset within the entry. It cannot verify the checksum.
func (l *Log) ReadRange(location Location, offset, size uint32) ([]byte, error) {
	if uint64(offset)+uint64(size) > uint64(location.Size) {
		return nil, fmt.Errorf("%w: %d bytes at offset %d exceed entry %+v", wire.StatusInvalid, size, offset, location)
	}
	data, _, err := l.readBytes(location, headerSize+uint64(offset), uint64(size))
	return data, err
}

// readBytes returns size bytes at offset from the header of an entry, and the number of the entry's run.
func (l *Log) readBytes(location Location, offset, size uint64) (data []byte, runNumber uint64, err error) {
	entryPosition := l.getPosition(location)
	position := entryPosition + offset
	alignedStart := alignDown(position, l.sectorSize)
	buffer := disk.AllocateAligned(int(alignUp(position+size, l.sectorSize) - alignedStart))
	data = buffer[position-alignedStart:][:size:size]

	l.mutex.Lock()
	if err := l.checkReadableLocked(location); err != nil {
		l.mutex.Unlock()
		return nil, 0, err
	}
	for _, candidate := range l.runs {
		if candidate.start <= entryPosition {
			runNumber = candidate.number
		}
	}
	for _, unflushed := range [...]*batch{l.pending, l.flushing} {
		if unflushed != nil && entryPosition >= unflushed.start {
			copy(data, unflushed.data[position-unflushed.start:])
			l.mutex.Unlock()
			return data, runNumber, nil
		}
	}
	extents := l.appendExtentsLocked(nil, alignedStart, buffer)
	l.mutex.Unlock()

	readErr := readExtents(extents)

	// The file may have been reused or closed during the read.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkReadableLocked(location); err != nil {
		return nil, 0, err
	}
	if readErr != nil {
		return nil, 0, fmt.Errorf("read entry %+v of log %s: %w", location, l.pool.directory, readErr)
	}
	return data, runNumber, nil
}

func (l *Log) checkReadableLocked(location Location) error {
	if location.Segment < l.firstSegment {
		return fmt.Errorf("%w: %+v", ErrReleased, location)
	}
	return l.err
}
