package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// runRound compares the node's shards with its peers' and queues their repair.
// It returns the interval that the numbers of shards and peers call for.
func (r *Repairer) runRound(ctx context.Context, skipsConvergedGroups bool) (interval time.Duration) {
	clusterMap := r.options.GetMap()
	if clusterMap == nil {
		return 0
	}
	var held []*groupInventory
	var tasks []task
	var differences [][]task
	var storedSize, rebuildSize uint64
	inventories, progress, peerCount := r.fetchInventories(ctx, clusterMap, skipsConvergedGroups)
	interval = time.Duration(peerCount) * servertiming.RepairIntervalPerPeer
	for _, inventory := range inventories {
		own := r.store.ListShards([]placement.GroupIndex{inventory.group.Index})
		interval += time.Duration(len(own)) * servertiming.RepairIntervalPerShard
		inventory.ownSize = r.estimateTotalSize(own)
		storedSize += inventory.ownSize
		r.dropObsoleteHints(clusterMap, inventory)
		r.noteObsoleteCandidates(inventory, own)
		if isHolder(inventory.group, r.options.NodeID) {
			r.requestAwaitedVerifications(inventory)
			held, differences = append(held, inventory), append(differences, r.planRepairs(clusterMap, inventory, own))
		} else {
			own = r.dropReplacedShards(inventory, own)
			compactions, unhinted := r.planHintCompactions(inventory, own)
			tasks = append(tasks, compactions...)
			if !inventory.group.IsDemoted(r.options.NodeID) {
				r.dropHandedOverShards(ctx, clusterMap, inventory, unhinted)
			}
		}
	}
	if isFullRound := len(progress) == 0; isFullRound {
		r.storedSize.Store(&storedSize)
	}
	hasDifferences := slices.ContainsFunc(differences, func(tasks []task) bool { return len(tasks) > 0 })
	if hasDifferences && clock.Sleep(ctx, servertiming.CheckpointArrivalDelay) != nil {
		return interval
	}
	for index, inventory := range held {
		stale := slices.DeleteFunc(differences[index], func(t task) bool {
			r.adoptEpoch(&t)
			return !r.isBehind(&t) && !r.isDamaged(t.key) && !r.needsHints(&t)
		})
		r.markExcessiveHints(inventory.group.Index, stale)
		progress[inventory.group.Index] = r.advanceProgress(clusterMap, inventory, stale)
		rebuildSize += progress[inventory.group.Index].rebuildSize
		tasks = append(tasks, r.omitCopiesOfLeavingNode(clusterMap, inventory.group, stale)...)
	}
	r.mutex.Lock()
	r.progress, r.rebuildSize = progress, rebuildSize
	r.mutex.Unlock()
	r.measureMissingCopies(tasks)
	r.queueTasks(tasks)
	return interval
}

// planRepairs is compareShards for a group in which the node is a holder.
func (r *Repairer) planRepairs(clusterMap *placement.Map, inventory *groupInventory, own []wire.ShardState) []task {
	isLoaded := r.options.Hints.IsLoaded()
	hasAllHints, hasReachableHints := isLoaded && inventory.hasAllHints(), isLoaded && !inventory.expectsFurtherHints(clusterMap)
	tasks := r.compareShards(inventory, own, r.collectHints(clusterMap.GetNode(r.options.NodeID), inventory))
	for index := range tasks {
		// A replica that has accepted a lost block no longer has the base on which the hint of a silent peer could build it.
		// An empty replica adds a copy of all other blocks, so it does not wait for a peer that may never return.
		state, _ := r.store.GetState(tasks[index].key)
		tasks[index].acceptsLostBlocks = hasAllHints || state.AppliedLSN == 0 && hasReachableHints
	}
	return tasks
}

// compareShards returns a task for each shard that is damaged, that has hints, or that a peer has
// at a higher version or epoch.
func (r *Repairer) compareShards(inventory *groupInventory, own []wire.ShardState, hints map[shardstore.Key]hintSources) []task {
	tasks := make(map[shardstore.Key]*task)
	ownStates := make(map[shardstore.Key]*wire.ShardState, len(own))
	for index := range own {
		ownStates[shardstore.GetKey(&own[index])] = &own[index]
	}
	for _, key := range r.store.ListDamagedShards(inventory.group.Index) {
		tasks[key] = &task{key: key}
	}
	for key, sources := range hints {
		tasks[key] = &task{key: key, hints: sources}
	}
	for _, answer := range inventory.listings {
		for _, state := range answer.shards {
			key := shardstore.GetKey(&state)
			local := cmp.Or(ownStates[key], &wire.ShardState{})
			if tasks[key] == nil && (state.AppliedLSN > local.AppliedLSN || state.Epoch > local.Epoch) {
				tasks[key] = &task{key: key}
			}
			if t := tasks[key]; t != nil {
				t.version, t.epoch = max(t.version, state.AppliedLSN), max(t.epoch, state.Epoch)
				t.maxWrittenLSN = max(t.maxWrittenLSN, state.MaxWrittenLSN)
				t.sources, t.blockCount = append(t.sources, source{answer.node, state.AppliedLSN, answer.isIntact(key), answer.isVerified(key)}), max(t.blockCount, state.BlockCount)
			}
		}
	}
	result := make([]task, 0, len(tasks))
	for _, key := range slices.SortedFunc(maps.Keys(tasks), shardstore.Key.Compare) {
		t := tasks[key]
		// The shuffle spreads the load over the sources that are equally new.
		r.random.Shuffle(len(t.sources), func(i, j int) { t.sources[i], t.sources[j] = t.sources[j], t.sources[i] })
		if own := ownStates[key]; own != nil && own.AppliedLSN > 0 {
			slices.SortStableFunc(t.sources, func(a, b source) int {
				return cmp.Compare(rankSource(inventory.group, a.node.ID), rankSource(inventory.group, b.node.ID))
			})
		}
		slices.SortStableFunc(t.sources, func(a, b source) int { return cmp.Compare(b.version, a.version) })
		result = append(result, *t)
	}
	return result
}

