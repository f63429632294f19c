package repair

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// groupProgress is the node's progress in a group of which it is a holder.
type groupProgress struct {
	shardGeneration uint64
	staleShardCount uint32
	// rebuildSize is the result of measureRebuild.
	rebuildSize uint64
	// unreachablePeers are the members that are up and did not answer the last round.
	unreachablePeers []placement.NodeID
	// convergedVersion is the map version of the last round if that left nothing to do, and otherwise 0.
	convergedVersion uint64
	// isUnverified is set from the start of the process until it has caught up with every peer.
	// Its disk may have lost a batch that it acknowledged, and of which only one peer has a copy.
	isUnverified bool
	// Once no shard in goal is behind, shardGeneration becomes goalGeneration. Keeping
	// the goal for the next round lets that happen while checkpoints continue.
	goal           []task
	goalGeneration uint64
	// isGoalComplete says that every peer has contributed to goal.
	isGoalComplete bool
}

// isConverged reports whether the last round left nothing to do, and neither the group's row nor the node's has changed since.
func (p *groupProgress) isConverged(group *placement.Group, self *placement.Node) bool {
	return p.convergedVersion >= max(group.Generation, self.Version, 1)
}

func (r *Repairer) getGroupProgress(group *placement.Group) groupProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress == nil {
		return groupProgress{isUnverified: isHolder(group, r.options.NodeID)}
	}
	return r.progress[group.Index]
}

// GetProgress returns the fields of the same names in wire.GroupReport.
func (r *Repairer) GetProgress(clusterMap *placement.Map, index placement.GroupIndex) (shardGeneration uint64, staleShardCount uint32) {
	group := clusterMap.Groups[index]
	progress := r.getGroupProgress(group)
	// While a member is down, the node has done all that it can, and the group counts as degraded anyway.
	isUncompared := progress.isUnverified && (progress.shardGeneration == 0 || arePeersUp(clusterMap, group))
	if isUncompared || !r.isInspected.Load() && isHolder(group, r.options.NodeID) {
		return progress.shardGeneration, max(progress.staleShardCount, 1)
	}
	return progress.shardGeneration, progress.staleShardCount
}

// ListUnreachablePeers returns wire.GroupReport.UnreachablePeers.
func (r *Repairer) ListUnreachablePeers(group *placement.Group) []placement.NodeID {
	return r.getGroupProgress(group).unreachablePeers
}

func (r *Repairer) hasUnreachablePeers() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, progress := range r.progress {
		if len(progress.unreachablePeers) > 0 {
			return true
		}
	}
	return false
}

func arePeersUp(clusterMap *placement.Map, group *placement.Group) bool {
	isDown := func(node placement.NodeID) bool { return !clusterMap.GetNode(node).IsUp }
	return !slices.ContainsFunc(listPeers(group, nil, 0), isDown)
}

// isOutstanding reports whether a peer has data of the task that the node lacks.
func (r *Repairer) isOutstanding(t task) bool {
	return r.isBehind(&t) || r.getCondition(t.key) == wire.ShardDamaged
}

// advanceProgress returns the group's progress after a round that has found the shards in stale.
func (r *Repairer) advanceProgress(clusterMap *placement.Map, inventory *groupInventory, stale []task) groupProgress {
	progress := r.getGroupProgress(inventory.group)
	checkGoal := func() {
		if !slices.ContainsFunc(progress.goal, r.isOutstanding) {
			progress.shardGeneration, progress.goal = progress.goalGeneration, nil
			progress.isUnverified = progress.isUnverified && !progress.isGoalComplete
		}
	}
	checkGoal()
	isComplete := inventory.isComplete()
	if inventory.coversCheckpoints(clusterMap, r.options.NodeID) {
		progress.goal, progress.goalGeneration, progress.isGoalComplete = stale, inventory.group.Generation, isComplete
		checkGoal()
	}
	if !isComplete && len(inventory.listings) == len(inventory.peers) && (progress.isUnverified || progress.goalGeneration < inventory.group.Generation) {
		channels.Notify(r.roundSignal) // Every peer has answered, so one of them is about to get the map.
	}
	progress.unreachablePeers = inventory.listUnreachableMembers(clusterMap, r.options.NodeID)
	progress.rebuildSize = r.measureRebuild(stale, inventory.ownSize)
	progress.staleShardCount, progress.convergedVersion = uint32(len(stale)), 0
	if isComplete && len(stale) == 0 && !progress.isUnverified && progress.shardGeneration == inventory.group.Generation {
		progress.convergedVersion = clusterMap.Version
	}
	return progress
}
