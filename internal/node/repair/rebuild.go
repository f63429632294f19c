package repair

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// defaultMinRebuildSize takes a node about as long to copy as the move of a role does.
const defaultMinRebuildSize = 128 << 20

func (r *Repairer) estimateTotalSize(shards []wire.ShardState) (size uint64) {
	for _, state := range shards {
		size += estimateShardSize(r.options.Layout, state.BlockCount)
	}
	return size
}

// isFullCopy reports whether the node lacks the shard of t, and no hints can build it.
func (r *Repairer) isFullCopy(t *task) bool {
	state, _ := r.store.GetState(t.key)
	return state.AppliedLSN == 0 && wire.ComputeReachableVersion(0, t.hints.ranges) < t.version
}

// measureRebuild returns the size of the full copies among a group's stale shards. It returns 0 if the
// node already has more than that in the group, all of which another node would have to copy too.
func (r *Repairer) measureRebuild(stale []task, ownSize uint64) (size uint64) {
	for index := range stale {
		if r.isFullCopy(&stale[index]) {
			size += estimateShardSize(r.options.Layout, stale[index].blockCount)
		}
	}
	if size <= ownSize {
		return 0
	}
	return size
}

// NeedsRebuild returns wire.GroupReport.NeedsRebuild.
func (r *Repairer) NeedsRebuild(group placement.GroupIndex) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress[group].rebuildSize > 0 && r.rebuildSize >= r.options.MinRebuildSize
}

// omitCopiesOfLeavingNode removes the full copies from the tasks of a node that has lost its role, because it would
// delete them at the end of the move. It keeps those that replace excessive hints, and all while a replica is down.
func (r *Repairer) omitCopiesOfLeavingNode(clusterMap *placement.Map, group *placement.Group, tasks []task) []task {
	isDown := func(replica placement.Member) bool { return !clusterMap.GetNode(replica.Node).IsUp }
	isSelf := func(replica placement.Member) bool { return replica.Node == r.options.NodeID }
	if replicas := group.Members[:placement.ReplicaCount]; slices.ContainsFunc(replicas, isSelf) || slices.ContainsFunc(replicas, isDown) {
		return tasks
	}
	return slices.DeleteFunc(slices.Clone(tasks), func(t task) bool {
		isOmitted := r.isFullCopy(&t) && !t.hasExcessiveHints
		if isOmitted {
			r.copyQueue.cancelRunningTask(t.key)
		}
		return isOmitted
	})
}
