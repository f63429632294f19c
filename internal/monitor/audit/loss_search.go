package audit

import (
	"context"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// SearchLostCommits does for all databases what the first open after a loss does for one. It returns the groups with
// placement.Group.NeedsFullSearch in which that open can find nothing, and none unless every searched node answers.
//
// Every searched node must already have a map with the last loss, so that no earlier owner writes during the search.
// journal/bug-first-open-after-loss-needs-every-node.md has the argument.
func SearchLostCommits(ctx context.Context, network transport.Network, clusterMap *placement.Map) (cleanGroups []placement.GroupIndex) {
	nodes := clusterMap.ListSearchedNodes()
	readInventories := func() (inventories, bool) {
		reader := &inventoryReader{network: network, getMap: func() *placement.Map { return clusterMap }, inventories: inventories{}}
		reader.readNodes(ctx, nodes, true)
		for _, groups := range reader.inventories {
			maps.DeleteFunc(groups, func(index placement.GroupIndex, _ *wire.GroupInventory) bool {
				return int(index) >= len(clusterMap.Groups)
			})
		}
		return reader.inventories, len(reader.silentNodes) == 0 && !reader.inventories.hasUnreadHints()
	}
	earlier, isComplete := readInventories()
	if !isComplete {
		return nil
	}
	shards, failures := fetchAllShards(ctx, network, clusterMap, nodes, earlier.listGroupsByNode())
	if len(failures) > 0 {
		return nil
	}
	// The ends of the logs are read last, because owners may be appending.
	later, isComplete := readInventories()
	if !isComplete {
		return nil
	}
	return selectCleanGroups(clusterMap, earlier, shards, later)
}

func selectCleanGroups(clusterMap *placement.Map, earlier inventories, shards []wire.ShardState, later inventories) (cleanGroups []placement.GroupIndex) {
	logs, highest := indexLogs(clusterMap, later), earlier.listLogEnds(false)
	isSuspect := map[placement.GroupIndex]bool{}
	markSuspect := func(log *storedLog) {
		// An open reads the flags of the home group and of the group that follows the last record.
		isSuspect[log.home] = true
		for _, positions := range log.lastPositions {
			for _, position := range positions {
				isSuspect[log.getNextGroup(clusterMap.Layout, position)] = true
			}
		}
	}
	minEnds := map[wire.NameHash]wire.Position{}
	for database, log := range logs {
		if minEnds[database] = log.findMinEnd(clusterMap); highest[database].LSN > minEnds[database].LSN+1 {
			markSuspect(log)
		}
	}
	for _, shard := range shards {
		name := placement.GetLockName(shard.Name)
		if database := wire.HashName(name); shard.IsAheadOf(minEnds[database], logs[database] != nil && logs[database].hasRecords) {
			if isSuspect[clusterMap.Layout.GetLockGroup(name)] = true; logs[database] != nil {
				markSuspect(logs[database])
			}
		}
	}
	for _, group := range clusterMap.Groups {
		if group.NeedsFullSearch() && !isSuspect[group.Index] {
			cleanGroups = append(cleanGroups, group.Index)
		}
	}
	return cleanGroups
}

// storedLog is what the nodes have of the log of one database.
type storedLog struct {
	home placement.GroupIndex
	// lastPositions has the last position on each node, and voterLSNs its LSN on each member that votes.
	lastPositions map[placement.GroupIndex][]wire.Position
	voterLSNs     map[placement.GroupIndex][]uint64
	// hasRecords says that some node has a record after its checkpoint in the home group.
	hasRecords bool
}

func (l *storedLog) getNextGroup(layout placement.Layout, position wire.Position) placement.GroupIndex {
	if position.Next == placement.HomeGroup {
		return l.home
	}
	return layout.ResolveMovedGroup(position.Next)
}

// indexLogs omits a name of which no node has anything in its home group. It has no database, so its open needs no silent node.
func indexLogs(clusterMap *placement.Map, stored inventories) map[wire.NameHash]*storedLog {
	logs := map[wire.NameHash]*storedLog{}
	for _, groups := range stored {
		for index, list := range groups {
			for _, summary := range list.Logs {
				if summary.IsHome && logs[summary.Database] == nil {
					logs[summary.Database] = &storedLog{index, map[placement.GroupIndex][]wire.Position{}, map[placement.GroupIndex][]uint64{}, false}
				}
			}
		}
	}
	for node, groups := range stored {
		for index, list := range groups {
			_, isMember := clusterMap.Groups[index].FindMember(node)
			for _, summary := range list.Logs {
				log := logs[summary.Database]
				if log == nil {
					continue
				}
				log.hasRecords = log.hasRecords || summary.IsHome && summary.LastLSN > summary.TrimLSN
				if log.lastPositions[index] = append(log.lastPositions[index], summary.Last); isMember && list.IsVoter {
					log.voterLSNs[index] = append(log.voterLSNs[index], summary.Last.LSN)
				}
			}
		}
	}
	return logs
}

// findMinEnd returns an LSN that every successful takeover reaches, whichever majorities it reads. Of the other fields it sets only Exists.
//
// A takeover fails if a group that it reads has a record after the end of the chain. It so reaches the LSN that a majority of
// the home group has. It reads a further group for certain if every last record from that LSN on names that group.
func (l *storedLog) findMinEnd(clusterMap *placement.Map) (end wire.Position) {
	for _, positions := range l.lastPositions {
		end.Exists = end.Exists || slices.ContainsFunc(positions, func(last wire.Position) bool { return last.Exists })
	}
	for group := l.home; ; {
		lsns := slices.Sorted(slices.Values(l.voterLSNs[group]))
		index := len(lsns) - clusterMap.Groups[group].CountMajority()
		if index < 0 || lsns[index] <= end.LSN {
			return end
		}
		end.LSN = lsns[index]
		candidates := slices.DeleteFunc(slices.Clone(l.lastPositions[group]), func(last wire.Position) bool { return last.LSN < end.LSN })
		if slices.ContainsFunc(candidates, func(last wire.Position) bool { return last.Next != candidates[0].Next }) {
			return end
		}
		group = l.getNextGroup(clusterMap.Layout, candidates[0])
	}
}

func (i inventories) hasUnreadHints() bool {
	for _, groups := range i {
		for _, list := range groups {
			if list.HasUnreadHints {
				return true
			}
		}
	}
	return false
}

// listGroupsByNode includes the groups that a node has left and still has data of.
func (i inventories) listGroupsByNode() map[placement.NodeID][]placement.GroupIndex {
	groupsByNode := map[placement.NodeID][]placement.GroupIndex{}
	for node, groups := range i {
		groupsByNode[node] = slices.Sorted(maps.Keys(groups))
	}
	return groupsByNode
}
