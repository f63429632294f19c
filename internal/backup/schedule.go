package backup

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// Each pass compares all blocks, so a database pauses for as long as its last increment has taken. Its size and maxPassInterval bound that.
	comparedSizePerSecond = 64 << 20
	minPassInterval       = time.Second
	maxPassInterval       = 15 * time.Minute
	// maxBackoffShift gives a failing database that does not change a pass every 160 s.
	maxBackoffShift = 5
	// responseTimeout is the time after which a round or an upload that has not ended makes the service unhealthy.
	responseTimeout = 30 * time.Second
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
	// roundStartTime is that of the listing in progress, or zero.
	roundStartTime time.Time
	// logStartTime is the end of the latest damaged bundle, or the Unix epoch.
	logStartTime time.Time

	passCount, failureCount, copiedSize uint64
}

type scheduleEntry struct {
	target
	// currentTime is a time up to which the archive has every commit, or zero if none is known.
	currentTime time.Time
	// passTime is the start of the latest pass, and passPosition and passHistory are what the latest successful one has found.
	passTime     time.Time
	passPosition wire.Position
	passHistory  placement.HistoryPosition
	// passListedPosition is the listed position at the start of the latest pass.
	passListedPosition wire.Position
	// incrementDuration is that of the latest pass, or 0 if that has written a base.
	incrementDuration time.Duration
	// positionTime is when that pass had found passPosition.
	positionTime time.Time
	// passLogStartTime is the logStartTime of the latest pass.
	passLogStartTime time.Time
	isRunning        bool
	hasSucceeded     bool
	// isForeign is that of the latest successful pass.
	isForeign bool
	// failureCount is the number of passes since the latest that has succeeded.
	failureCount int
	// isWriteFailing says that the latest pass has failed in the bucket, for a reason that is not specific to the database.
	isWriteFailing bool
	// auditFailureTime is zero, or when an audit has found that a restore would not reach the claimed state. The next successful pass resets it.
	auditFailureTime time.Time
	hasDamagedPoint  bool
	// auditErrs has the error of the latest audit without a result, by its readsContent.
	auditErrs map[bool]error
	// contentAuditTime is the start of the latest audit that has read the content.
	contentAuditTime time.Time
	// auditedLog is that of the latest audited claim, whose uploads had all succeeded.
	auditedLog archive.StoredLog
}

