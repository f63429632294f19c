package audit

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// After a loss, a log may end before the data that other groups have of its database, and the lock object may be gone.

// listShards returns the shards and hints of the members that are up, and the nodes that have not answered.
// It reads nothing in a cluster that has had no loss.
func listShards(ctx context.Context, network transport.Network, clusterMap *placement.Map) (states []wire.ShardState, silentNodes []placement.NodeID) {
	if clusterMap.CountLosses() == 0 {
		return nil, nil
	}
	groupsByNode := map[placement.NodeID][]placement.GroupIndex{}
	for _, group := range clusterMap.Groups {
		for _, node := range placement.ListNodes(group.Members) {
			groupsByNode[node] = append(groupsByNode[node], group.Index)
		}
	}
	nodes := listUpNodes(clusterMap)
	states, failures := fetchAllShards(ctx, network, clusterMap, nodes, groupsByNode)
	return states, slices.DeleteFunc(nodes, func(node placement.NodeID) bool {
		return failures[node] == nil || errors.Is(failures[node], wire.StatusDenied) // Release 0.2.0 gives a monitor no list.
	})
}

// fetchAllShards returns the shards and hints that nodes have in groupsByNode, and the error of each node that has failed.
func fetchAllShards(
	ctx context.Context, network transport.Network, clusterMap *placement.Map, nodes []placement.NodeID, groupsByNode map[placement.NodeID][]placement.GroupIndex,
) (states []wire.ShardState, failures map[placement.NodeID]error) {
	lists, errs := make([][]wire.ShardState, len(nodes)), make([]error, len(nodes))
	var requests errgroup.Group
	requests.SetLimit(readConcurrency)
	for index, node := range nodes {
		requests.Go(func() error {
			lists[index], errs[index] = fetchShards(ctx, network, clusterMap.GetNode(node), groupsByNode[node])
			return nil
		})
	}
	_ = requests.Wait() // errs has the errors.
	failures = map[placement.NodeID]error{}
	for index, err := range errs {
		if states = append(states, lists[index]...); err != nil {
			failures[nodes[index]] = err
		}
	}
	return states, failures
}

// fetchShards asks for one group at a time, because a reply has no pages.
func fetchShards(ctx context.Context, network transport.Network, node *placement.Node, groups []placement.GroupIndex) (states []wire.ShardState, err error) {
	for _, group := range groups {
		groupCtx, cancel := context.WithTimeout(ctx, servertiming.InventoryPageTimeout)
		request := &wire.ListShards{Groups: []placement.GroupIndex{group}}
		list, err := transport.Fetch[*wire.ShardList](groupCtx, network, transport.GetNodeEndpoint(node), transport.ClassBulk, request)
		if cancel(); err != nil {
			return nil, err
		}
		states = append(states, list.ListStates()...)
	}
	return states, nil
}

// listLogEnds returns the end of each log, of which it sets only LSN and Exists. With isHomeOnly it ignores the other groups.
func (i inventories) listLogEnds(isHomeOnly bool) map[wire.NameHash]wire.Position {
	ends := map[wire.NameHash]wire.Position{}
	for _, groups := range i {
		for _, list := range groups {
			for _, log := range list.Logs {
				if end := ends[log.Database]; log.IsHome || !isHomeOnly {
					ends[log.Database] = wire.Position{LSN: max(end.LSN, log.LastLSN), Exists: end.Exists || list.IsVoter && log.IsHome && !log.IsDeleted}
				}
			}
		}
	}
	return ends
}

// addLostLogEnds reports each database with one of shards ahead of its log to the audit of its home group. stored is more recent than shards.
func addLostLogEnds(clusterMap *placement.Map, audits []*groupAudit, shards []wire.ShardState, stored inventories) {
	if len(shards) == 0 {
		return
	}
	ends := stored.listLogEnds(false)
	for _, shard := range shards {
		name := placement.GetLockName(shard.Name)
		a, database := audits[clusterMap.Layout.GetLockGroup(name)], wire.HashName(name)
		// Exists is also set for the records of an unfinished creation or delete.
		if last := ends[database]; a.hasAllMajorities && shard.IsAheadOf(last, false) && wire.CanHaveLostCommits(clusterMap, name, last) {
			a.lostLogs = append(a.lostLogs, database)
		}
	}
}

// addOrphanedLogs reports each moved log whose home group has neither a database nor a later tombstone.
// stored lists the copies, and is more recent than the requirements of audits.
func addOrphanedLogs(clusterMap *placement.Map, audits []*groupAudit, stored inventories) {
	if clusterMap.CountLosses() == 0 {
		return
	}
	homeEnds, moved := stored.listLogEnds(true), stored.listMovedLogs()
	for index, a := range audits {
		for _, required := range a.logs {
			home := homeEnds[required.database]
			if required.isHome || !a.hasAllMajorities || home.Exists || home.LSN >= required.lsn {
				continue
			}
			// A minority can still have records of a purged database.
			holders := slices.DeleteFunc(slices.Clone(moved[required.database]), func(log logCopy) bool { return len(log.Ranges) == 0 })
			if len(holders) >= clusterMap.Groups[index].CountMajority() {
				a.lostLogs = append(a.lostLogs, required.database)
			}
		}
	}
}
