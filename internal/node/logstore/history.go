package logstore

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// minBusyEntryCount is the number of entries in one tick below which the log counts as idle.
// A quiet node reports each flush at once, and further flushes would use up the rate limit of those reports.
const minBusyEntryCount = 16

var errIdleLog = errors.New("the commit log is idle")

// historyState is the last entry of kindHistory. Such an entry precedes the first mutation
// under a new history position, so it shares that mutation's flush, and an idle log gets none.
type historyState struct {
	// beginWrite is Options.BeginWrite.
	beginWrite func() *placement.History
	// stored is set after its entry has been appended.
	stored atomic.Pointer[placement.History]
	// entryCount counts the entries since the last one of kindHistory, up to about minBusyEntryCount.
	entryCount atomic.Uint32

	// mutex is locked after all others.
	mutex    sync.Mutex
	location wal.Location
	sequence wal.Sequence
}

// GetHistory returns the history under which the last mutation was made, or nil.
func (s *Store) GetHistory() *placement.History { return s.history.stored.Load() }

// recordHistory precedes each entry of the commit log.
func (s *Store) recordHistory(appendBytes appendFunc) error {
	h := &s.history
	if h.beginWrite == nil {
		return nil
	}
	if h.entryCount.Load() < minBusyEntryCount {
		h.entryCount.Add(1)
	}
	// On timeline 0, release 0.2.1 must still be able to read the log.
	if history := h.beginWrite(); history == nil || history == h.stored.Load() || len(history.Timelines) == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if history := h.beginWrite(); history != h.stored.Load() {
		return s.writeHistoryLocked(history, appendBytes)
	}
	return nil
}

// StoreHistory makes the result of Options.BeginWrite durable, which must have timelines. It fails if the log is idle:
// an entry moves the position that the node reports, that report is a tick, and each tick would so cause the next.
func (s *Store) StoreHistory() (err error) {
	h := &s.history
	h.mutex.Lock()
	if history := h.beginWrite(); history != h.stored.Load() {
		if err = errIdleLog; h.entryCount.Load() >= minBusyEntryCount {
			err = s.writeHistoryLocked(history, s.commitLog.Append)
		}
	}
	sequence := h.sequence
	h.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.WaitDurable(sequence)
}

func (s *Store) writeHistoryLocked(history *placement.History, appendBytes appendFunc) error {
	location, sequence, err := s.appendEntry(entry{kind: kindHistory, history: new(history.GetAnnouncement())}, appendBytes)
	if err == nil {
		s.history.sequence = sequence
		s.history.entryCount.Store(0)
		s.history.setEntry(history, location, s.commitLog.Free)
	}
	return err
}

func (h *historyState) setEntry(history *placement.History, location wal.Location, free freeFunc) {
	replaceLocation(&h.location, location, free)
	h.stored.Store(history)
}

func (s *Store) compactHistory(segment uint64) error {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	if !isInSegments(s.history.location, segment) {
		return nil
	}
	return s.writeHistoryLocked(s.GetHistory(), s.commitLog.AppendCopy)
}
