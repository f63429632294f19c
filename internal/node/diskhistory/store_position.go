package diskhistory

import (
	"cmp"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A position marker repeats the disk's history position in one of ListStoreDirectories. Without it, shards/ from a history that a restore
// has lost would serve those commits beside a position file of the current one. It is an empty file, which RunStores renames at each tick.
//
// Invariant: the history of a process covers every position marker, and the rest of the disk has each position first.
const (
	positionMarkerPrefix = markerPrefix + "position-"
	positionMarkerFormat = positionMarkerPrefix + "%016x-%016x"
)

func (s *storeDirectory) addPositionMarker(name string) error {
	var position placement.HistoryPosition
	if _, err := fmt.Sscanf(name, positionMarkerFormat, &position.TimelineID, &position.Tick); err != nil {
		return fmt.Errorf("decode the name of the file %q in %s/: %w", name, s.path, err)
	}
	s.positionNames, s.initialPositions = append(s.positionNames, name), append(s.initialPositions, position)
	return nil
}

// checkStorePositions wraps ErrLostHistory unless history covers the position that each store had at the start.
func (t *Tracker) checkStorePositions(history *placement.History) error {
	for _, store := range t.stores {
		for _, position := range store.initialPositions {
			if !history.CoversPosition(position) {
				return fmt.Errorf("%w: %s/ is at position %v, which the monitors at %v have not passed, and another part of it is at %v; %s",
					ErrLostHistory, store.path, position, history.GetPosition(), t.initial.GetPosition(), mixedDirectoryAdvice)
			}
		}
	}
	return nil
}

// storePositionMarkers takes a position that the disk has stored. Only RunStores calls it.
func (t *Tracker) storePositionMarkers(position placement.HistoryPosition) (err error) {
	// Release 0.2.1, which may run again while the cluster is on timeline 0, would not update them.
	if position.TimelineID == 0 || position == t.markedPosition {
		return nil
	}
	name := fmt.Sprintf(positionMarkerFormat, position.TimelineID, position.Tick)
	// All renames precede the first flush, so that they share one commit of the file system's journal.
	for _, store := range t.stores {
		err = cmp.Or(err, renameMarkers(t.fileSystem, store.path, &store.positionNames, name))
	}
	for _, store := range t.stores {
		err = cmp.Or(err, t.fileSystem.SyncDirectory(store.path))
	}
	if err == nil {
		t.markedPosition = position
	} else if durable.IsDiskFullError(err) {
		return nil // The first marker needs space. A later tick tries again.
	}
	return err
}
