package node

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listVersions requires that the shards are recovered.
func (n *Node) listVersions(request *wire.ListVersions) (*wire.VersionList, error) {
	if !n.hints.IsLoaded() {
		return nil, fmt.Errorf("%w: it has not read its hints yet", wire.StatusNotReady)
	}
	list := &wire.VersionList{}
	for _, index := range n.locks.ListGroups() {
		if database := n.locks.GetDatabase(request.Name, index); database != nil {
			list.LastLSN = max(list.LastLSN, database.SummarizeLog(false).LastLSN)
		}
	}
	shards := &wire.ShardList{}
	if request.HasAnyOrigin {
		shards = n.repairer.ListShards(n.repairer.ListStoredGroups())
	} else {
		layout, shardName := n.clusterMap.Load().Layout, placement.GetShardName(request.Name, request.Origin)
		for shard := range placement.ShardIndex(layout.ShardCount) {
			state, _ := n.shards.GetState(shardstore.Key{Name: shardName, Shard: shard})
			shards.Shards, shards.Hints = append(shards.Shards, state), append(shards.Hints, n.hints.ListRanges(layout.GetShardGroup(shardName, shard))...)
		}
	}
	list.Shards = slices.DeleteFunc(shards.ListStates(), func(state wire.ShardState) bool {
		return state.MaxWrittenLSN == 0 || placement.GetLockName(state.Name) != request.Name
	})
	return list, nil
}