// rankSource returns 0 for a permanent replica, and 1 for a node that has or had the role in place of another.
// Such a node has copied the whole shard, and reports every block as changed since any earlier version.
func rankSource(group *placement.Group, node placement.NodeID) int {
	isSuccessor := slices.ContainsFunc(group.Demotions, func(demotion placement.Demotion) bool { return demotion.Successor == node })
	if isSuccessor || node == group.Leaving || !isHolder(group, node) {
		return 1
	}
	return 0
}

func (r *Repairer) adoptEpoch(t *task) {
	if state, _ := r.store.GetState(t.key); state.Epoch < t.epoch {
		if err := r.store.Fence(t.key.Name, t.key.Shard, t.epoch); err != nil && !errors.Is(err, wire.StatusStaleEpoch) {
			r.options.Logger.Warn("adopting an epoch failed", "epoch", t.epoch, "error", err)
		}
	}
}

func (r *Repairer) isBehind(t *task) bool {
	state, _ := r.store.GetState(t.key)
	return state.AppliedLSN < t.version
}

func (r *Repairer) isDamaged(key shardstore.Key) bool {
	_, isFound := r.store.FindDamage(key, 0)
	return isFound || r.isUnreadable(key)
}

// dropHandedOverShards deletes each shard of which all three replicas have a verified copy at the same or a higher version.
func (r *Repairer) dropHandedOverShards(ctx context.Context, clusterMap *placement.Map, inventory *groupInventory, own []wire.ShardState) {
	var replicaVersions [placement.ReplicaCount]map[shardstore.Key]uint64
	var replicas []*listing
	for index := range replicaVersions {
		// In a newer map the replica may have given its role to this node.
		answer := inventory.findListing(inventory.group.Members[index].Node)
		if answer == nil || answer.mapVersion > clusterMap.Version || !answer.isInspected {
			return
		}
		replicas = append(replicas, answer)
		replicaVersions[index] = make(map[shardstore.Key]uint64, len(answer.shards))
		for _, state := range answer.shards {
			replicaVersions[index][shardstore.GetKey(&state)] = state.AppliedLSN
		}
	}
	for _, state := range own {
		if r.options.GetMap().Groups[inventory.group.Index].Generation != inventory.group.Generation {
			return
		}
		key := shardstore.GetKey(&state)
		// A pin does not move with its shard.
		if r.store.IsPinned(key) || slices.ContainsFunc(replicas, func(replica *listing) bool { return !replica.isVerified(key) }) {
			continue
		}
		versions := []uint64{replicaVersions[0][key], replicaVersions[1][key], replicaVersions[2][key]}
		err := r.dropShard(key, slices.Min(versions))
		if errors.Is(err, wire.StatusShardAhead) && r.isDamaged(key) {
			err = r.discardUnneededVersion(ctx, key, slices.Max(versions))
		}
		if err != nil && !errors.Is(err, wire.StatusShardAhead) {
			r.options.Logger.Warn("dropping a shard failed", "error", err)
		}
	}
}

// dropReplacedShards deletes the shards of a node that is no holder whose content the database has given up, even while a replica is down.
// A peer then has a later version that is empty, or a later batch that needs no base. It returns the other shards.
// Both prove that nothing needs the content. That a peer could restore it would not suffice, since the peer may rely on this copy.
func (r *Repairer) dropReplacedShards(inventory *groupInventory, own []wire.ShardState) []wire.ShardState {
	replacingVersions := make(map[shardstore.Key]uint64)
	for _, answer := range append([]listing{{hints: r.options.Hints.ListRanges(inventory.group.Index)}}, inventory.listings...) {
		for _, state := range answer.shards {
			if key := shardstore.GetKey(&state); state.BlockCount == 0 {
				replacingVersions[key] = max(replacingVersions[key], state.AppliedLSN)
			}
		}
		for _, hint := range answer.hints {
			if key := (shardstore.Key{Name: hint.Name, Shard: hint.Shard}); hint.Base == 0 {
				replacingVersions[key] = max(replacingVersions[key], hint.Target)
			}
		}
	}
	return slices.DeleteFunc(own, func(state wire.ShardState) bool {
		key := shardstore.GetKey(&state)
		isCurrentMap := r.options.GetMap().Groups[inventory.group.Index].Generation == inventory.group.Generation
		return isCurrentMap && state.BlockCount > 0 && state.MaxWrittenLSN < replacingVersions[key] && !r.store.IsPinned(key) && r.dropShard(key, state.AppliedLSN) == nil
	})
}

// dropShard deletes a replica unless its version is above maxVersion.
func (r *Repairer) dropShard(key shardstore.Key, maxVersion uint64) error {
	err := r.store.DropShard(key, maxVersion)
	if err == nil {
		r.dropCount.Add(1)
		// A running copy would start again from its next source.
		r.copyQueue.cancelRunningTask(key)
		r.shortQueue.cancelRunningTask(key)
	}
	return err
}
