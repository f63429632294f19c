package repair

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListShards returns the answer to a wire.ListShards.
func (r *Repairer) ListShards(groups []placement.GroupIndex) *wire.ShardList {
	list := &wire.ShardList{IsInspected: r.isInspected.Load() && r.options.Hints.IsLoaded(), Shards: r.store.ListShards(groups)}
	// These are read first, because a shard leaves them only once its damage is listed.
	for _, remaining := range r.store.ListUnverifiedRanges() {
		if remaining.IsRequired && remaining.HasVersion && slices.Contains(groups, r.options.Layout.GetShardGroup(remaining.Name, remaining.Shard)) {
			state, _ := r.store.GetState(remaining.Key)
			list.DamagedShards = append(list.DamagedShards, state)
		}
	}
	for _, group := range groups {
		list.Hints = append(list.Hints, r.options.Hints.ListRanges(group)...)
		for _, key := range r.store.ListUnverifiedShards(group) {
			if state, _ := r.store.GetState(key); state.AppliedLSN > 0 {
				list.UnverifiedShards = append(list.UnverifiedShards, state)
			}
		}
		for _, key := range r.store.ListDamagedShards(group) {
			state, _ := r.store.GetState(key)
			if list.DamagedShards = append(list.DamagedShards, state); r.getCondition(key) == wire.ShardUnpatchable {
				list.UnpatchableShards = append(list.UnpatchableShards, state)
			}
		}
	}
	return list
}

// ListStoredGroups returns the groups in which the node has shards or hints, in ascending order.
func (r *Repairer) ListStoredGroups() []placement.GroupIndex {
	groups := append(r.store.ListGroups(), r.options.Hints.ListGroups()...)
	slices.Sort(groups)
	return slices.Compact(groups)
}

// SummarizeShards returns the version and the condition of the node's replicas in group.
func (r *Repairer) SummarizeShards(group placement.GroupIndex) []wire.ShardSummary {
	isInspected, states := r.isInspected.Load(), r.store.ListShards([]placement.GroupIndex{group})
	summaries := make([]wire.ShardSummary, len(states))
	for index, state := range states {
		condition := r.getCondition(shardstore.GetKey(&state))
		if !isInspected {
			condition = wire.ShardUninspected
		}
		summaries[index] = wire.ShardSummary{Database: wire.HashName(state.Name), Shard: state.Shard, AppliedLSN: state.AppliedLSN, Condition: condition}
	}
	return summaries
}

func (r *Repairer) getCondition(key shardstore.Key) wire.ShardCondition {
	if !r.isDamaged(key) {
		return wire.ShardIntact
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unpatchable[key] {
		return wire.ShardUnpatchable
	}
	return wire.ShardDamaged
}
