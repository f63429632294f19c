package status

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Evaluate returns the status of the nodes and groups of m. A node without a report is unreachable.
// If audit is nil, no group is healthy.
func Evaluate(m *placement.Map, reports Reports, audit *wire.AuditReport) *Cluster {
	cluster := &Cluster{
		Map: m, MapVersion: m.Version, LeaseSeconds: m.LeaseDuration.Seconds(), ShardCount: m.Layout.ShardCount,
		StripeSize: uint64(m.Layout.StripeBlockCount) * placement.BlockSize,
		Groups:     GroupSummary{Total: len(m.Groups)},
	}
	cluster.hosts, cluster.copyRule = placement.NewHostTable(m.Nodes), placement.NewCopyRule(m)
	cluster.HostCount = cluster.hosts.CountHosts(m.ListNodesInState(placement.NodeActive))
	for index, row := range m.Nodes {
		cluster.Nodes = append(cluster.Nodes, describeNode(&row, reports[row.ID]))
		cluster.Nodes[index].Host = cluster.hosts.GetHostName(m, row.ID)
	}
	cluster.addZones()
	cluster.addAudit(audit)
	cluster.addObservations(reports)
	cluster.addUnsearchedGroups()
	for _, group := range m.Groups {
		cluster.addGroup(group, reports, audit)
	}
	cluster.UsableCapacity = cluster.computeUsableCapacity()
	slowLatency := computeSlowLatency(cluster.Nodes)
	isDraining := false
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		node.State = cluster.classifyNode(node, m.Nodes[index].State, slowLatency)
		node.HasOldDisk = hasOldDisk(node, &m.Nodes[index], reports[node.ID])
		isDraining = isDraining || node.State == NodeDraining
		cluster.StaleShardCount += node.StaleShardCount
		cluster.DiskCapacity += node.DiskCapacity
		cluster.DiskAvailable += node.DiskAvailable
	}
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node Node) bool { return node.Address == "" })
	switch groups := cluster.Groups; {
	case groups.Unavailable > 0:
		cluster.Health = Unavailable
	case groups.Degraded > 0:
		cluster.Health = Degraded
	case groups.Rebalancing > 0 || isDraining:
		cluster.Health = Rebalancing
	default:
		cluster.Health = Healthy
	}
	return cluster
}

func describeNode(row *placement.Node, report Report) Node {
	node := Node{ID: row.ID, Address: row.Address, Rack: row.Rack, IsReachable: report.NodeReport != nil}
	if node.IsReachable {
		node.Uptime, node.FlushLatency, node.StoredCount = report.Uptime, report.FlushLatency, int(report.StoredGroupCount)
		node.RemainingUnknownLease = report.RemainingUnknownLease
		node.DiskCapacity, node.DiskAvailable, node.IsDiskFull = report.DiskCapacity, report.DiskAvailable, report.IsDiskFull()
		node.Version, node.BootID, node.Activity = report.Version, report.BootID, report.Activity
		node.Counters = make(map[string]uint64, len(report.Counters))
		for _, counter := range report.Counters {
			node.Counters[counter.Name] = counter.Value
		}
		node.UnverifiedSize = node.Counters["unverified_bytes"]
	}
	return node
}

