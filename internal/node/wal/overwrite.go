package wal

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

// flushSlotRetryDelay is the pause of eraseResidue after it has found a flush in progress.
const flushSlotRetryDelay = time.Millisecond

// residue is what a recycled file may still hold of its previous segment.
type residue struct {
	// segment is 0 if the file holds nothing.
	segment uint64
	// zeroedSize is the length of the prefix of the file that has no residue.
	zeroedSize uint64
}

// unknownSegment is residue.segment for a file that an earlier process has recycled.
const unknownSegment = ^uint64(0)

// piece is the bytes of the log from position start on.
type piece struct {
	start uint64
	data  []byte
}

// getBytes returns those of the positions from start to end that are in the piece.
func (p piece) getBytes(start, end uint64) []byte {
	getOffset := func(position uint64) uint64 { return min(max(position, p.start)-p.start, uint64(len(p.data))) }
	return p.data[getOffset(start):getOffset(end)]
}

// overwriteEntries zeroes the payloads at locations, which are ascending, and the rest of the last released entry.
func (l *Log) overwriteEntries(locations []Location) error {
	// Whatever has replaced the entries must be durable first. Replay accepts erasedMark only below the manifest's durable end.
	err := l.WaitDurable(l.GetEnd())
	if err == nil && len(locations) > 0 && !l.IsReleased(locations[len(locations)-1]) {
		err = l.runInMaintenance(func() error { return l.stopMaintenance(l.saveManifest(nil)) })
	}
	for len(locations) > 0 && err == nil {
		count, size := l.measureSpan(locations, disk.Alignment, maxSpanSize)
		err, locations = l.overwriteSpan(locations[:count], size), locations[count:]
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	segmentStart, start := l.firstSegment*l.segmentSize, l.start
	l.mutex.Unlock()
	return l.zeroRange(segmentStart, start)
}

// overwriteSpan erases entries that lie within size bytes. A mark is one byte, and is
// durable before its payload changes, so each entry is valid or erased after a torn write.
func (l *Log) overwriteSpan(locations []Location, size uint64) error {
	start := l.getPosition(locations[0])
	err := l.editRange(start, l.getPosition(locations[len(locations)-1])+headerSize, func(p piece) {
		for _, location := range locations {
			position := l.getPosition(location) + erasedMarkOffset
			copy(p.getBytes(position, position+1), []byte{erasedMark})
		}
	})
	if err != nil {
		return err
	}
	return l.editRange(start, start+size, func(p piece) {
		for _, location := range locations {
			position := l.getPosition(location) + headerSize
			clear(p.getBytes(position, position+uint64(location.Size)))
		}
	})
}

func (l *Log) zeroRange(start, end uint64) error {
	return l.editRange(start, end, func(p piece) { clear(p.getBytes(start, end)) })
}

// editRange rewrites the durable positions from start to end in pieces, and calls edit for each.
func (l *Log) editRange(start, end uint64, edit func(piece)) error {
	for start < end {
		pieceStart := alignDown(start, l.sectorSize)
		pieceEnd := min(pieceStart+zeroWriteSize, alignUp(end, l.sectorSize), alignUp(pieceStart+1, l.segmentSize))
		if err := l.runInMaintenance(func() error { return l.editPiece(pieceStart, pieceEnd, edit) }); err != nil {
			return err
		}
		start = pieceEnd
	}
	return nil
}

// editPiece does nothing if the segment of the sectors from start to end is released, or edit changes no byte.
func (l *Log) editPiece(start, end uint64, edit func(piece)) error {
	if start >= end || l.IsReleased(Location{Segment: start / l.segmentSize}) {
		return nil
	}
	data := disk.AllocateAligned(int(end - start))
	l.mutex.Lock()
	extents := l.appendExtentsLocked(nil, start, data)
	l.mutex.Unlock()
	if err := readExtents(extents); err != nil {
		// An edit that zeroes every byte needs no earlier content, and the write replaces a bad sector.
		copy(data, bytes.Repeat([]byte{1}, len(data)))
		if edit(piece{start, data}); !isZero(data) {
			return fmt.Errorf("%w: positions %d to %d of log %s: %w", ErrUnreadable, start, end, l.pool.directory, err)
		}
		return l.writeErasedExtent(extents[0])
	}
	original := bytes.Clone(data)
	if edit(piece{start, data}); extents[0].file == nil || bytes.Equal(data, original) {
		return nil
	}
	return l.writeErasedExtent(extents[0])
}

// writeErasedExtent stops the log after an I/O error, as a failed flush does.
func (l *Log) writeErasedExtent(part extent) error {
	if !l.isRunning {
		return l.overwriteExtent(part) // Unlike an erasure, Open cannot be postponed.
	}
	if _, err := part.file.WriteAt(part.data, part.offset); durable.IsDiskFullError(err) {
		return err
	} else if err != nil {
		return l.stopMaintenance(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.statistics.WrittenBytes += uint64(len(part.data))
	return nil
}

// eraseResidue zeroes what recycled files hold of the selected segments.
func (l *Log) eraseResidue(isSelected func(segment, segmentSize uint64) bool) (err error) {
	buffer := disk.AllocateAligned(zeroWriteSize)
	for isFinished := false; !isFinished && err == nil; {
		isDeferred := false
		err = l.runInMaintenance(func() (err error) {
			file, segment := l.findResidue(isSelected)
			if isFinished = file == nil; !isFinished {
				isDeferred, err = l.zeroResidue(file, segment, buffer)
			}
			return err
		})
		if isDeferred {
			time.Sleep(flushSlotRetryDelay)
		}
	}
	return err
}

// findResidue returns a file with residue of a selected segment, or nil, and its present segment, or 0 if it is in the pool.
func (l *Log) findResidue(isSelected func(segment, segmentSize uint64) bool) (file *segmentFile, segment uint64) {
	hasResidue := func(file segmentFile) bool {
		previous := file.residue.segment
		return file.File != nil && previous != 0 && file.residue.zeroedSize < l.segmentSize && (previous == unknownSegment || isSelected(previous, l.segmentSize))
	}
	if index := slices.IndexFunc(l.pool.files, hasResidue); index >= 0 {
		return &l.pool.files[index], 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Appends may overwrite the first spare segments while the last ones are zeroed.
	for index := len(l.segments) - 1; index >= 0 && l.firstSegment+uint64(index) >= l.pending.start/l.segmentSize; index-- {
		if hasResidue(l.segments[index].file) {
			return &l.segments[index].file, l.firstSegment + uint64(index)
		}
	}
	return nil, 0
}

// zeroResidue erases the next piece of the results of findResidue, unless a flush may be writing there.
func (l *Log) zeroResidue(file *segmentFile, segment uint64, buffer []byte) (isDeferred bool, err error) {
	start, end := file.residue.zeroedSize, min(file.residue.zeroedSize+zeroWriteSize, l.segmentSize)
	data := buffer[:end-start]
	// A piece that cannot be read is overwritten too.
	if readExtents([]extent{{file.File, int64(start), data}}) != nil || !isZero(data) {
		if segment != 0 {
			flushedEnd, isSuspended := l.suspendFlushes()
			if !isSuspended {
				return true, nil
			}
			defer l.resumeFlushes()
			segmentStart := segment * l.segmentSize
			start = max(segmentStart+start, flushedEnd) - segmentStart
		}
		if clear(data); start < end {
			err = l.writeErasedExtent(extent{file.File, int64(start), data[:end-start]})
		}
	}
	file.residue.zeroedSize = end
	return false, err
}

// suspendFlushes keeps the next flush from starting until resumeFlushes, and returns its position. It fails during a flush.
func (l *Log) suspendFlushes() (flushedEnd uint64, isSuspended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.flushing != nil {
		return 0, false
	}
	l.flushing = &batch{start: l.pending.start}
	return l.pending.start, true
}

func (l *Log) resumeFlushes() {
	l.mutex.Lock()
	waiters, err := l.flushing.waiters, l.err
	if l.flushing = nil; err == nil {
		l.pending.waiters, waiters = append(l.pending.waiters, waiters...), nil
	}
	l.mutex.Unlock()
	notifyWaiters(waiters, err)
	l.StartFlush()
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
