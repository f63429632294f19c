package monitor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A leader cannot tell whether it has been restored from a snapshot, or a node has. So it changes no map while a node
// of another history sends heartbeats. The operator either stops that node, or gives the monitors its history.

// legacyRestoreGap puts a restored map of timeline 0 above the versions that unreachable nodes may hold.
const legacyRestoreGap = 1 << 20

var errFrozen = fmt.Errorf("%w: a node is of another history than the monitors; see `picket status`", wire.StatusNotLeader)

// generateTimelineID returns a random ID for a timeline or a recovery attempt. It is never 0.
func (m *Monitor) generateTimelineID() uint64 {
	if m.options.Seed == 0 {
		return rand.Uint64() | 1
	}
	return rand.NewPCG(m.options.Seed, m.timelineCount.Add(1)).Uint64() | 1
}

// termWrites has the positions at which a monitor's own writes in one term can have left the store.
type termWrites struct {
	term uint64
	// attempted differs from confirmed after a failed save, which may have been committed.
	confirmed, attempted placement.HistoryPosition
}

// startTimeline makes the first write of a term, and returns its map. The store may be a restored one, so no leader continues another's timeline.
// It continues its own after a store error, because repeated errors would otherwise push the nodes' timeline off the list.
func (m *Monitor) startTimeline(ctx context.Context, term uint64) (*placement.Map, error) {
	loadCtx, cancel := context.WithTimeout(ctx, servertiming.StoreTimeout)
	defer cancel()
	stored, err := m.options.Store.LoadMap(loadCtx)
	if err != nil || stored != nil && !stored.HasTimelines() {
		return stored, err
	}
	if m.writes.term != term {
		m.writes = termWrites{term: term}
	} else if position := stored.GetPosition(); stored != nil && (position == m.writes.confirmed || position == m.writes.attempted) {
		m.writes.confirmed = position
		return stored, nil
	}
	if stored == nil {
		first := m.options.InitialMap.StartHistory(m.generateTimelineID())
		return first, m.saveMap(ctx, nil, first)
	}
	editor := placement.NewEditor(stored)
	editor.AppendTimeline(m.generateTimelineID())
	return editor.GetMap(), m.saveMap(ctx, stored, editor.GetMap())
}

// signHistory completes next, which is not published yet.
func (m *Monitor) signHistory(next *placement.Map) {
	if !next.HasTimelines() {
		return
	}
	if next.HistoryKey == (placement.HistoryKey{}) {
		next.HistoryKey = placement.HistoryKey{m.generateTimelineID(), m.generateTimelineID()}
	}
	next.History.Signature = next.HistoryKey.ComputeSignature(&next.History)
}

// advanceTick follows a save of disk records. The nodes store the tick, so monitors that lose the records conflict with the disks that have those writes.
func (m *Monitor) advanceTick(ctx context.Context, l *leader) error {
	if !l.current.HasTimelines() {
		return nil
	}
	next := l.current.AdvanceTick()
	if err := m.saveMap(ctx, l.current, next); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	l.publishMap(next)
	return nil
}

type conflictingHeartbeat struct {
	time    time.Time
	address string
}

// checkPosition refuses the heartbeat of a node that conflicts with the leader.
func (l *leader) checkPosition(heartbeat *wire.Heartbeat, now time.Time) error {
	report := &heartbeat.Report
	if l.current.History.CoversPosition(report.GetPosition()) {
		return nil
	}
	// A later leader may have written that position. The next change asks the store.
	l.needsPlan = l.needsPlan || l.conflicts[report.Node].time.IsZero()
	l.conflicts[report.Node] = conflictingHeartbeat{now, heartbeat.Address}
	return fmt.Errorf("%w: %s is at history position %v, which the monitors at %v have not written; see `picket status`",
		wire.StatusDenied, report.Node.GetName(), report.GetPosition(), l.current.GetPosition())
}

// isFrozen reports whether only a wire.RestoreMap may change the map.
func (l *leader) isFrozen() bool { return len(l.conflicts) > 0 }

// listConflictingNodes forgets the nodes whose conflicting heartbeats have ended, and returns the others.
func (l *leader) listConflictingNodes(now time.Time) []placement.NodeID {
	maps.DeleteFunc(l.conflicts, func(_ placement.NodeID, heartbeat conflictingHeartbeat) bool {
		return now.Sub(heartbeat.time) >= servertiming.LeaderSearchGap
	})
	return slices.Sorted(maps.Keys(l.conflicts))
}

func (l *leader) listConflictingAddresses() (addresses []string) {
	for _, node := range l.conflictingNodes {
		addresses = append(addresses, l.conflicts[node].address)
	}
	return addresses
}

// hasMissedRecovery reports whether m has given up the disk of the sender of report. Its heartbeat then only gets the map.
// The node draws the conclusion, because a delayed heartbeat can lack a recovery ID that the disk has stored since.
func hasMissedRecovery(m *placement.Map, report *wire.NodeReport) bool {
	return m.History.HasMissedRecovery(report.GetPosition(), report.RecoveryID)
}

// executeRestore returns the map of the last valid RestoreMap command, or nil.
func (c *change) executeRestore() (latest *placement.Map) {
	for _, command := range c.commands {
		if request, isRestore := command.request.(*wire.RestoreMap); isRestore {
			restored, err := c.restoreMap(request)
			latest, command.err = cmp.Or(restored, latest), err
		}
	}
	return latest
}

// restoreMap returns the map that request holds, on a new timeline and with a new version of every row.
func (c *change) restoreMap(request *wire.RestoreMap) (*placement.Map, error) {
	restored, err := (*placement.Map)(nil).ApplyServerUpdate(&request.Update)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	if restored.HasTimelines() && len(restored.History.Timelines) == 0 && restored.History.Signature == 0 {
		return nil, fmt.Errorf("%w: the map has cluster version %d but no history, which the command of release 0.2.1 omits; run the `picket` of the servers' release",
			wire.StatusInvalid, restored.Settings.ClusterVersion)
	}
	if c.base.History.CoversPosition(restored.GetPosition()) {
		return nil, fmt.Errorf("%w: the monitors hold map version %d, which is not older than the nodes' version %d; "+
			"nothing is left to restore, as after an attempt whose reply was lost",
			wire.StatusInvalid, c.base.Version, restored.GetVersion())
	}
	c.logger.Warn("an operator restored the map", "map_version", restored.Version, "position", restored.GetPosition().String())
	if !restored.HasTimelines() {
		return restored.Reissue(restored.Version + legacyRestoreGap), nil
	}
	editor := placement.NewEditor(restored)
	editor.AppendTimeline(c.generateTimelineID())
	return editor.GetMap().Reissue(editor.GetMap().Version), nil
}
