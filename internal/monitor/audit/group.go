package audit

import (
	"maps"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// groupAudit compares the copies in one group with what is required of it.
type groupAudit struct {
	shards []shardRequirement
	logs   []logRequirement
	// hasMajority says that a majority of voters has listed the group's checkpoints and logs.
	hasMajority bool
	// hasAllMajorities says the same of all groups, any of which can hold a part of a log.
	hasAllMajorities bool

	// The other fields are the result of the latest countCopies.
	isComplete       bool
	finding          wire.Finding
	damagedDatabases []wire.NameHash
	// laggingNodes has the nodes that lack a copy, each with the databases of whose logs it lacks a part.
	laggingNodes map[placement.NodeID][]wire.NameHash
}

// countCopies reports whether the group has no finding.
func (a *groupAudit) countCopies(clusterMap *placement.Map, rule *placement.CopyRule, stored inventories, moved map[wire.NameHash]logCopies) bool {
	group := clusterMap.Groups[a.finding.Group]
	a.damagedDatabases, a.laggingNodes = nil, map[placement.NodeID][]wire.NameHash{}
	a.finding.LacksIntactReplica, a.finding.LacksCurrentReplica, a.finding.ColocatedLogCount = false, false, 0
	a.finding.ShardCount, a.finding.LogCount = a.countDeficientShards(clusterMap, rule, group, stored), a.countDeficientLogs(rule, group, stored, moved)
	a.finding.IsUnverified = !a.hasMajority
	for _, member := range group.Members {
		if stored.isVoter(member.Node, group.Index) && !stored[member.Node][group.Index].HasUnreadHints {
			continue
		}
		if clusterMap.GetNode(member.Node).IsUp && len(a.damagedDatabases) > 0 {
			a.damagedDatabases, a.finding.IsUnverified = nil, true // It may have the data, or be about to copy it.
		}
		if stored[member.Node] == nil || member.Joined != group.ChangeGeneration {
			a.laggingNodes = nil // The member's return or replacement restores the copies.
		}
	}
	a.finding.HasLostData = len(a.damagedDatabases) > 0
	return a.finding == wire.Finding{Group: group.Index}
}

func (a *groupAudit) countDeficientShards(clusterMap *placement.Map, rule *placement.CopyRule, group *placement.Group, stored inventories) (count uint32) {
	holders := group.ListShardHolders()
	replicas := make([]map[shardKey]wire.ShardSummary, len(holders))
	for index, holder := range holders {
		if list := stored[holder][group.Index]; list != nil {
			replicas[index] = make(map[shardKey]wire.ShardSummary, len(list.Shards))
			for _, summary := range list.Shards {
				replicas[index][shardKey{summary.Database, summary.Shard}] = summary
			}
		}
	}
	getVersions := sync.OnceValue(func() map[shardKey]uint64 { return stored.computeRestorableVersions(group.Index) })
	minCurrentCount := 1
	if rule.AllowsTwoCopies(group) {
		minCurrentCount = 2 // The group has no hints.
	}
	for _, required := range a.shards {
		var laggingNodes []placement.NodeID
		completeNodes := make([]placement.NodeID, 0, placement.ReplicaCount+1)
		isLost, currentCount := true, 0
		for index, holder := range holders {
			replica := replicas[index][required.shardKey]
			if replica.AppliedLSN < required.version || replica.Condition != wire.ShardIntact {
				laggingNodes = append(laggingNodes, holder)
			} else {
				completeNodes = append(completeNodes, holder)
			}
			// Clients may reach a node that the audit does not.
			if replica.AppliedLSN >= required.version || stored[holder] == nil && clusterMap.GetNode(holder).IsUp {
				currentCount++
			}
			isLost = isLost && (replica.AppliedLSN < required.version || replica.Condition == wire.ShardUnpatchable)
		}
		a.finding.LacksCurrentReplica = a.finding.LacksCurrentReplica || currentCount < minCurrentCount
		if !rule.HasAllShardCopies(group, completeNodes) {
			count++
			a.addLaggingNodes(laggingNodes)
		}
		if isLost && getVersions()[required.shardKey] < max(required.version, 1) {
			a.damagedDatabases = append(a.damagedDatabases, required.lock)
		} else if len(laggingNodes) == len(holders) {
			a.finding.LacksIntactReplica = true
		}
	}
	return count
}

func (a *groupAudit) countDeficientLogs(rule *placement.CopyRule, group *placement.Group, stored inventories, moved map[wire.NameHash]logCopies) (count uint32) {
	members := placement.ListNodes(group.Members)
	holders := members
	if group.ChangeGeneration != 0 {
		// A former member keeps its logs until the change is finished.
		holders = slices.Sorted(maps.Keys(stored))
	}
	copiesByDatabase := make(map[wire.NameHash]logCopies, len(a.logs))
	for _, holder := range holders {
		if list := stored[holder][group.Index]; list != nil {
			for index := range list.Logs {
				log := &list.Logs[index]
				copiesByDatabase[log.Database] = append(copiesByDatabase[log.Database], logCopy{holder, log})
			}
		}
	}
	countCopies := func(nodes []placement.NodeID) int {
		if rule.IsDurable(group, nodes) {
			return len(nodes)
		}
		return min(len(nodes), placement.ReplicaCount-1)
	}
	countNodes := func(nodes []placement.NodeID) int { return len(nodes) }
	for _, required := range a.logs {
		copies := copiesByDatabase[required.database]
		copyCount, completeNodes := copies.findFewestCopies(required, moved[required.database], countCommitCopies(group), countCopies)
		if copyCount < placement.ReplicaCount {
			count++
			if nodeCount, nodes := copies.findFewestCopies(required, moved[required.database], countCommitCopies(group), countNodes); nodeCount < placement.ReplicaCount {
				completeNodes = nodes // The recheck must read the node to which a third copy is in flight.
			} else {
				a.finding.ColocatedLogCount++
			}
			isComplete := func(node placement.NodeID) bool { return slices.Contains(completeNodes, node) }
			a.addLaggingNodes(slices.DeleteFunc(slices.Clone(members), isComplete), required.database)
		}
		if copyCount == 0 && a.hasAllMajorities && !required.isTrimConcurrent && !required.isDeleted || copies.hasUndecidedEnd(group, stored) {
			a.damagedDatabases = append(a.damagedDatabases, required.database)
		}
	}
	return count
}

func (a *groupAudit) addLaggingNodes(nodes []placement.NodeID, databases ...wire.NameHash) {
	for _, node := range nodes {
		a.laggingNodes[node] = append(a.laggingNodes[node], databases...)
	}
}
