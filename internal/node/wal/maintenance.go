package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/durable"
)

const (
	// The spare space of a log, in segments. It doubles whenever appends use up half of it.
	minSpareSegmentCount     = 3
	minBulkSpareSegmentCount = 1
	maxSpareSegmentCount     = 16
	// maxCreatedFileCount is the number of new files that share one sync of the directory and the manifest.
	maxCreatedFileCount = 2
	// shrinkInterval is the time for which disk space and buffers must be unused before they are freed.
	shrinkInterval = 5 * time.Second
	// busyShrinkInterval replaces it for the files of a log that is not idle. Its size varies with the checkpoints,
	// and a file that is freed and created again delays flushes twice; see journal/node-commit-path.md.
	busyShrinkInterval = 40 * time.Second
	// A log is idle if it grows by less than its segment size divided by idleDivisor in shrinkInterval.
	idleDivisor = 8
	// Surplus files shrink by freeStepSize bytes at a time, with pauses of freePauseFactor times a step's
	// duration. A file system that discards freed blocks stalls flushes meanwhile; see journal/log-space.md.
	freeStepSize    = 1 << 20
	freePauseFactor = 15
	// retryInterval is the time between attempts to grow on a full disk, or to compact after an error.
	retryInterval = 250 * time.Millisecond
)

// runMaintenance releases and prepares segments, so that a flush never has to. It has no timer while the log is idle.
func (l *Log) runMaintenance() {
	var shrinkTimer, freeTimer, retryTimer <-chan time.Time
	var freePause time.Duration
	for {
		if freeTimer == nil && l.pool.hasSurplusFiles() {
			freeTimer = time.After(freePause)
		}
		l.mutex.Lock()
		if retryTimer == nil && l.IsDiskFull() {
			retryTimer = time.After(retryInterval)
		}
		if shrinkTimer == nil && l.hasSurplusLocked() {
			shrinkTimer = time.After(shrinkInterval)
		}
		l.mutex.Unlock()

		var err error
		select {
		case <-l.maintenanceSignal:
			l.adaptSpareTarget()
		case task := <-l.maintenanceTasks:
			task()
		case <-retryTimer:
			retryTimer = nil
		case <-shrinkTimer:
			shrinkTimer = nil
			err = l.freeSurplus()
		case <-freeTimer:
			startTime := time.Now()
			err = l.pool.shrinkSurplusFile()
			freeTimer, freePause = nil, min(freePauseFactor*time.Since(startTime), retryInterval)
		case <-l.stopped:
			return
		}
		if err == nil {
			err = l.maintainSegments()
		}
		if l.stopMaintenance(err) != nil {
			return
		}
	}
}

// stopMaintenance stops the log unless err is nil, and returns the cause.
func (l *Log) stopMaintenance(err error) error {
	if err == nil {
		return nil
	}
	return l.stopLog(fmt.Errorf("maintain log %s: %w", l.pool.directory, err))
}

// runInMaintenance calls task on the maintenance goroutine, which owns the manifest and the pool. No segment is released meanwhile.
func (l *Log) runInMaintenance(task func() error) error {
	result := make(chan error, 1)
	select {
	case l.maintenanceTasks <- func() { result <- task() }:
		return <-result
	case <-l.stopped:
		return l.stopLog(ErrClosed)
	}
}

func (l *Log) getMinSpareTarget() uint64 {
	switch {
	case l.options.IsLazy:
		return 0
	case l.options.IsBulk:
		return minBulkSpareSegmentCount * l.segmentSize
	default:
		return minSpareSegmentCount * l.segmentSize
	}
}

// getMissingSegmentCountLocked returns the number of segments to prepare. It is negative if there are too many.
func (l *Log) getMissingSegmentCountLocked() int {
	targetEnd := l.pending.getEnd()
	if l.spareTarget > 0 || l.statistics.LiveBytes > 0 {
		targetEnd += l.getReserveSize(priorityNormal) + l.spareTarget
	}
	return int(alignUp(targetEnd, l.segmentSize)/l.segmentSize-l.firstSegment) - len(l.segments)
}

func (l *Log) adaptSpareTarget() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.IsDiskFull() && !l.isSpaceLow && l.getPreparedEndLocked() < l.end+l.getReserveSize(priorityNormal)+l.spareTarget/2 {
		l.spareTarget = max(l.spareTarget, min(2*l.spareTarget, maxSpareSegmentCount*l.segmentSize))
	}
}

// maintainSegments releases the dead segments, and prepares segments until there are enough or the disk is full.
func (l *Log) maintainSegments() error {
	l.restoreHeadroom()
	for {
		l.mutex.Lock()
		isChanged := l.releaseSegmentsLocked()
		missingCount, fileCount, end, err := l.getMissingSegmentCountLocked(), len(l.segments), l.end, l.err
		l.mutex.Unlock()
		if isChanged && err == nil {
			// Whatever made the released entries dead must be durable before they are gone.
			err = l.WaitDurable(Sequence(end))
		}
		if err != nil {
			return err
		}
		// A new file would take the space that the headroom has freed.
		if missingCount > 0 && len(l.pool.files) == 0 && !l.hasLostReserve.Load() {
			// Without descriptors the log cannot grow either, so it counts as full until a retry succeeds.
			if err = l.growPool(min(missingCount, maxCreatedFileCount), fileCount); disk.IsDescriptorShortage(err) {
				l.options.Logger.Warn("the log has no descriptor for a new file: raise RLIMIT_NOFILE (ulimit -n)", "error", err)
			} else if err != nil && !durable.IsDiskFullError(err) {
				return err
			}
		}
		files := l.pool.takeFiles(max(missingCount, 0))
		if !isChanged && len(files) == 0 {
			l.setDiskFull(err != nil || l.hasLostReserve.Load())
			return nil
		}
		if err := l.saveManifest(files); err != nil {
			return err
		}
		if err := l.pool.deleteDamagedFiles(); err != nil {
			return err
		}
	}
}

