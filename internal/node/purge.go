package node

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// getState returns the answer to a wire.Probe or a wire.Acquire. l is nil if the node has no lock object.
func (v *voter) getState(l *lease) *wire.LockState {
	state := &wire.LockState{Name: v.name}
	if l != nil {
		state = l.getState(v.now)
	}
	if v.isHome && !state.Last.Exists {
		state.Floors = v.node.locks.GetFloors(v.groupIndex)
	}
	return state
}

// findOrCreateHomeLease is findOrCreateLease for a claim of epoch, which may be that of a purged database.
func (v *voter) findOrCreateHomeLease(epoch uint64) (*lease, error) {
	// A lock object has no epoch if its first grant has failed.
	if l := v.findLease(); l != nil && (l.IsGranted() || l.database.GetLock().Epoch > 0) {
		return l, nil
	}
	if err := acceptor.CheckFloor(v.name, v.node.locks.GetFloors(v.groupIndex), epoch); err != nil {
		return nil, err
	}
	return v.findOrCreateLease()
}

// listDurableLocks is listLocks, but for a request with AwaitsFlush it returns once no power loss can undo the list.
func (n *Node) listDurableLocks(peer *transport.Peer, request *wire.ListLocks) (*wire.LockList, error) {
	list, err := n.listLocks(peer, request)
	if err == nil && request.AwaitsFlush {
		err = n.flushCommitLog()
	}
	return list, err
}

// listHomeLocks returns the node's own lock objects whose home is the group.
func (n *Node) listHomeLocks(layout placement.Layout, index placement.GroupIndex) *wire.LockList {
	databases := slices.DeleteFunc(n.locks.ListDatabases(index), func(database *logstore.Database) bool {
		return layout.GetLockGroup(database.GetName()) != index
	})
	g, now := &n.groups[index], n.options.Clock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	list := &wire.LockList{Floors: n.locks.GetFloors(index)}
	for _, database := range databases {
		list.Locks = append(list.Locks, *g.peekLease(database).getState(now))
	}
	return list
}

// purgeTombstones raises the group's floors above its tombstones, and drops those that
// an earlier pass has seen unchanged. lists are the durable lists of the other members that have answered.
func (n *Node) purgeTombstones(clusterMap *placement.Map, index placement.GroupIndex, lists []*wire.LockList) error {
	row := clusterMap.Groups[index]
	if row.HasLegacyLoss() || !n.recovery.allowsPurges() || !isListedByAllMembers(row, lists) {
		return nil
	}
	own := n.listHomeLocks(clusterMap.Layout, index)
	tombstones := slices.DeleteFunc(own.Locks, func(state wire.LockState) bool {
		return !state.IsTombstone() || state.RemainingLease > 0 || state.GetRank() > placement.MaxPurgedRank
	})
	var rank uint64
	for _, state := range tombstones {
		rank = max(rank, state.GetRank(), 1)
	}
	floors, others := make([]wire.Floors, len(lists)), make([]wire.LockState, len(lists))
	for listIndex, list := range lists {
		floors[listIndex] = list.Floors
	}
	if err := n.raiseFloors(index, acceptor.RaiseFloors(own.Floors, floors, rank)); err != nil {
		return err
	}
	for _, tombstone := range tombstones {
		for listIndex, list := range lists {
			others[listIndex] = list.FindState(tombstone.Name)
		}
		err := n.dropLockObject(index, tombstone.Name, func(l *lease) bool {
			now := n.options.Clock()
			state := l.getState(now)
			state.Floors = n.locks.GetFloors(index)
			// The delay lets an audit that has seen the database finish.
			isUnchanged := l.emptyLog.ObserveState(state.Lock.Epoch, state.Last.LSN, now, clusterMap.LeaseDuration)
			return isUnchanged && acceptor.CanPurge(*state, others)
		})
		if err != nil {
			return err
		}
	}
	n.locks.StartFlush()
	return nil
}

// isListedByAllMembers reports whether every other member of row has answered as a voter, under the same generation.
func isListedByAllMembers(row *placement.Group, lists []*wire.LockList) bool {
	isOutdated := func(list *wire.LockList) bool { return !list.IsVoter || list.Generation != row.Generation }
	return row.ChangeGeneration == 0 && len(lists) == len(row.Members)-1 && !slices.ContainsFunc(lists, isOutdated)
}

func (n *Node) raiseFloors(index placement.GroupIndex, floors wire.Floors) error {
	_, err := n.retryMutator(0, func() (wal.Sequence, error) { return n.locks.RaiseFloors(index, floors) })
	return err
}

// dropLockObject removes the lock object and the log of name if isDue, which it calls under the group's mutex.
// Only the group's maintenance goroutine calls it, for a name that it has listed.
func (n *Node) dropLockObject(index placement.GroupIndex, name string, isDue func(*lease) bool) error {
	return n.runMutator(index, 0, func(g *group) (wal.Sequence, error) {
		l := g.ensureLease(n.locks.GetDatabase(name, index))
		if !isDue(l) {
			return 0, nil
		}
		err := l.database.Drop()
		if err == nil {
			delete(g.leases, name)
		}
		return 0, err
	})
}

func isLogHolder(row *placement.Group, source transport.Endpoint) bool {
	return slices.ContainsFunc(row.ListLogHolders(), func(node placement.NodeID) bool { return source.ServerName == transport.GetNodeName(node) })
}

func findStates(lists []*wire.LockList, name string) (states []wire.LockState) {
	for _, list := range lists {
		states = append(states, list.FindState(name))
	}
	return states
}

// excludePurged keeps an old disk from reviving a purged database in a catch-up. It drops the node's own states of such databases, and ignores those of the sources.
func (c *logCopier) excludePurged(layout placement.Layout, row *placement.Group) error {
	own, evidence := c.node.listHomeLocks(layout, row.Index), slices.Clone(c.lists)
	if !c.copies.IsLocalBlank {
		evidence = append(evidence, own)
	}
	isPurged := func(state *wire.LockState) bool { return catchup.IsPurged(row, evidence, state) }
	holderLists := []*wire.LockList{own}
	for index, list := range c.lists {
		if isLogHolder(row, c.sources[index]) {
			holderLists = append(holderLists, list)
		}
	}
	c.excludePurgedStates(func(source transport.Endpoint, state *wire.LockState) bool {
		return isPurged(state) || !isLogHolder(row, source) && commitlog.MayBePurged(state, findStates(holderLists, state.Name))
	})
	for _, state := range own.Locks {
		if !isPurged(&state) {
			continue
		}
		if err := c.node.dropLockObject(row.Index, state.Name, func(l *lease) bool { return isPurged(l.getState(0)) }); err != nil {
			return err
		}
	}
	return nil
}
