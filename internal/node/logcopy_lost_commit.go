package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const lostCommitMessage = "a database has lost commits: it has continued without them, as after a restore of several disks"

// getDiskTick returns the history position of the disk at the start, or 0 on timeline 0, where a disk can have writes beyond its position.
func (n *Node) getDiskTick() uint64 {
	if position := n.disk.GetInitialPosition(); position.TimelineID != 0 {
		return position.Tick
	}
	return 0
}

func hasEndsAfter(lists []*wire.LockList, diskTick uint64) bool {
	return slices.ContainsFunc(lists, func(list *wire.LockList) bool { return list.StartGeneration > diskTick })
}

// recordInitialCommits precedes each copy into the group's logs.
func (n *Node) recordInitialCommits(layout placement.Layout, index placement.GroupIndex) {
	// Only the group's maintenance goroutine changes the field.
	g := &n.groups[index]
	if g.initialCommits == nil {
		g.initialCommits = catchup.NewInitialCommits(n.listHomeLocks(layout, index).Locks)
	}
}

// recordStartEnds follows the copy of states from sources that have every commit before the generation of row.
//
// Invariant: the members of a restart of a majority keep their log ends on disk until every member has voted. followsRestart
// is false if enough sources have voted throughout the node's outage, so that nothing can have been lost in it.
func (n *Node) recordStartEnds(layout placement.Layout, row *placement.Group, states []wire.LockState, floors wire.Floors, followsRestart bool) {
	if n.isVoter(row.Index) {
		return
	}
	isMoved := func(state wire.LockState) bool { return layout.GetLockGroup(state.Name) != row.Index }
	// The node's own copy can count as a source.
	own := n.listHomeLocks(layout, row.Index)
	states = slices.Concat(own.Locks, slices.DeleteFunc(states, isMoved))
	g, ends := &n.groups[row.Index], catchup.NewLogEnds(row.Generation, commitlog.MergeStatesByName(states), wire.MergeFloors(floors, own.Floors))
	g.mutex.Lock()
	g.startEnds = ends
	g.mutex.Unlock()
	// Release 0.2.1 must be able to read a log on timeline 0.
	if followsRestart && n.disk.GetHistory().GetPosition().TimelineID != 0 {
		n.storeLogEnds(row.Index, n.locks.GetLogEnds(row.Index).AppendEnds(ends))
	}
}

// releaseLogEnds takes the lists of the other members. A voter has compared its disk.
func (n *Node) releaseLogEnds(row *placement.Group, lists []*wire.LockList) {
	isNoVoter := func(list *wire.LockList) bool { return !list.IsVoter }
	if row.ChangeGeneration == 0 && len(lists) == len(row.Members)-1 && !slices.ContainsFunc(lists, isNoVoter) {
		n.storeLogEnds(row.Index, nil)
	}
}

// storeLogEnds takes an extension of the stored list, or nil. It only logs an error, because a member with a full disk must still vote.
func (n *Node) storeLogEnds(index placement.GroupIndex, list catchup.LogEndsList) {
	if len(list) == len(n.locks.GetLogEnds(index)) {
		return
	}
	err := n.runMutator(index, 0, func(*group) (wal.Sequence, error) { return n.locks.SetLogEnds(index, list) })
	if err != nil && n.warningLimiter.Allow() {
		n.options.Logger.Warn("cannot store the log ends", "group", index, "error", err)
	}
}

// checkNoLostCommit ends the process if the lists show that the group has continued without a commit on the node's disk, which no
// position has revealed. It precedes the copy, which would either replace that commit or let it replace later ones.
func (c *logCopier) checkNoLostCommit() (err error) {
	n := c.node
	commits, readErr := n.groups[c.groupIndex].initialCommits.ListLost(n.getDiskTick(), c.lists, c.readHeaders)
	for _, lost := range commits {
		n.options.Logger.Error(lostCommitMessage, "database", lost.Name, "lsn", lost.LSN)
		err = cmp.Or(err, n.disk.RecordLostCommit(lost.Name, lost.LSN))
	}
	if err != nil {
		n.options.OnFatalError(err)
	}
	return cmp.Or(err, readErr)
}

// readHeaders is the catchup.HeaderReader for the node and all sources.
func (c *logCopier) readHeaders(name string) (catchup.Headers, error) {
	var sources []commitlog.Source
	if database := c.node.locks.GetDatabase(name, c.groupIndex); database != nil {
		sources = append(sources, createLocalSource(database))
	}
	for _, endpoint := range c.sources {
		sources = append(sources, c.createSource(endpoint, name))
	}
	return commitlog.ReadUnion(c.node.ctx, sources, 1)
}

// checkSourcesHaveNoLostCommit is checkNoLostCommit for the sources that have not compared their own disks yet. Such a member soon exits.
func (c *logCopier) checkSourcesHaveNoLostCommit() error {
	for index, list := range c.lists {
		if list.DiskTick == 0 {
			continue
		}
		others := slices.Concat(c.lists[:index], c.lists[index+1:], []*wire.LockList{c.node.listLocksWithEnds(c.groupIndex, list.DiskTick)})
		lost, err := catchup.NewInitialCommits(list.Locks).ListLost(list.DiskTick, others, c.readHeaders)
		if len(lost) > 0 {
			return fmt.Errorf("database %q has continued without its commit at LSN %d, which %s has; start that node on an empty directory",
				lost[0].Name, lost[0].LSN, c.sources[index].ServerName)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listLocksWithEnds returns the node's home states, with the log ends that it would list for a disk at diskTick.
func (n *Node) listLocksWithEnds(index placement.GroupIndex, diskTick uint64) *wire.LockList {
	g := &n.groups[index]
	g.mutex.Lock()
	ends := n.locks.GetLogEnds(index).SelectEnds(diskTick, g.startEnds)
	hasCopiedLogs := g.hasCopiedLogs
	g.mutex.Unlock()
	list := &wire.LockList{Locks: n.listHomeLocks(n.clusterMap.Load().Layout, index).Locks, StartGeneration: ends.Generation}
	if !hasCopiedLogs {
		list.DiskTick = n.getDiskTick()
	}
	for stateIndex := range list.Locks {
		list.Locks[stateIndex].StartLSN = ends.GetLSN(list.Locks[stateIndex].Name)
	}
	return list
}

// checkLogsCompared refuses to list the shards for a peer's repair until checkNoLostCommit has run in each group whose majority
// has restarted since the node's previous process. The timeout keeps a group that is blocked from stopping repairs in the others.
func (n *Node) checkLogsCompared(peer *transport.Peer, request wire.Message) error {
	if _, isList := request.(*wire.ListShards); !isList || peer.Role != transport.RoleNode {
		return nil
	}
	if registrationTime := n.registrationTime.Load(); registrationTime != nil && time.Since(*registrationTime) >= servertiming.CatchUpRequestTimeout {
		return nil
	}
	clusterMap, initialTick := n.clusterMap.Load(), n.disk.GetInitialPosition().Tick
	for _, index := range n.listMemberships(clusterMap) {
		row := clusterMap.Groups[index]
		restarted := slices.DeleteFunc(catchup.ListOtherMembers(row, n.options.ID), func(node placement.NodeID) bool { return clusterMap.GetNode(node).BootVersion <= initialTick })
		if initialTick > 0 && len(restarted) >= row.CountMajority() && !n.isVoter(index) {
			return fmt.Errorf("%w: it has not compared its logs with those of group %d yet", wire.StatusNotReady, index)
		}
	}
	return nil
}
