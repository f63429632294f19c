package wal

import "time"

// A flush waits for the disk requests that precede it, and a commit waits for several flushes and reads. Background
// work that is not urgent therefore pauses after each request, so that a commit meets at most one; see journal/commit-tail.md.
const (
	// requestPauseFactor is the ratio of a pause to the duration of its request.
	requestPauseFactor = 4
	maxRequestPause    = 5 * time.Millisecond
)

// pauseAfterRequest follows a background request that began at startTime. It returns at once if isUrgentLocked reports true.
func (l *Log) pauseAfterRequest(startTime time.Time, isUrgentLocked func() bool) {
	pause := min(requestPauseFactor*time.Since(startTime), maxRequestPause)
	l.mutex.Lock()
	isUrgent := l.isClosed || l.IsDiskFull() || l.isSpaceLow || isUrgentLocked()
	l.mutex.Unlock()
	if !isUrgent {
		time.Sleep(pause)
	}
}

// isCompactionUrgentLocked is false only while the dead bytes are near their limit.
// With fewer, the compaction is for an erasure, which has a deadline. With more, it is slower than the appends.
func (l *Log) isCompactionUrgentLocked() bool {
	deadBytes, maxDeadBytes := l.getDeadBytesLocked(), l.getMaxDeadBytesLocked()
	return l.start < l.compactionEnd || deadBytes < maxDeadBytes/2 || deadBytes > maxDeadBytes*3/2
}

// isGrowthUrgentLocked reports whether the log is being opened, or lacks more than half a segment of its spare space.
func (l *Log) isGrowthUrgentLocked() bool {
	return !l.isReleasing || l.getPreparedEndLocked()+l.segmentSize/2 < l.end+l.getReserveSize(priorityNormal)+l.spareTarget
}
