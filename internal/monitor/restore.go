package monitor

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Monitors that are restored together with nodes register those without noticing their old disks. A witness that was absent
// meanwhile still has the positions that they have lost, and placement.Node.Starts shows that they have skipped those.

// startContext is what the leader knows when a heartbeat asks for a registration.
type startContext struct {
	// position is that of the sender's commit log. It is zero if the node is about to learn that its disk is old or damaged.
	position wire.LogPosition
	// knownPosition is the latest one that the node is known to have reached.
	knownPosition wire.LogPosition
	// hasAbsentNode says that a node has not reported in this term, and so may have missed a restore.
	hasAbsentNode bool
}

func (r *diskRegistry) getStartContext(m *placement.Map, heartbeat *wire.Heartbeat) startContext {
	start := startContext{position: heartbeat.Disks.GetCommitLogPosition(heartbeat.Report.Node), knownPosition: r.positions[heartbeat.Report.Node][0]}
	if start.position.Incarnation == 0 || (wire.DiskPosition{start.position}).IsBehind(wire.DiskPosition{start.knownPosition}) {
		start.position = wire.LogPosition{}
	}
	start.hasAbsentNode = slices.ContainsFunc(m.Nodes, func(row placement.Node) bool {
		return row.IsInitialized && !row.IsRetired() && !r.hasReported[row.ID]
	})
	return start
}

// addStart returns the starts of row, whose process has just been registered. An old or empty disk
// keeps the earlier ones: it catches up from nodes that may have been restored too.
func addStart(row *placement.Node, start startContext, minIncarnation uint64) placement.StartHistory {
	starts, minIncarnation := row.Starts, max(minIncarnation, row.BootVersion)
	for index, earlier := range starts {
		starts[index].IsRetained = earlier.IsRetained && start.hasAbsentNode
		// No start may skip a position that the witnesses get from the monitors, or that the new disk can reach.
		if start.position.Incarnation == 0 && (earlier.SkipsPosition(start.knownPosition.Incarnation, start.knownPosition.End) ||
			max(earlier.Incarnation+1, earlier.MinIncarnation) > minIncarnation) {
			starts[index] = placement.Start{}
		}
	}
	return starts.AddStart(placement.Start{
		BootVersion: row.BootVersion, Incarnation: start.position.Incarnation, End: start.position.End, MinIncarnation: minIncarnation,
		IsRetained: start.hasAbsentNode && row.Predecessor == placement.Registration{},
	})
}

// mayHaveAppendedEarlier reports whether a process of row before the registered one may have appended records since restoreVersion.
// Nothing records that, so a vote counts as it, and so does the loss of a disk.
func mayHaveAppendedEarlier(row *placement.Node, restoreVersion uint64) bool {
	latest := row.Starts[0]
	if latest.Incarnation == 0 {
		// A disk that is called old at its first start is one of the restored ones.
		return latest.BootVersion >= restoreVersion && (row.Starts[1].BootVersion >= restoreVersion || row.OldDisk.Version < restoreVersion)
	}
	return slices.ContainsFunc(row.Starts[1:], func(start placement.Start) bool {
		return start.BootVersion >= restoreVersion && start.Incarnation < latest.Incarnation
	})
}

// listRestoredNodes returns the nodes that have lost, unnoticed, a position that the sender of heartbeat has witnessed.
func (l *leader) listRestoredNodes(heartbeat *wire.Heartbeat) (restored []placement.NodeID) {
	for _, record := range heartbeat.Disks {
		if row := l.current.GetNode(record.Node); row != nil && row.ID != heartbeat.Report.Node && heartbeat.Disks.FindSkippingStart(row) >= 0 {
			restored = append(restored, row.ID)
		}
	}
	return restored
}

func hasAppendedRecords(report *wire.NodeReport) bool {
	return slices.ContainsFunc(report.Counters, func(counter wire.Counter) bool { return counter.Name == "appended_records" && counter.Value > 0 })
}

// countWriters returns how many other nodes count as having appended records since the restore that heartbeat proves, and of how many more that is unknown.
func (l *leader) countWriters(heartbeat *wire.Heartbeat, restored []placement.NodeID) (writerCount, unknownCount int) {
	restoreVersion, hasNewWriter := l.current.Version, false
	for _, id := range restored {
		row := l.current.GetNode(id)
		restoreVersion = min(restoreVersion, row.Starts[heartbeat.Disks.FindSkippingStart(row)].BootVersion)
	}
	for index := range l.current.Nodes {
		row := &l.current.Nodes[index]
		report, hasReport := l.reports[row.ID]
		hasReport = hasReport && report.BootID == row.BootID
		switch {
		case row.ID == heartbeat.Report.Node || !row.IsInitialized:
		case hasReport && hasAppendedRecords(report.NodeReport) || mayHaveAppendedEarlier(row, restoreVersion):
			writerCount++
			hasNewWriter = hasNewWriter || row.BootVersion >= restoreVersion
		case !hasReport && row.BootVersion >= restoreVersion:
			unknownCount++
		}
	}
	// The processes that have run throughout the restore may have appended only before it.
	if !hasNewWriter {
		writerCount = 0
	}
	return writerCount, unknownCount
}

// checkReturningWitness refuses a heartbeat that proves a restore. If no commit can have followed that, one map version calls
// the restored disks old, as if the sender had been there in time. Another drops their starts, so that a later heartbeat succeeds.
func (l *leader) checkReturningWitness(heartbeat *wire.Heartbeat) error {
	restored := l.listRestoredNodes(heartbeat)
	if len(restored) < wire.MinHarmfulRollbackCount {
		return nil
	}
	names := placement.JoinNodeNames(restored)
	switch writerCount, unknownCount := l.countWriters(heartbeat, restored); {
	case writerCount >= placement.ReplicaCount:
		return fmt.Errorf("%w: %s have continued from older disks. To keep the commits since the restore, start %s on an empty directory. "+
			"To keep those before it instead, restore the same snapshots again and start this node first",
			wire.StatusLostHistory, names, heartbeat.Report.Node.GetName())
	case writerCount+unknownCount >= placement.ReplicaCount:
		return fmt.Errorf("%w: %s were restored without this node, and may have committed since; start the nodes that are stopped", wire.StatusDenied, names)
	}
	// Commits can follow the latest reports, until the nodes have read that their disks are old.
	hasStoppedVoting := !slices.ContainsFunc(restored, func(id placement.NodeID) bool {
		row := l.current.GetNode(id)
		report, hasReport := l.reports[id]
		return row.OldDisk.BootID != row.BootID || row.IsUp && (!hasReport || report.MapVersion < row.OldDisk.Version)
	})
	for _, id := range restored {
		l.restoredNodes[id], l.needsPlan = hasStoppedVoting, true
	}
	return fmt.Errorf("%w: %s must first learn that their disks are old", wire.StatusOverloaded, names)
}

// recordRestoredNodes applies c.restoredNodes, and adds the nodes whose groups need a new generation to changedNodes.
func (c *change) recordRestoredNodes(editor *placement.Editor, changedNodes map[placement.NodeID]bool) {
	for _, id := range slices.Sorted(maps.Keys(c.restoredNodes)) {
		switch row := *editor.GetMap().GetNode(id); {
		case row.Starts == placement.StartHistory{}:
			// An earlier version has completed the work.
		case row.OldDisk.BootID != row.BootID:
			c.setOldDisk(editor, row, row.BootID)
			changedNodes[id] = true
		case c.restoredNodes[id]:
			row.Starts = placement.StartHistory{}
			editor.SetNode(row)
		}
	}
}
