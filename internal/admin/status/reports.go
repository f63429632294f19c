// Package status derives the health of a cluster from its map and the reports of its nodes.
package status

import (
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// minFreeSpaceDivisor gives the fraction of a disk below which its free space counts as none.
const minFreeSpaceDivisor = 50

// Report is a node's report with its groups indexed. It is immutable.
type Report struct {
	*wire.NodeReport
	groups map[placement.GroupIndex]*wire.GroupReport
}

// IsDiskFull reports whether the node has too little free space to receive groups, or for its shards to grow.
func (r Report) IsDiskFull() bool {
	return r.DiskAvailable < getMinFreeSpace(r.DiskCapacity)
}

func getMinFreeSpace(capacity uint64) uint64 {
	return max(capacity/minFreeSpaceDivisor, disk.GetReservedSpace(capacity))
}

// Reports holds the latest report of each node that answers.
type Reports map[placement.NodeID]Report

// AddReport replaces the report of report.Node, and retains report.
func (r Reports) AddReport(report *wire.NodeReport) {
	indexed := Report{NodeReport: report}
	if len(report.Groups) > 0 {
		indexed.groups = make(map[placement.GroupIndex]*wire.GroupReport, len(report.Groups))
		for index := range report.Groups {
			indexed.groups[report.Groups[index].Group] = &report.Groups[index]
		}
	}
	r[report.Node] = indexed
}

// ComputeMeanGroupSize returns the result of placement.Observer.GetMeanGroupSize.
func (r Reports) ComputeMeanGroupSize(m *placement.Map) uint64 {
	var totalSize uint64
	for index := range m.Nodes {
		node, counterIndex := &m.Nodes[index], -1
		report, hasReport := r[node.ID]
		if hasReport {
			counterIndex = slices.IndexFunc(report.Counters, func(counter wire.Counter) bool { return counter.Name == wire.StoredSizeCounter })
		}
		if counterIndex >= 0 {
			totalSize += report.Counters[counterIndex].Value
		} else if node.IsUp {
			return math.MaxUint64
		}
	}
	return totalSize / uint64(placement.ReplicaCount*len(m.Groups))
}

// GetProgress interprets the report of member. A report omits the groups in
// which the node has nothing left to do, so an omission counts only if the
// reporting process is the registered one and knows that it is a member.
func (r Reports) GetProgress(m *placement.Map, group *placement.Group, member placement.Member) placement.Progress {
	report, hasReport := r[member.Node]
	node := m.GetNode(member.Node)
	if !hasReport || !node.IsInitialized || report.BootID != node.BootID || report.MapVersion < member.Joined {
		return placement.Progress{}
	}
	groupReport := report.groups[group.Index]
	if groupReport == nil {
		return placement.Progress{IsVoting: true}
	}
	return placement.Progress{
		IsVoting:          groupReport.CatchUpGeneration >= member.Joined,
		CatchUpGeneration: groupReport.CatchUpGeneration,
		ShardGeneration:   groupReport.ShardGeneration,
		StaleShardCount:   groupReport.StaleShardCount,
		NeedsRebuild:      groupReport.NeedsRebuild,
		AwaitedNodes:      groupReport.AwaitedNodes,
	}
}
