package diskcache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// ReadTimeout is the time after which a read is a miss.
	ReadTimeout = 20 * time.Millisecond
	// No read starts until an abandoned one has ended, and then for backoffFactor times its duration, up to maxBackoff.
	backoffFactor = 4
	maxBackoff    = 5 * time.Second
	// maxPendingCount is the number of file reads from which no further Read starts, so that scans cause no timeouts.
	maxPendingCount = 512
)

// readScheduler runs the reads on a goroutine of its own, because even their submission can block on a hung disk.
type readScheduler struct {
	hasWork      chan struct{}
	timeoutCount atomic.Uint64

	mutex sync.Mutex
	// added has the reads that serveReads has not seen, and awaited, oldest first, those whose finish has not been called.
	added, awaited []*Read
	// pendingCount counts unfinished file reads, and abandonedCount the abandoned reads that have any.
	pendingCount, abandonedCount int
	resumeTime                   time.Time
	isStopped, hasTimer          bool
}

func (s *readScheduler) notify() { channels.Notify(s.hasWork) }

func (s *readScheduler) addRead(read *Read, finish func()) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.isStopped || s.abandonedCount > 0 || now.Before(s.resumeTime) || s.pendingCount >= maxPendingCount {
		return false
	}
	read.finish, read.startTime, read.pendingCount = finish, now, len(read.fileReads)
	s.added, s.awaited = append(s.added, read), append(s.awaited, read)
	s.pendingCount += read.pendingCount
	s.startTimerLocked()
	s.notify()
	return true
}

// startTimerLocked keeps one timer for all reads.
func (s *readScheduler) startTimerLocked() {
	if !s.hasTimer && len(s.awaited) > 0 {
		s.hasTimer = true
		time.AfterFunc(ReadTimeout-time.Since(s.awaited[0].startTime), s.abandonOverdueReads)
	}
}

func (s *readScheduler) abandonOverdueReads() {
	var overdue []*Read
	s.mutex.Lock()
	for len(s.awaited) > 0 && time.Since(s.awaited[0].startTime) >= ReadTimeout {
		s.awaited[0].isAbandoned = true
		overdue, s.awaited = append(overdue, s.awaited[0]), s.awaited[1:]
	}
	s.abandonedCount += len(overdue)
	s.hasTimer = false
	s.startTimerLocked()
	s.mutex.Unlock()
	s.timeoutCount.Add(uint64(len(overdue)))
	for _, read := range overdue {
		read.finish()
	}
}

// serveReads returns when ctx and all reads have ended.
func (s *readScheduler) serveReads(ctx context.Context, queue disk.ReadQueue) {
	defer context.AfterFunc(ctx, s.notify)()
	var finished []*disk.Read
	for {
		s.submitReads(queue)
		finished = queue.Poll(finished[:0])
		for _, fileRead := range finished {
			if read := fileRead.Owner.(*Read); s.finishFileRead(read) {
				read.finish()
			}
		}
		if ctx.Err() != nil && s.stopServing() {
			return
		}
		<-s.hasWork
	}
}

func (s *readScheduler) submitReads(queue disk.ReadQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, read := range s.added {
		for index := range read.fileReads {
			queue.AddRead(&read.fileReads[index])
		}
	}
	s.added = s.added[:0]
}

func (s *readScheduler) finishFileRead(read *Read) (needsFinish bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCount--
	if read.pendingCount--; read.pendingCount > 0 {
		return false
	}
	read.releaseFile()
	if read.isAbandoned {
		s.abandonedCount--
		s.resumeTime = time.Now().Add(min(backoffFactor*time.Since(read.startTime), maxBackoff))
		return false
	}
	index := slices.Index(s.awaited, read)
	s.awaited = slices.Delete(s.awaited, index, index+1)
	return true
}

func (s *readScheduler) stopServing() (isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	return s.pendingCount == 0
}
