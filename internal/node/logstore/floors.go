package logstore

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// GetFloors returns the highest values of RaiseFloors.
func (s *Store) GetFloors(group placement.GroupIndex) wire.Floors {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state := s.groups[group]; state != nil {
		return state.floors
	}
	return wire.Floors{}
}

// RaiseFloors is a mutator. It becomes durable after all earlier mutations, and before all later ones.
func (s *Store) RaiseFloors(group placement.GroupIndex, floors wire.Floors) (wal.Sequence, error) {
	floors = limitFloors(floors)
	if current := s.GetFloors(group); wire.MergeFloors(current, floors) == current {
		return 0, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeFloorsLocked(group, wire.MergeFloors(s.ensureGroupLocked(group).floors, floors), s.commitLog.AppendReserved)
}

// limitFloors lowers a floor that one tenant's epoch has raised under release 0.2.0, so that databases can be created again.
func limitFloors(floors wire.Floors) wire.Floors {
	for _, floor := range []*uint64{&floors.Epoch, &floors.Purged} {
		if *floor > placement.MaxFloor {
			*floor = placement.MaxPurgedRank
		}
	}
	return floors
}

func (s *Store) writeFloorsLocked(group placement.GroupIndex, floors wire.Floors, appendBytes appendFunc) (wal.Sequence, error) {
	location, sequence, err := s.appendEntry(entry{kind: kindFloors, group: group, floors: floors}, appendBytes)
	if err != nil {
		return 0, fmt.Errorf("store floors %+v of group %d: %w", floors, group, err)
	}
	s.groups[group].setFloors(floors, location, s.commitLog.Free)
	return sequence, nil
}

func (g *groupState) setFloors(floors wire.Floors, location wal.Location, free freeFunc) {
	g.floors = limitFloors(floors)
	replaceLocation(&g.floorsLocation, location, free)
}
