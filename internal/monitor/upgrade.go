package monitor

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// getSupportedClusterVersion returns the highest cluster version that every server is known to support.
// A node that is down, and lost or drained, does not count. If it returns with an earlier release, it refuses the map.
func (l *leader) getSupportedClusterVersion() uint32 {
	mayBeEarlier := func(row placement.Node) bool {
		report, hasReport := l.reports[row.ID]
		return (row.IsUp || row.State == placement.NodeActive) && (!hasReport || report.MaxClusterVersion < placement.LatestClusterVersion)
	}
	if slices.ContainsFunc(l.current.Nodes, mayBeEarlier) || l.areMonitorsUpgraded != nil && !l.areMonitorsUpgraded() {
		return placement.PreviousClusterVersion
	}
	return placement.LatestClusterVersion
}

// raiseClusterVersion applies c.clusterVersion. The version that reaches placement.HistoryVersion ends timeline 0.
func (c *change) raiseClusterVersion(editor *placement.Editor) {
	if editor.RaiseClusterVersion(c.clusterVersion); !c.base.HasTimelines() && editor.GetMap().HasTimelines() {
		editor.AppendTimeline(c.generateTimelineID())
	}
}
