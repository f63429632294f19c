package quorum

import (
	"slices"
	"sort"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// logSpan says that group stores the LSNs from firstLSN up to the next span.
type logSpan struct {
	firstLSN uint64
	group    placement.LogGroup
}

func (s *Session) getPositions() (committed, inFlight wire.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed, s.inFlight
}

func (s *Session) getCommitted() wire.Position {
	committed, _ := s.getPositions()
	return committed
}

// getLogAddress returns the address of the next record.
func (s *Session) getLogAddress() logAddress { return logAddress{s.name, s.getCommitted().Next} }

func (s *Session) setInFlight(position wire.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inFlight = position
}

// setCommitted also advances reported, unless the record is one of which the caller does not learn.
func (s *Session) setCommitted(position wire.Position, isOwnRecord bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.spans) == 0 || position.Next != s.committed.Next {
		s.spans = append(s.spans, logSpan{position.LSN + 1, position.Next})
	}
	if s.committed = position; !isOwnRecord {
		s.reported = position
	}
}

// skipOwnRecords returns the last position with the content of position, if only the session's own records follow that.
func (s *Session) skipOwnRecords(position wire.Position) wire.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position == s.reported {
		return s.committed
	}
	return position
}

// findLogGroup returns the group of lsn. The result is arbitrary if the stored checkpoint has passed lsn.
func (s *Session) findLogGroup(lsn uint64) placement.LogGroup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.spans[max(s.countSpansLocked(lsn), 1)-1].group
}

// countSpansLocked returns the number of spans that start at or below lsn.
func (s *Session) countSpansLocked(lsn uint64) int {
	return sort.Search(len(s.spans), func(index int) bool { return s.spans[index].firstLSN > lsn })
}

// trimSpans forgets the LSNs up to checkpointLSN, and returns the groups that stored them.
func (s *Session) trimSpans(checkpointLSN uint64) (groups []placement.LogGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, span := range s.spans[:s.countSpansLocked(checkpointLSN)] {
		if !slices.Contains(groups, span.group) {
			groups = append(groups, span.group)
		}
	}
	if len(groups) > 0 {
		s.spans = slices.Delete(s.spans, 0, s.countSpansLocked(checkpointLSN+1)-1)
		s.spans[0].firstLSN = checkpointLSN + 1
	}
	return groups
}