// growPool creates up to count files for a log that has existingCount.
func (l *Log) growPool(count, existingCount int) error {
	if err := l.manifests.reserveSpace(existingCount + count); err != nil {
		return err
	}
	err := l.pool.createFiles(count)
	if !l.options.IsBulk {
		l.mutex.Lock()
		l.statistics.WrittenBytes += uint64(len(l.pool.files)) * l.segmentSize
		l.mutex.Unlock()
	}
	return err
}

// ReclaimIfSpaceIsLow makes the log return the space of its dead entries and spare segments if the disk is nearly full. It does not wait for that.
func (l *Log) ReclaimIfSpaceIsLow() {
	capacity, available, err := l.pool.fileSystem.GetSpace()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSpaceLow = err == nil && available < disk.GetReservedSpace(capacity)
	l.requestCompactionLocked()
}

// setDiskFull records the result of preparing segments, which has used the files that were released before it.
func (l *Log) setDiskFull(isDiskFull bool) {
	l.ReclaimIfSpaceIsLow()
	l.mutex.Lock()
	isChanged := l.isDiskFull.Swap(isDiskFull) != isDiskFull
	l.hasReleasedFiles = false
	l.signalProgressLocked()
	l.requestCompactionLocked()
	l.mutex.Unlock()
	if isChanged && isDiskFull {
		l.options.Logger.Warn("disk is full: the log cannot grow")
	} else if isChanged {
		l.options.Logger.Info("log has enough space again")
	}
}

// releaseSegmentsLocked moves the files of the oldest segments to the pool while
// those have no live entry. It reports whether the manifest has changed.
func (l *Log) releaseSegmentsLocked() (isChanged bool) {
	if !l.isReleasing {
		return false
	}
	for l.isOldestSegmentDeadLocked() {
		if l.pending.start < (l.firstSegment+1)*l.segmentSize {
			// The next flush needs the segment's file. The caller flushes, and then calls again.
			isChanged = true
			break
		}
		l.segments[0].file.residue = residue{segment: l.firstSegment}
		l.firstSegment++
		l.start = max(l.start, l.segments[0].entriesEnd, l.firstSegment*l.segmentSize)
		l.pool.addFile(l.segments[0].file)
		l.copyPadding -= l.segments[0].copyPadding
		l.segments = l.segments[1:]
		l.hasReleasedFiles, isChanged = true, true
	}
	for len(l.runs) > 1 && l.runs[0].durableEnd <= l.start {
		l.runs = l.runs[1:]
	}
	if l.hasDamageFlag && l.start >= l.compactionEnd {
		l.hasDamageFlag, isChanged = false, true
	}
	return isChanged
}

// saveManifest makes the current segments durable, followed by newFiles, and then lets appends use newFiles.
func (l *Log) saveManifest(newFiles []segmentFile) error {
	l.mutex.Lock()
	l.runs[len(l.runs)-1].durableEnd = l.durableEnd
	m := &manifest{
		segmentSize: l.segmentSize, firstSegment: l.firstSegment, start: l.start, runs: slices.Clone(l.runs),
		isDamaged: l.hasDamageFlag, position: l.manifestPosition,
	}
	for index := range l.segments {
		m.fileNumbers = append(m.fileNumbers, l.segments[index].file.number)
	}
	l.mutex.Unlock()
	for _, file := range newFiles {
		m.fileNumbers = append(m.fileNumbers, file.number)
	}
	writtenSize, err := l.manifests.writeCopies(m, l.overwriteExtent)
	if err != nil {
		l.pool.files = append(l.pool.files, newFiles...)
		return err
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range newFiles {
		l.segments = append(l.segments, segment{file: file})
	}
	l.statistics.WrittenBytes += writtenSize
	l.signalProgressLocked()
	return nil
}

func (l *Log) hasSurplusLocked() bool {
	return len(l.pool.files) > 0 || l.spareTarget > l.getMinSpareTarget() || l.getMissingSegmentCountLocked() < 0
}

// freeSurplus starts to free the files, spare segments and buffers that the recent load did not need.
func (l *Log) freeSurplus() error {
	if time.Since(l.unusedCheckTime) >= busyShrinkInterval {
		l.pool.markUnusedFiles()
		l.unusedCheckTime = time.Now()
	}
	l.mutex.Lock()
	isIdle := l.end-l.endAtShrink < l.segmentSize/idleDivisor
	l.endAtShrink = l.end
	if !isIdle && !l.isSpaceLow && !l.IsDiskFull() {
		l.mutex.Unlock()
		return nil
	}
	l.spareTarget, l.freeBatches = l.getMinSpareTarget(), nil
	surplusCount := -l.getMissingSegmentCountLocked()
	for range surplusCount {
		l.pool.addFile(l.removeLastSegmentLocked())
	}
	l.mutex.Unlock()
	if surplusCount > 0 {
		if err := l.saveManifest(nil); err != nil {
			return err
		}
	}
	l.pool.markAllFiles()
	return nil
}

func (l *Log) removeLastSegmentLocked() segmentFile {
	last := len(l.segments) - 1
	file := l.segments[last].file
	l.segments = l.segments[:last]
	return file
}
