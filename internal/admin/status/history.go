package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// storedMap is what one node's disk depends on.
type storedMap struct {
	node    placement.NodeID
	history *placement.History
	// clusterMap is nil if the node has stored none. It can be earlier than history.
	clusterMap *placement.Map
	// followed is the map and the history of the node's process, or nil. A process that has not written yet stores them with its first write.
	followed *placement.Map
}

// RestoreMap gives the monitors the longest history of the nodes, and the newest map in it, which it returns. It fails if two nodes conflict,
// and without isForced if one does not answer. It asks the nodes at seeds, those that conflict with one of monitors, and every address in their maps.
func RestoreMap(
	ctx context.Context, network transport.Network, seeds, monitors []transport.Endpoint, isForced bool, callLeader func(wire.Message) error,
) (*placement.Map, error) {
	requiredNodes, conflictingSeeds := fetchConflicts(ctx, network, monitors)
	stored := collectStoredMaps(ctx, network, slices.Concat(seeds, conflictingSeeds))
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	newest, err := mergeStoredMaps(stored)
	if err != nil {
		return nil, err
	}
	for _, node := range Evaluate(newest, nil, nil).Nodes {
		// Without the monitors' audit, a node that has left all its groups is not reported as drained.
		isRemoved := newest.GetNode(node.ID).State.IsRemoved() && node.MemberCount+node.LeavingCount == 0
		if !isRemoved && node.State != NodeLost {
			requiredNodes = append(requiredNodes, node.ID)
		}
	}
	for _, node := range requiredNodes {
		if !isForced && !slices.ContainsFunc(stored, func(answer storedMap) bool { return answer.node == node }) {
			return nil, fmt.Errorf("%s does not answer and may hold a newer map; start it, or add --force", node.GetName())
		}
	}
	return newest, callLeader(&wire.RestoreMap{Update: newest.CreateUpdate(0)})
}

// fetchConflicts returns the nodes whose heartbeats monitors refuse. A node that was added after a snapshot is in no restored map.
func fetchConflicts(ctx context.Context, network transport.Network, monitors []transport.Endpoint) (nodes []placement.NodeID, seeds []transport.Endpoint) {
	querier := &collector{network: network}
	for _, monitor := range monitors {
		if report, isReachable := querier.queryServer(ctx, monitor, &wire.GetMonitorReport{}).(*wire.MonitorReport); isReachable {
			nodes = append(nodes, report.ConflictingNodes...)
			for _, address := range report.ConflictingAddresses {
				seeds = append(seeds, transport.Endpoint{Address: address})
			}
		}
	}
	return nodes, seeds
}

// mergeStoredMaps returns the newest map, with the longest history.
func mergeStoredMaps(stored []storedMap) (newest *placement.Map, _ error) {
	slices.SortFunc(stored, func(a, b storedMap) int {
		return cmp.Or(cmp.Compare(a.history.Tick, b.history.Tick), cmp.Compare(a.node, b.node))
	})
	longest := new(placement.History)
	for _, answer := range stored {
		var err error
		if longest, err = longest.MergeHistory(answer.history); err != nil {
			return nil, describeConflict(stored)
		}
		if answer.clusterMap.GetVersion() > newest.GetVersion() {
			newest = answer.clusterMap
		}
	}
	// A process of another history, as that of empty monitors, has written nothing, and restarts.
	for _, answer := range stored {
		if answer.followed == nil {
			continue
		}
		if merged, err := longest.MergeHistory(&answer.followed.History); err == nil {
			if longest = merged; answer.followed.Version > newest.GetVersion() {
				newest = answer.followed
			}
		}
	}
	if newest == nil {
		return nil, errors.New("no node sent the cluster map")
	}
	newest.History = *longest
	return newest, nil
}

// describeConflict takes stored in the order of its ticks.
func describeConflict(stored []storedMap) error {
	var covered, others []placement.NodeID
	for _, answer := range stored {
		if position := answer.history.GetPosition(); !stored[len(stored)-1].history.CoversPosition(position) {
			others = append(others, answer.node)
		} else if slices.ContainsFunc(stored, func(other storedMap) bool {
			_, err := other.history.MergeHistory(answer.history)
			return err != nil
		}) {
			covered = append(covered, answer.node)
		}
	}
	slices.Sort(covered)
	slices.Sort(others)
	return fmt.Errorf("%w: the disks of %s are of another history than those of %s; stop the nodes whose history is to be discarded, and add --force. "+
		"If those were restored from snapshots, restore the snapshots again before you start them, because an empty directory loses their shards",
		placement.ErrHistoryConflict, placement.JoinNodeNames(covered), placement.JoinNodeNames(others))
}

// collectStoredMaps follows the addresses in all maps, because nodes may have been restored on other machines.
func collectStoredMaps(ctx context.Context, network transport.Network, seeds []transport.Endpoint) (stored []storedMap) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	isAsked := map[string]bool{"": true}
	var askLocked func(address string)
	askLocked = func(address string) {
		if isAsked[address] {
			return
		}
		isAsked[address] = true
		requests.Go(func() {
			answer, err := fetchStoredMap(ctx, network, transport.Endpoint{Address: address, ServerName: transport.AnyNodeName})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if stored = append(stored, answer); answer.clusterMap != nil {
				for _, row := range answer.clusterMap.Nodes {
					askLocked(row.Address)
				}
			}
		})
	}
	mutex.Lock()
	for _, seed := range seeds {
		askLocked(seed.Address)
	}
	mutex.Unlock()
	requests.Wait()
	return stored
}

func fetchStoredMap(ctx context.Context, network transport.Network, endpoint transport.Endpoint) (storedMap, error) {
	reportCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	report, err := transport.Fetch[*wire.NodeReport](reportCtx, network, endpoint, transport.ClassControl, &wire.GetNodeReport{})
	if err != nil {
		return storedMap{}, err
	}
	reply, err := transport.Fetch[*wire.MapUpdate](ctx, network, endpoint, transport.ClassControl, &wire.GetMap{IsStored: true})
	if err != nil {
		return storedMap{}, err
	}
	clusterMap, err := (*placement.Map)(nil).ApplyUpdate(&reply.Update)
	if err != nil {
		return storedMap{}, err
	}
	answer := storedMap{node: report.Node, history: reply.Update.GetHistory(), clusterMap: clusterMap}
	// The first request has stopped the process's history from advancing.
	if reply, err = transport.Fetch[*wire.MapUpdate](ctx, network, endpoint, transport.ClassControl, &wire.GetMap{IsFollowed: true}); err == nil {
		answer.followed, err = (*placement.Map)(nil).ApplyUpdate(&reply.Update)
	} else if errors.Is(err, wire.StatusNotReady) {
		err = nil // It has no map.
	}
	return answer, err
}
