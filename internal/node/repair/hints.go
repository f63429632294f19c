package repair

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A node, replica or not, copies a shard before all others once its hints have maxHintSizeFactor times the shard's size, or are
// maxHintBatchCount batches. The copy replaces them, which bounds their disk space and their memory.
// A shard above 1 GiB may have a batch for each shardSizePerHint bytes, so that five minutes of large commits cause no copy.
const (
	maxHintSizeFactor = 2
	maxHintBatchCount = 4096
	shardSizePerHint  = 256 << 10
)

// hintSources are the hints for one shard. nodes has the node of each element of ranges.
type hintSources struct {
	ranges []wire.HintRange
	nodes  []*placement.Node
}

// collectHints returns the hints that the node and its peers have in the group.
func (r *Repairer) collectHints(self *placement.Node, inventory *groupInventory) map[shardstore.Key]hintSources {
	hints := make(map[shardstore.Key]hintSources)
	own := listing{node: self, hints: r.options.Hints.ListRanges(inventory.group.Index)}
	for _, answer := range append([]listing{own}, inventory.listings...) {
		for _, listed := range answer.hints {
			key := shardstore.Key{Name: listed.Name, Shard: listed.Shard}
			hints[key] = hintSources{append(hints[key].ranges, listed), append(hints[key].nodes, answer.node)}
		}
	}
	return hints
}

// dropObsoleteHints drops the hints whose version is on all replicas, intact, or in the
// node's own intact copy, and those of a database that has since been emptied.
func (r *Repairer) dropObsoleteHints(clusterMap *placement.Map, inventory *groupInventory) {
	group := inventory.group
	if !inventory.hasOwnHints {
		return
	}
	ownList := r.ListShards([]placement.GroupIndex{group.Index})
	own := newListing(clusterMap.GetNode(r.options.NodeID), ownList)
	own.shards = ownList.Shards
	obsoleteVersions, replicaVersions := make(map[shardstore.Key]uint64), make(map[shardstore.Key]map[placement.NodeID]uint64)
	for _, answer := range append([]listing{own}, inventory.listings...) {
		for _, state := range answer.shards {
			key := shardstore.GetKey(&state)
			isIntact := answer.isIntact(key)
			if state.BlockCount == 0 || isIntact && answer.node == own.node {
				obsoleteVersions[key] = max(obsoleteVersions[key], state.AppliedLSN)
			}
			if isIntact && isHolder(group, answer.node.ID) {
				if replicaVersions[key] == nil {
					replicaVersions[key] = make(map[placement.NodeID]uint64)
				}
				replicaVersions[key][answer.node.ID] = state.AppliedLSN
			}
		}
	}
	r.options.Hints.DropHints(group.Index, func(key shardstore.Key) uint64 {
		obsoleteVersion, versions := obsoleteVersions[key], replicaVersions[key]
		for _, holder := range group.ListShardHolders() {
			current := slices.DeleteFunc(group.ListShardHolders(), func(node placement.NodeID) bool { return versions[node] < versions[holder] })
			if r.copyRules.GetRule(clusterMap).HasAllShardCopies(group, current) {
				obsoleteVersion = max(obsoleteVersion, versions[holder])
			}
		}
		return obsoleteVersion
	})
}

// planHintCompactions is for a group in which the node is no holder. It returns the tasks that replace
// excessive hints by a copy of their shard, and those of own that have no hints.
func (r *Repairer) planHintCompactions(inventory *groupInventory, own []wire.ShardState) (tasks []task, unhinted []wire.ShardState) {
	usages := r.options.Hints.GetUsage(inventory.group.Index)
	if len(usages) == 0 {
		return nil, own
	}
	tasks = r.compareShards(inventory, own, nil)
	r.markExcessiveHints(inventory.group.Index, tasks)
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return !t.hasExcessiveHints })
	return tasks, slices.DeleteFunc(own, func(state wire.ShardState) bool { return usages[shardstore.GetKey(&state)].BatchCount > 0 })
}

// markExcessiveHints sets hasExcessiveHints in tasks, which are of group.
func (r *Repairer) markExcessiveHints(group placement.GroupIndex, tasks []task) {
	if len(tasks) == 0 {
		return
	}
	usages := r.options.Hints.GetUsage(group)
	for index, t := range tasks {
		usage, shardSize := usages[t.key], estimateShardSize(r.options.Layout, t.blockCount)
		tasks[index].hasExcessiveHints = usage.Size > maxHintSizeFactor*shardSize || usage.BatchCount >= max(maxHintBatchCount, int(shardSize/shardSizePerHint))
	}
}