// compareLog advances currentTime. log follows the latest pass, and has had forwardTimeout to get the records of the listing.
func (e *scheduleEntry) compareLog(log chain) (needsPass bool) {
	if !e.hasSucceeded || !archive.IsLosslessSince(e.history, e.passHistory) {
		return true
	}
	// A log or a pass that is ahead of the listing must also be later. Otherwise the cluster has lost its end.
	isAhead := e.position.Exists && log.last.LSN > e.position.LSN && (log.lastTime.After(e.listTime) || e.currentTime.After(e.listTime))
	isComplete := isAhead || log.last == archive.GetMark(e.position)
	if log.lastTime.After(e.currentTime) && log.lastTime.Before(time.Now()) {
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
	if e.failureCount > 0 && !e.isWriteFailing {
		backoff := minRoundInterval<<min(e.failureCount-1, maxBackoffShift) - minRoundInterval
		if e.position != e.passListedPosition {
			return min(backoff, 2*e.incrementDuration) // A restore may have repaired it.
		}
		return backoff
	}
	return min(2*e.incrementDuration, time.Duration(e.position.Size/comparedSizePerSecond)*time.Second, maxPassInterval)
}

// updateTargets takes the result of a listing, and returns the entries that are due, in the order of sortByUrgency.
func (s *schedule) updateTargets(targets []target, listTime time.Time) (dueEntries []*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := make(map[string]*scheduleEntry, len(targets))
	isAssigned := make(map[string]bool, len(targets))
	for _, listed := range targets {
		listed.logStartTime, isAssigned[listed.name] = s.logStartTime, true
		entry := s.entries[listed.series.ID]
		if entry == nil {
			entry = &scheduleEntry{currentTime: listed.absenceTime, auditErrs: map[bool]error{}}
		}
		if listed.absenceTime.IsZero() {
			listed.absenceTime = entry.absenceTime // Its first pass can be in a later round.
		}
		entries[listed.series.ID], entry.target = entry, listed
		needsPass := entry.compareLog(s.findLog(entry))
		if needsPass && entry.canStartPass() {
			dueEntries = append(dueEntries, entry)
		}
	}
	s.entries, s.listTime = entries, listTime
	s.chains.deleteChains(listTime.Add(-foreignChainLifetime), isAssigned)
	return sortByUrgency(dueEntries)
}

// listEntriesWithGaps returns the entries that are due without a listing, because an owner has reported a gap, or has sent records that do not follow their log.
func (s *schedule) listEntriesWithGaps() (dueEntries []*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startTime := time.Now().Add(-forwardTimeout)
	for _, entry := range s.entries {
		if entry.failureCount == 0 && entry.canStartPass() && s.chains.hasChainBeyond(entry.name, s.findLog(entry).last.LSN, startTime) {
			// The listed position is outdated, and must not pass for that of the newest point.
			entry.position.LSN = 0
			dueEntries = append(dueEntries, entry)
		}
	}
	return sortByUrgency(dueEntries)
}

// getUrgency returns a lower class for an entry that is known to lack commits than for one that only awaits a comparison, and a time that orders each class.
func (e *scheduleEntry) getUrgency() (class int, since time.Time) {
	switch {
	case e.failureCount > 0:
		return 0, e.passTime // Its gap is the oldest, but must not starve the others.
	case !e.currentTime.IsZero() && e.currentTime.Before(e.listTime), e.position.LSN == 0 && e.name != "", !e.auditFailureTime.IsZero():
		return 0, e.currentTime
	}
	return 1, e.passTime
}

// sortByUrgency puts gaps first, by their age.
func sortByUrgency(entries []*scheduleEntry) []*scheduleEntry {
	slices.SortStableFunc(entries, func(a, b *scheduleEntry) int {
		classA, sinceA := a.getUrgency()
		classB, sinceB := b.getUrgency()
		return cmp.Or(cmp.Compare(classA, classB), sinceA.Compare(sinceB))
	})
	return entries
}

// findLog returns the chain that follows the point of the latest successful pass. It is zero without such a point.
func (s *schedule) findLog(entry *scheduleEntry) chain {
	if !entry.hasSucceeded || !entry.passPosition.Exists {
		return chain{}
	}
	return s.chains.findChain(entry.name, archive.GetMark(entry.passPosition), entry.positionTime.Add(forwardTimeout))
}

// hasLiveState reports whether the service may have added a point to series, and no deletion since.
func (s *schedule) hasLiveState(series archive.Series) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[series.ID]
	return entry != nil && (entry.isRunning || entry.passPosition.Exists)
}

func (s *schedule) listTargets() (targets []target) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		targets = append(targets, entry.target)
	}
	return targets
}

// canStartPass reports whether an entry that has been due still is.
func (s *schedule) canStartPass(entry *scheduleEntry, dueTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !entry.passTime.After(dueTime)
}

func (s *schedule) startPass(entry *scheduleEntry) target {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.isRunning, entry.passTime, entry.passLogStartTime, entry.passListedPosition = true, time.Now(), entry.logStartTime, entry.position
	copied := entry.target
	copied.storedLog = entry.auditedLog
	if copied.needsBase = entry.hasDamagedPoint; entry.auditFailureTime.After(copied.logStartTime) {
		copied.logStartTime = entry.auditFailureTime
	}
	return copied
}

func (s *schedule) finishPass(entry *scheduleEntry, result PassResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.isRunning, entry.isWriteFailing = false, errors.Is(result.Err, archive.ErrWriteFailed)
	if entry.incrementDuration = time.Since(entry.passTime); result.Err == nil && result.Kind == "base" {
		entry.incrementDuration = 0
	}
	if result.Err == nil {
		entry.hasSucceeded, entry.failureCount, entry.currentTime, entry.passPosition = true, 0, result.stateTime, result.position
		entry.passHistory, entry.positionTime, entry.isForeign = result.history, result.positionTime, result.isForeign
		entry.auditFailureTime, entry.hasDamagedPoint = time.Time{}, false
		if result.Kind == "base" || !result.position.Exists {
			clear(entry.auditErrs)
		}
		s.chains.trimChains(result.Name, result.stateTime)
		s.passCount++
		s.copiedSize += result.Size
		return
	}
	if entry.currentTime.IsZero() && entry.auditFailureTime.IsZero() {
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

func (s *schedule) startRound() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundStartTime = time.Now()
}

func (s *schedule) getRoundError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.roundErr
}

func (s *schedule) setRoundError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.roundErr, s.roundStartTime = err, (time.Time{}); err != nil {
		s.failureCount++
	}
}
