package node

import (
	"cmp"
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const defaultReconciliationInterval = time.Minute

// runReconciliation visits each group once in Options.ReconciliationInterval, at a random
// phase. It visits all at the same time, so that each peer wakes once.
func (n *Node) runReconciliation() {
	interval := cmp.Or(n.options.ReconciliationInterval, defaultReconciliationInterval)
	for pause := time.Duration(n.bootID % uint64(interval)); clock.Sleep(n.ctx, pause) == nil; pause = interval {
		for _, index := range n.listMemberships(n.clusterMap.Load()) {
			n.startMaintenance(index, true)
		}
	}
}

// reconcileGroup merges the databases that have no owner to repair their logs.
// That restores the copies of a lost member's records, replaces corrupt ones,
// and trims a log whose last checkpoint this node has missed.
func (n *Node) reconcileGroup(clusterMap *placement.Map, index placement.GroupIndex) error {
	request := wire.ListLocks{Group: index}
	collector := n.listRemoteLocks(clusterMap, &request, n.listOtherMembers(&clusterMap.Groups[index]))
	ctx, cancel := context.WithTimeout(n.ctx, mergeRequestTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	return n.mergeDatabases(clusterMap, request, collector.Successes, 1, func(state *wire.LockState) bool {
		var checkpoint wire.Checkpoint
		if database := n.locks.GetDatabase(state.Name); database != nil {
			_, checkpoint, _ = database.GetState()
		}
		return state.RemainingLease == 0 && checkpoint.LSN < state.Last.LSN
	})
}
