package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A prune erases a database whose deletion is recorded, so the absence of a database must not pass for its deletion.
// An archive accepts only the cluster that has created it, and a deletion only from a cluster that has lost nothing since the newest point.

// ErrLost reports a database that the cluster lacks, and that it is not known to have deleted.
var ErrLost = errors.New("the cluster may have lost it")

// getRootTimelineID returns the first random timeline ID, which tells apart two clusters with the same certificates.
// It returns 0 if history has none yet, or may have dropped it.
func getRootTimelineID(history *placement.History) uint64 {
	index := slices.IndexFunc(history.Timelines, func(timeline placement.Timeline) bool { return timeline.ID != 0 })
	if index < 0 || len(history.Timelines) == placement.MaxTimelineCount {
		return 0
	}
	return history.Timelines[index].ID
}

// CheckHistory fails if history is of another cluster than the one that has created the archive.
func (a *Archive) CheckHistory(history *placement.History) error {
	if actual, expected := getRootTimelineID(history), a.descriptor.rootTimelineID; actual != expected && actual != 0 && expected != 0 {
		return fmt.Errorf("the URL has the backup of another cluster with the same certificates, whose first timeline is %016x instead of %016x; "+
			"restore from it with --all, and back up this cluster to a new path", expected, actual)
	}
	return nil
}

// CheckTimeline fails unless a record of that timeline belongs in the archive. history is that of the writer's cluster.
// Timeline 0 names no cluster: it is that of the records from before the upgrade from 0.2.1.
func (a *Archive) CheckTimeline(history *placement.History, timelineID uint64) error {
	if err := a.CheckHistory(history); err != nil {
		return err
	}
	if timelineID != 0 && !slices.ContainsFunc(history.Timelines, func(timeline placement.Timeline) bool { return timeline.ID == timelineID }) {
		return fmt.Errorf("the timeline %016x is not in the history of the service's cluster", timelineID)
	}
	return nil
}

// IsLosslessSince reports whether history descends from position without an accepted loss.
func IsLosslessSince(history *placement.History, position placement.HistoryPosition) bool {
	return history.CoversPosition(position) && !history.HasRecoverySince(position)
}

// checkDeletion wraps ErrLost unless the cluster has deleted the database of m. state has no database, and was read before history.
// A deletion leaves a tombstone above the last LSN, and its purge an epoch floor. A restore of disks within one tick leaves neither.
func (m *Manifest) checkDeletion(state wire.LockState, history *placement.History) error {
	if IsLosslessSince(history, m.history) && max(state.Last.LSN, state.Floors.Epoch) > m.Position.LSN {
		return nil
	}
	return fmt.Errorf("%w, so its restore point of %s stays; run `picket backup restore`, and if it is not needed, delete it after its next restore point",
		ErrLost, FormatTime(m.Time))
}
