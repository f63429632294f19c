package backup

import (
	"cmp"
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
	minPassInterval       = time.Second
	maxPassInterval       = 15 * time.Minute
	// maxBackoffShift gives a failing database a pass every 160 s.
	maxBackoffShift = 5
	// idlePassInterval spaces the passes of a database whose log is complete. For an idle one they only check the age of its base.
	idlePassInterval = 24 * time.Hour
	// A database also gets a pass when its log exceeds both its own size and minLogSize. That bounds the time of a restore.
	minLogSize = 64 << 20
	// foreignChainLifetime is the time for which a service remembers the records of a database that is not in its share.
	foreignChainLifetime = 10 * time.Minute
)

// schedule tracks which of a service's targets need a pass. It is safe for concurrent use.
type schedule struct {
	chains *chainTable

	// mutex guards the schedule and its entries.
	mutex sync.Mutex
	// entries is indexed by the ID of the series.
	entries map[string]*scheduleEntry
	// listTime is the start of the latest listing that has succeeded.
	listTime time.Time
	roundErr error
	// logStartTime is the end of the latest damaged bundle, or the Unix epoch.
	logStartTime time.Time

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
	// positionTime is when that pass had found passPosition.
	positionTime time.Time
	// passLogStartTime is the logStartTime of the latest pass.
	passLogStartTime time.Time
	isRunning        bool
	hasSucceeded     bool
	// failureCount is the number of passes since the latest that has succeeded.
	failureCount int
}

// compareLog advances currentTime. log follows the latest pass, and has had forwardTimeout to get the records of the listing.
func (e *scheduleEntry) compareLog(log chain) (needsPass bool) {
	if !e.hasSucceeded || !archive.IsLosslessSince(e.history, e.passHistory) {
		return true
	}
	// A log or a pass that is ahead of the listing must also be later. Otherwise the cluster has lost its end.
	isAhead := e.position.Exists && log.last.LSN > e.position.LSN && (log.lastTime.After(e.listTime) || e.currentTime.After(e.listTime))
	isComplete := isAhead || log.last == archive.GetMark(e.position)
	if log.lastTime.After(e.currentTime) {
		e.currentTime = log.lastTime
	}
	if isComplete && e.listTime.After(e.currentTime) {
		e.currentTime = e.listTime
	}
	return !isComplete || e.failureCount > 0 || log.size > max(e.position.Size, minLogSize) ||
		time.Since(e.passTime) >= idlePassInterval || !e.passLogStartTime.Equal(e.logStartTime)
}

func (e *scheduleEntry) canStartPass() bool {
	return !e.isRunning && time.Since(e.passTime) >= max(e.getInterval(), minPassInterval)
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
	isAssigned := make(map[string]bool, len(targets))
	for _, listed := range targets {
		listed.logStartTime, isAssigned[listed.name] = s.logStartTime, true
		entry := s.entries[listed.series.ID]
		if entry == nil {
			entry = &scheduleEntry{currentTime: s.listTime}
		}
		entries[listed.series.ID], entry.target = entry, listed
		needsPass := entry.compareLog(s.findLog(entry))
		if needsPass && entry.canStartPass() {
			dueEntries = append(dueEntries, entry)
		}
	}
	s.entries, s.listTime = entries, listTime
	s.chains.deleteChains(listTime.Add(-foreignChainLifetime), isAssigned)
	return sortByPassTime(dueEntries)
}

// listEntriesWithGaps returns the entries that are due without a listing, because records have arrived that do not follow their log.
func (s *schedule) listEntriesWithGaps() (dueEntries []*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startTime := time.Now().Add(-forwardTimeout)
	for _, entry := range s.entries {
		if entry.hasSucceeded && entry.failureCount == 0 && s.chains.hasChainBeyond(entry.name, s.findLog(entry).last.LSN, startTime) && entry.canStartPass() {
			// The listed position is outdated, and must not pass for that of the newest point.
			entry.position.LSN = 0
			dueEntries = append(dueEntries, entry)
		}
	}
	return sortByPassTime(dueEntries)
}

func sortByPassTime(entries []*scheduleEntry) []*scheduleEntry {
	slices.SortStableFunc(entries, func(a, b *scheduleEntry) int { return a.passTime.Compare(b.passTime) })
	return entries
}

// findLog returns the chain that follows the latest successful pass.
func (s *schedule) findLog(entry *scheduleEntry) chain {
	return s.chains.findChain(entry.name, archive.GetMark(entry.passPosition), entry.positionTime.Add(forwardTimeout))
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
	entry.isRunning, entry.passTime, entry.passLogStartTime = true, time.Now(), entry.logStartTime
	return entry.target
}

func (s *schedule) finishPass(entry *scheduleEntry, result PassResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.isRunning = false
	if result.Err == nil {
		entry.hasSucceeded, entry.failureCount, entry.currentTime, entry.passPosition = true, 0, result.stateTime, result.position
		entry.passHistory, entry.positionTime = result.history, result.positionTime
		s.chains.trimChains(result.Name, result.stateTime)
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

// requirePoints gives every database a point after damageTime, so that its restore needs no bundle up to then.
func (s *schedule) requirePoints(damageTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if damageTime.After(s.logStartTime) && damageTime.Before(time.Now()) {
		s.logStartTime = damageTime
	}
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
	lag := max(time.Since(state.listTime), time.Since(s.collector.getStoredTime()))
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
		{Name: "log_records", Value: float64(s.collector.recordCount.Load())},
		{Name: "log_bundles", Value: float64(s.collector.bundleCount.Load())},
		{Name: "log_refusals", Value: float64(s.collector.refusalCount.Load())},
	}, cmp.Or(state.roundErr, s.collector.getUploadError())
}
