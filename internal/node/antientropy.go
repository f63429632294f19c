package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// fullAntiEntropyPeriod is the number of passes in which even a group without a known
// ownerless log is visited once. The node may have missed all messages of that log's owner.
const fullAntiEntropyPeriod = 4

// runAntiEntropy visits the groups once in Options.AntiEntropyInterval, at a random
// phase. It visits all at the same time, so that each peer wakes once.
func (n *Node) runAntiEntropy() {
	interval := cmp.Or(n.options.AntiEntropyInterval, servertiming.DefaultAntiEntropyInterval)
	pause := time.Duration(n.bootID % uint64(interval))
	for passIndex := n.bootID % fullAntiEntropyPeriod; clock.Sleep(n.ctx, pause) == nil; passIndex, pause = passIndex+1, interval {
		for _, index := range n.listMemberships(n.clusterMap.Load()) {
			if passIndex%fullAntiEntropyPeriod == 0 || n.hasOwnerlessLog(index) || slices.ContainsFunc(n.locks.ListDatabases(index), (*logstore.Database).HasUnreadablePayload) {
				n.startMaintenance(index, true)
			}
		}
	}
}

// hasOwnerlessLog reports whether a lease in the group has expired, or was released with records above the checkpoint or without a database.
func (n *Node) hasOwnerlessLog(index placement.GroupIndex) bool {
	g, now := &n.groups[index], n.options.Clock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.ContainsFunc(n.locks.ListDatabases(index), func(database *logstore.Database) bool {
		lock, checkpoint, last := database.GetState()
		if lock.IsReleased {
			return checkpoint.LSN < last.LSN || !last.Exists
		}
		return g.peekLease(database).IsExpired(now)
	})
}

// runAntiEntropyPass is a member's periodic work in a group.
func (n *Node) runAntiEntropyPass(clusterMap *placement.Map, index placement.GroupIndex) error {
	pollErr := n.pollCheckpoints(clusterMap, index)
	lists, copyErr := n.copyOwnerlessLogs(clusterMap, index)
	n.releaseLogEnds(clusterMap.Groups[index], lists)
	return errors.Join(
		pollErr, copyErr, n.purgeTombstones(clusterMap, index, lists),
		n.forgetEmptyLogs(clusterMap.Layout, index, acceptor.GetRetention(clusterMap.LeaseDuration)),
	)
}

// copyOwnerlessLogs copies the databases that have no owner to repair their logs.
// That restores the copies of a lost member's records, replaces corrupt ones,
// and trims a log whose last checkpoint this node has missed. It returns the lists of the members that have answered.
func (n *Node) copyOwnerlessLogs(clusterMap *placement.Map, index placement.GroupIndex) ([]*wire.LockList, error) {
	request, isIncomplete := wire.ListLocks{Group: index, AwaitsFlush: true, BootID: n.bootID}, n.takeIncompleteLogs(index)
	collector := n.listRemoteLocks(clusterMap, &request, catchup.ListOtherMembers(clusterMap.Groups[index], n.options.ID))
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	c, err := n.newLogCopier(clusterMap, request, collector.Successes, 1)
	if err != nil {
		return nil, err
	}
	// A voter lists the database too if it is not purged.
	c.excludePurgedStates(func(_ transport.Endpoint, state *wire.LockState) bool {
		return n.getStoredState(index, state.Name).DeniesRank(state.GetRank())
	})
	if err := c.checkSourcesHaveNoLostCommit(); err != nil {
		return nil, err
	}
	states, _ := commitlog.MergeLockLists(c.lists)
	return c.lists, c.copyDatabases(slices.DeleteFunc(states, func(state wire.LockState) bool {
		// Nothing else replaces a chunk that no record needs, or a payload of an idle owner.
		if database := n.locks.GetDatabase(state.Name, index); database != nil && database.HasUnreadablePayload() {
			return false
		}
		own := n.getStoredState(index, state.Name)
		// Members would otherwise copy a tombstone or an empty log back to each other after they drop it.
		if own.GetRank() == 0 && (!c.isHome(state.Name) || state.IsTombstone() && own.DeniesRank(state.GetRank())) {
			own.Checkpoint = state.Checkpoint
		}
		return (state.RemainingLease > 0 || own.Checkpoint.LSN >= state.Last.LSN) && !isIncomplete(state.Name)
	}))
}

// getStoredState returns the node's state of name without its lease.
func (n *Node) getStoredState(index placement.GroupIndex, name string) *wire.LockState {
	state, floors := wire.LockState{Name: name}, n.locks.GetFloors(index)
	if database := n.locks.GetDatabase(name, index); database != nil {
		state = database.GetLockState()
	}
	state.Floors = floors
	return &state
}
