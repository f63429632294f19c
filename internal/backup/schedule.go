package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/platform/metrics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// comparedSizePerSecond spaces the passes of a database by its size, because each compares all of its checksums.
	comparedSizePerSecond = 64 << 20
	maxPassInterval       = 15 * time.Minute
	// maxBackoffShift gives a failing database a pass every 160 s.
	maxBackoffShift = 5
	// idlePassInterval spaces the passes of an idle database, which only check the age of its base.
	idlePassInterval = 24 * time.Hour
)

// schedule tracks which of a service's targets need a pass. It is safe for concurrent use.
type schedule struct {
	// mutex guards the schedule and its entries.
	mutex sync.Mutex
	// entries is indexed by the ID of the series.
	entries map[string]*scheduleEntry
	// listTime is the start of the latest listing that has succeeded.
	listTime time.Time
	roundErr error

	passCount, failureCount, copiedSize uint64
}

type scheduleEntry struct {
	target
	// currentTime is a time up to which the archive has every commit.
	currentTime time.Time
	// passTime is the start of the latest pass, and passPosition and passHistory are what the latest successful one has found.
	passTime     time.Time
	passPosition wire.Position
	passHistory  placement.HistoryPosition
	isRunning    bool
	hasSucceeded bool
	// failureCount is the number of passes since the latest that has succeeded.
	failureCount int
}

func (e *scheduleEntry) isCurrent() bool {
	return e.hasSucceeded && e.failureCount == 0 && e.position == e.passPosition &&
		archive.IsLosslessSince(e.history, e.passHistory) && time.Since(e.passTime) < idlePassInterval
}

func (e *scheduleEntry) getInterval() time.Duration {
	if e.failureCount > 0 {
		return minRoundInterval<<min(e.failureCount-1, maxBackoffShift) - minRoundInterval
	}
	return min(time.Duration(e.position.Size/comparedSizePerSecond)*time.Second, maxPassInterval)
}

// updateTargets takes the result of a listing, and returns the entries that are due, by the time of their latest pass.
func (s *schedule) updateTargets(targets []target, listTime time.Time) (dueEntries []*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := make(map[string]*scheduleEntry, len(targets))
	for _, listed := range targets {
		entry := s.entries[listed.series.ID]
		if entry == nil {
			entry = &scheduleEntry{currentTime: s.listTime}
		}
		entries[listed.series.ID], entry.target = entry, listed
		switch {
		case entry.isRunning:
		case entry.isCurrent():
			entry.currentTime = listTime
		case time.Since(entry.passTime) >= entry.getInterval():
			dueEntries = append(dueEntries, entry)
		}
	}
	s.entries, s.listTime = entries, listTime
	slices.SortStableFunc(dueEntries, func(a, b *scheduleEntry) int { return a.passTime.Compare(b.passTime) })
	return dueEntries
}

func (s *schedule) listTargets() (targets []target) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		targets = append(targets, entry.target)
	}
	return targets
}

func (s *schedule) startPass(entry *scheduleEntry) target {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.isRunning, entry.passTime = true, time.Now()
	return entry.target
}

func (s *schedule) finishPass(entry *scheduleEntry, result PassResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.isRunning = false
	if result.Err == nil {
		entry.hasSucceeded, entry.failureCount, entry.currentTime, entry.passPosition = true, 0, result.stateTime, result.position
		entry.passHistory = result.history
		s.passCount++
		s.copiedSize += result.Size
		return
	}
	// A restart of the service must not reset the lag of a database whose passes fail.
	if !entry.hasSucceeded && !result.previousTime.IsZero() {
		entry.currentTime = result.previousTime
	}
	entry.failureCount++
	s.failureCount++
}

func (s *schedule) countFailure() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCount++
}

func (s *schedule) setRoundError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roundErr = err; err != nil {
		s.failureCount++
	}
}

// ListSamples is a metrics.Source.
func (s *Service) ListSamples(context.Context) ([]metrics.Sample, error) {
	state := &s.schedule
	state.mutex.Lock()
	defer state.mutex.Unlock()
	lag := time.Since(state.listTime)
	databaseCount := 0
	for _, entry := range state.entries {
		if lag = max(lag, time.Since(entry.currentTime)); entry.name != "" {
			databaseCount++
		}
	}
	return []metrics.Sample{
		{Name: "lag_seconds", Value: lag.Seconds()},
		{Name: "assigned_databases", Value: float64(databaseCount)},
		{Name: "passes", Value: float64(state.passCount)},
		{Name: "failures", Value: float64(state.failureCount)},
		{Name: "copied_bytes", Value: float64(state.copiedSize)},
	}, state.roundErr
}