// addGroup counts group in the summary and in its nodes. Nodes must be indexed by ID-1.
func (c *Cluster) addGroup(group *placement.Group, reports Reports, audit *wire.AuditReport) {
	var reachableReplicaCount int
	var voters, completeHolders, awaitedNodes []placement.NodeID
	finding, hasFinding := audit.GetFinding(group.Index)
	c.addFinding(finding)
	isImpaired := c.addImpairedMembers(group, reports)
	isMemberMissing, returnVersion := false, getReturnVersion(c.Map, group)
	for index, member := range group.Members {
		node := &c.Nodes[member.Node-1]
		progress := reports.GetProgress(c.Map, group, member)
		node.MemberCount++
		isMemberMissing = isMemberMissing || !c.Map.GetNode(member.Node).IsUp
		if progress.IsVoting {
			voters = append(voters, member.Node)
		} else {
			node.CatchUpCount++
			isMemberMissing = isMemberMissing || !node.IsReachable || member.Joined != group.ChangeGeneration
		}
		awaitedNodes = append(awaitedNodes, slices.DeleteFunc(slices.Clone(progress.AwaitedNodes), func(id placement.NodeID) bool { return id == member.Node })...)
		if index < placement.ReplicaCount {
			node.ReplicaCount++
			node.StaleShardCount += uint64(progress.StaleShardCount)
			// Clients reject the replies of a process that the map does not register.
			if node.IsReachable && node.BootID == c.Map.GetNode(node.ID).BootID {
				reachableReplicaCount++
			}
			if node.IsReachable && progress.StaleShardCount == 0 && reports[member.Node].MapVersion >= returnVersion {
				completeHolders = append(completeHolders, member.Node)
			}
		}
	}
	if group.Leaving != 0 {
		// The successor does not count until the move ends; the leaving replica does instead.
		isMemberMissing = isMemberMissing || !c.Nodes[group.Leaving-1].IsReachable
		leaving := &c.Nodes[group.Leaving-1]
		leaving.LeavingCount++
		if leaving.IsReachable {
			completeHolders = append(completeHolders, group.Leaving)
		} else if finding.HasLostData && !c.Map.GetNode(group.Leaving).IsGivenUp() {
			awaitedNodes = append(awaitedNodes, group.Leaving)
		}
	}
	for _, replaced := range group.Replaced {
		if replaced.Node != group.Leaving {
			c.Nodes[replaced.Node-1].LeavingCount++
		}
	}
	c.addAwaitedNodes(awaitedNodes)
	if group.ChangeGeneration != 0 {
		c.Groups.Changing++
	}
	if c.copyRule.AllowsTwoCopies(group) && len(voters) == placement.ReplicaCount-1 {
		c.Groups.TwoCopy++
	}
	if len(group.Members) == placement.ReplicaCount && !c.copyRule.AllowsTwoCopies(group) {
		isMemberMissing = true
		c.Groups.WithoutStandby++
	}
	isColocated := c.hosts.IsColocated(group)
	if isColocated {
		c.Groups.Colocated++
	}
	if c.UsesZones && (c.zones.IsColocated(group) || c.Map.HasMemberWithoutZone(group.Members)) {
		isColocated = true
		c.Groups.SharedZone++
	}
	switch {
	case !c.copyRule.AllowsCommit(group, voters) || reachableReplicaCount <= placement.ReplicaCount/2 || finding.HasLostData || finding.LacksCurrentReplica:
		c.Groups.Unavailable++
	case group.IsUnsearched() && slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.BlocksFirstOpens }):
		c.Groups.Unavailable++
		c.Groups.FirstOpenBlocked++
	case !finding.HasThreeCopies() || isImpaired || isMemberMissing || isColocated || group.IsUnsearched() || !c.copyRule.HasAllShardCopies(group, completeHolders):
		c.Groups.Degraded++
	case hasFinding:
		c.Groups.Degraded++
		c.Groups.ColocatedCommits++
	case slices.ContainsFunc(group.ListShardHolders(), func(holder placement.NodeID) bool { return c.Nodes[holder-1].UnverifiedSize > 0 }):
		c.Groups.Degraded++
		c.Groups.Verifying++
	case group.ChangeGeneration != 0 || group.Leaving != 0:
		c.Groups.Rebalancing++
	default:
		c.Groups.Healthy++
	}
}

// getReturnVersion returns the latest map version at which a member of group may have come back up.
// A replica with an older map does not know that it has to compare its shards with that member.
func getReturnVersion(m *placement.Map, group *placement.Group) (version uint64) {
	for _, member := range group.Members {
		if row := m.GetNode(member.Node); row.State == placement.NodeActive && row.Version > member.Joined {
			version = max(version, row.Version)
		}
	}
	return version
}

func (c *Cluster) addAwaitedNodes(awaitedNodes []placement.NodeID) {
	if len(awaitedNodes) > 0 {
		c.Groups.Waiting++
	}
	slices.Sort(awaitedNodes)
	for _, id := range slices.Compact(awaitedNodes) {
		if c.Map.GetNode(id) != nil {
			c.Nodes[id-1].AwaitedByCount++
		}
	}
}

func computeSlowLatency(nodes []Node) time.Duration {
	var latencies []time.Duration
	for _, node := range nodes {
		if node.FlushLatency > 0 {
			latencies = append(latencies, node.FlushLatency)
		}
	}
	return latency.ComputeSlowThreshold(latencies)
}

func (c *Cluster) classifyNode(node *Node, state placement.NodeState, slowLatency time.Duration) NodeState {
	switch {
	case state.IsRemoved() && node.MemberCount+node.LeavingCount+node.StoredCount == 0 &&
		!c.mayNeedFormerHolders() && (node.IsReachable || !c.isVerifying()):
		return NodeDrained
	case state.IsRemoved():
		return NodeDraining
	case !node.IsReachable && state == placement.NodeLost:
		return NodeLost
	case !node.IsReachable:
		return NodeDown
	case node.CatchUpCount > 0 || node.StaleShardCount > 0:
		return NodeCatchingUp
	case node.FlushLatency >= slowLatency || node.IsSlowForClients():
		return NodeSlow
	}
	return NodeUp
}
