package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type counters struct {
	receivedRequests        atomic.Uint64
	droppedRequests         atomic.Uint64
	speculativeBlocks       atomic.Uint64
	refusedSpeculativeReads atomic.Uint64
	appendedRecords         atomic.Uint64
	appendedFrames          atomic.Uint64
	sharedFrames            atomic.Uint64
	partiallyRefusedFrames  atomic.Uint64
	appliedShardParts       atomic.Uint64
	rejectedStaleEpoch      atomic.Uint64
	rejectedLeaseExpired    atomic.Uint64
	rejectedDeadlineExpired atomic.Uint64
	divergedLogs            atomic.Uint64
}

// countFrame counts a frame of recordCount records, of which the node has refused refusalCount.
func (c *counters) countFrame(recordCount, refusalCount int) {
	c.appendedFrames.Add(1)
	c.appendedRecords.Add(uint64(recordCount - refusalCount))
	if recordCount > 1 {
		c.sharedFrames.Add(1)
	}
	if refusalCount > 0 && refusalCount < recordCount {
		c.partiallyRefusedFrames.Add(1)
	}
}

// countRejection counts a write that fencing refused with err, and returns err.
func (c *counters) countRejection(err error) error {
	switch wire.GetStatus(err) {
	case wire.StatusStaleEpoch:
		c.rejectedStaleEpoch.Add(1)
	case wire.StatusLeaseExpired:
		c.rejectedLeaseExpired.Add(1)
	case wire.StatusDeadlineExpired:
		c.rejectedDeadlineExpired.Add(1)
	default:
	}
	return err
}

// GetReport describes the node. Its groups are those in which it has unfinished work.
func (n *Node) GetReport(includesGroups bool) wire.NodeReport {
	clusterMap := n.clusterMap.Load()
	report := wire.NodeReport{
		Node: n.options.ID, BootID: n.bootID, MapVersion: cmp.Or(clusterMap, n.mapBackup).GetVersion(), Uptime: time.Since(n.startTime),
		IsInitialized: n.isInitialized.Load(), FlushLatency: n.locks.GetFlushLatency(),
		MaxClusterVersion: placement.LatestClusterVersion, RecoveryID: n.disk.GetRecoveryID(), Position: n.disk.GetDiskHistory().GetPosition(),
		Counters: append(n.locks.GetCounters(),
			wire.Counter{Name: "received_requests", Value: n.counters.receivedRequests.Load()},
			wire.Counter{Name: "dropped_requests", Value: n.counters.droppedRequests.Load()},
			wire.Counter{Name: "speculative_blocks", Value: n.counters.speculativeBlocks.Load()},
			wire.Counter{Name: "refused_speculative_reads", Value: n.counters.refusedSpeculativeReads.Load()},
			wire.Counter{Name: "appended_records", Value: n.counters.appendedRecords.Load()},
			wire.Counter{Name: "appended_frames", Value: n.counters.appendedFrames.Load()},
			wire.Counter{Name: "shared_frames", Value: n.counters.sharedFrames.Load()},
			wire.Counter{Name: "partially_refused_frames", Value: n.counters.partiallyRefusedFrames.Load()},
			wire.Counter{Name: "applied_shard_parts", Value: n.counters.appliedShardParts.Load()},
			wire.Counter{Name: "rejected_stale_epoch", Value: n.counters.rejectedStaleEpoch.Load()},
			wire.Counter{Name: "rejected_lease_expired", Value: n.counters.rejectedLeaseExpired.Load()},
			wire.Counter{Name: "rejected_deadline_expired", Value: n.counters.rejectedDeadlineExpired.Load()},
			wire.Counter{Name: "diverged_logs", Value: n.counters.divergedLogs.Load()},
		),
	}
	var err error
	if report.DiskCapacity, report.DiskAvailable, err = n.options.FileSystem.GetSpace(); err != nil {
		n.options.Logger.Warn("cannot read the disk's free space", "error", err)
	}
	if n.options.GetProcessCounters != nil {
		report.Counters = append(report.Counters, n.options.GetProcessCounters()...)
	}
	if clusterMap == nil {
		return report
	}
	report.Counters = slices.Concat(report.Counters, n.shards.GetCounters(), n.hints.GetCounters(), n.repairer.GetCounters())
	if !n.shards.IsRecovered() || !n.hints.IsLoaded() {
		report.StoredGroupCount = 1 // 0 would say that the node can be removed.
	}
	report.StoredGroupCount += uint32(len(n.repairer.ListStoredGroups()))
	if includesGroups {
		report.Groups, report.RemainingUnknownLease = n.reportGroups(clusterMap), n.getRemainingUnknownLease(clusterMap)
		report.HasOldCopy = slices.ContainsFunc(report.Groups, func(group wire.GroupReport) bool {
			return n.locks.GetCatchUpGeneration(group.Group) > 0 && n.disk.HasOldCopy(clusterMap, group.Group)
		})
	}
	return report
}

func (n *Node) reportGroups(clusterMap *placement.Map) []wire.GroupReport {
	var reports []wire.GroupReport
	for _, index := range n.listMemberships(clusterMap) {
		row := clusterMap.Groups[index]
		report := wire.GroupReport{Group: row.Index, UnreachablePeers: n.repairer.ListUnreachablePeers(row), NeedsRebuild: n.repairer.NeedsRebuild(index)}
		report.ShardGeneration, report.StaleShardCount = n.repairer.GetProgress(clusterMap, row.Index)
		g := &n.groups[index]
		g.mutex.Lock()
		if report.AwaitedNodes = g.awaitedNodes; g.IsVoter(row, n.options.ID) {
			report.CatchUpGeneration = g.CatchUpGeneration
		}
		g.mutex.Unlock()
		if len(report.AwaitedNodes) > 0 && (n.locks.GetCatchUpGeneration(index) == 0 || n.disk.HasOldCopy(clusterMap, index)) {
			report.AwaitedNodes = append(slices.Clone(report.AwaitedNodes), n.options.ID)
		}
		isChanging := row.ChangeGeneration != 0 || row.Leaving != 0
		if report.CatchUpGeneration == 0 || isChanging || report.StaleShardCount > 0 || len(report.AwaitedNodes)+len(report.UnreachablePeers) > 0 {
			reports = append(reports, report)
		}
	}
	return reports
}
