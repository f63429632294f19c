package logstore

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// GetLogEnds returns the last value of SetLogEnds.
func (s *Store) GetLogEnds(group placement.GroupIndex) catchup.LogEndsList {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state := s.groups[group]; state != nil {
		return state.logEnds
	}
	return nil
}

// SetLogEnds is a mutator. It does not use the reserve of a full disk.
func (s *Store) SetLogEnds(group placement.GroupIndex, list catchup.LogEndsList) (wal.Sequence, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeLogEndsLocked(group, list, s.commitLog.Append)
}

func (s *Store) writeLogEndsLocked(group placement.GroupIndex, list catchup.LogEndsList, appendBytes appendFunc) (wal.Sequence, error) {
	location, sequence, err := s.appendEntry(entry{kind: kindLogEnds, group: group, logEnds: list}, appendBytes)
	if err != nil {
		return 0, fmt.Errorf("store the log ends of group %d: %w", group, err)
	}
	s.ensureGroupLocked(group).setLogEnds(list, location, s.commitLog.Free)
	return sequence, nil
}

func (g *groupState) setLogEnds(list catchup.LogEndsList, location wal.Location, free freeFunc) {
	g.logEnds = list
	replaceLocation(&g.logEndsLocation, location, free)
}
