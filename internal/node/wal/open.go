package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	defaultSegmentSize     = 4 << 20
	defaultBulkSegmentSize = 8 << 20
	minSegmentSize         = 16 << 10
	maxSegmentSize         = 1 << 30
)

// Open opens or creates the log in directory, and passes each valid entry to
// replay, oldest first. replay must not retain entry. Every replayed entry is
// durable, and is live until it is freed.
func Open(fileSystem disk.FileSystem, directory string, options Options, replay func(location Location, entry []byte) error) (*Log, error) {
	if options.IsBulk {
		options.SegmentSize = cmp.Or(options.SegmentSize, defaultBulkSegmentSize)
	}
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	if size := options.SegmentSize; size < minSegmentSize || size > maxSegmentSize || size%disk.Alignment != 0 {
		return nil, fmt.Errorf("SegmentSize is %d, expected a multiple of %d from %d to %d", size, disk.Alignment, minSegmentSize, maxSegmentSize)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("log", directory)
	l := &Log{
		options:           options,
		sectorSize:        uint64(fileSystem.GetSectorSize()),
		pool:              filePool{fileSystem: fileSystem, directory: directory},
		flushSignal:       make(chan struct{}, 1),
		maintenanceSignal: make(chan struct{}, 1),
		compactionSignal:  make(chan struct{}, 1),
		erasureSignal:     make(chan struct{}, 1),
		maintenanceTasks:  make(chan func()),
		stopped:           make(chan struct{}),
	}
	if err := l.recoverState(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", directory, err), l.closeFiles())
	}
	l.isRunning = true
	l.goroutines.Go(l.runFlusher)
	l.goroutines.Go(l.runMaintenance)
	return l, nil
}

// recoverState has the log to itself, so it and its callees need no lock.
func (l *Log) recoverState(replay func(Location, []byte) error) error {
	if err := l.pool.fileSystem.CreateDirectory(l.pool.directory); err != nil {
		return err
	}
	existingNumbers, err := l.pool.listFileNumbers()
	if err != nil {
		return err
	}
	if err := l.loadManifest(len(existingNumbers) > 0); err != nil {
		return err
	}
	reader := &scanner{log: l}
	if err := l.replayRuns(reader, replay); err != nil {
		return err
	}
	if l.options.DiscardsBadSectors && len(reader.badPages) > 0 {
		l.reportDamage("unreadable pages are given up", "page_count", len(reader.badPages))
	}
	if err := l.beginRun(); err != nil {
		return err
	}
	if err := l.overwriteBadPages(reader.badPages); err != nil {
		return err
	}
	if err := l.removeUnlistedFiles(existingNumbers); err != nil {
		return err
	}
	l.spareTarget = l.getMinSpareTarget()
	return l.maintainSegments()
}

func (l *Log) loadManifest(hasSegmentFiles bool) error {
	m, err := l.manifests.loadLatest(l.pool.fileSystem, l.pool.directory, l.options.Logger)
	if err != nil {
		return err
	}
	if m == nil {
		// Segment 0 does not exist, so the zero Location is never that of an entry.
		m = &manifest{segmentSize: uint64(l.options.SegmentSize), firstSegment: 1, start: uint64(l.options.SegmentSize)}
		if hasSegmentFiles || l.options.MustExist {
			l.reportDamage("no copy of the manifest is valid")
		}
	}
	if m.isDamaged {
		l.reportDamage("an earlier recovery found damage")
	}
	l.segmentSize, l.firstSegment, l.start, l.end, l.runs = m.segmentSize, m.firstSegment, m.start, m.start, m.runs
	l.pool.fileSize, l.position = m.segmentSize, m.position
	if !l.options.IsBulk {
		l.pool.zeros = disk.AllocateAligned(int(min(zeroWriteSize, m.segmentSize)))
		l.pool.pauseAfterWrite = func(startTime time.Time) { l.pauseAfterRequest(startTime, l.isGrowthUrgentLocked) }
	}
	if err := l.openHeadroom(); err != nil {
		return err
	}
	for _, number := range m.fileNumbers {
		file, err := l.pool.openFile(number)
		if err != nil {
			return err
		}
		if file.isDamaged {
			l.reportDamage("a segment file is missing or truncated", "path", l.pool.getPath(number))
		}
		l.segments = append(l.segments, segment{file: file})
		l.pool.nextNumber = max(l.pool.nextNumber, number+1)
	}
	return nil
}

func (l *Log) reportDamage(cause string, attributes ...any) {
	l.wasDamaged, l.hasDamageFlag = true, true
	l.options.Logger.Error("log is damaged: "+cause, attributes...)
}

// beginRun durably ends the last run at the end of the replayed entries and
// starts the next. Its number is part of every checksum, so the remains of a
// torn write are invalid in it.
func (l *Log) beginRun() error {
	l.position = completePosition(l.position, l.end)
	l.manifestPosition = l.position
	next := run{number: l.manifests.revision + 1, start: alignUp(l.end, disk.Alignment)}
	if l.wasDamaged {
		// The run starts in a segment of its own, so that compaction can release all damaged ones.
		next.start = alignUp(l.end, l.segmentSize)
		l.compactionEnd = next.start
		for l.getPreparedEndLocked() > next.start {
			l.pool.addFile(l.removeLastSegmentLocked())
		}
	}
	l.runs = append(slices.DeleteFunc(l.runs, func(r run) bool { return r.durableEnd <= max(r.start, l.start) }), next)
	gapStart, gapEnd := alignUp(l.end, l.sectorSize), alignUp(l.end, disk.Alignment)
	l.end, l.durableEnd, l.pending = next.start, next.start, &batch{start: next.start}
	if err := l.saveManifest(nil); err != nil {
		return err
	}
	// No flush will overwrite what the sectors between the runs hold of a previous segment.
	if err := l.editPiece(gapStart, gapEnd, func(p piece) { clear(p.data) }); err != nil {
		return err
	}
	return l.pool.deleteDamagedFiles()
}

// removeUnlistedFiles deletes the files of unknown content: a crash may have interrupted their creation.
func (l *Log) removeUnlistedFiles(existingNumbers []uint64) error {
	isListed := make(map[uint64]bool)
	for index := range l.segments {
		isListed[l.segments[index].file.number] = true
	}
	for _, file := range l.pool.files {
		isListed[file.number] = true
	}
	for _, number := range existingNumbers {
		l.pool.nextNumber = max(l.pool.nextNumber, number+1)
		if isListed[number] {
			continue
		}
		if err := l.pool.fileSystem.RemoveFile(l.pool.getPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
