package readahead

import (
	"sync"
	"time"
)

// windowInterval is the least time for which a volume counts as scanning after it has asked for a window. The most is twice that.
const windowInterval = time.Second

// scanningVolumes counts the volumes that have recently asked for a window. An idle volume costs it nothing.
type scanningVolumes struct {
	mutex sync.Mutex
	// intervalNumber is that of the interval that ends at intervalEnd.
	intervalNumber int64
	intervalEnd    time.Time
	// Each volume is in at most one count: that of the interval in which it has last asked.
	currentCount, previousCount int
}

// addVolume returns the number of scanning volumes, including the caller. lastInterval belongs to that volume, and is 0 at first.
func (s *scanningVolumes) addVolume(lastInterval *int64) (volumeCount int) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if overdue := now.Sub(s.intervalEnd); overdue >= windowInterval {
		s.intervalNumber, s.intervalEnd, s.currentCount, s.previousCount = s.intervalNumber+2, now.Add(windowInterval), 0, 0
	} else if overdue >= 0 {
		s.intervalNumber, s.intervalEnd, s.currentCount, s.previousCount = s.intervalNumber+1, s.intervalEnd.Add(windowInterval), 0, s.currentCount
	}
	if *lastInterval == s.intervalNumber-1 {
		s.previousCount--
	}
	if *lastInterval != s.intervalNumber {
		*lastInterval = s.intervalNumber
		s.currentCount++
	}
	return s.currentCount + s.previousCount
}

// claimWindow returns the number of blocks that the volume may keep prefetched for reads that are about to come.
// The windows of all volumes must fit in the probation queue together.
func (r *Tracker) claimWindow() int {
	return r.Source.GetProbationBlockCount() / r.pool.scanningVolumes.addVolume(&r.lastWindowInterval)
}
