package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const lostCommitMessage = "a database has lost commits: it has continued without them, as after a restore of several disks"

// recordInitialCommits precedes each copy into the group's logs.
func (n *Node) recordInitialCommits(layout placement.Layout, index placement.GroupIndex) {
	// Only the group's maintenance goroutine changes the field.
	g := &n.groups[index]
	if g.initialCommits == nil {
		g.initialCommits = catchup.NewInitialCommits(n.listHomeLocks(layout, index).Locks)
	}
}

// recordStartEnds follows the copy of states from sources that have every commit before the generation of row.
func (n *Node) recordStartEnds(layout placement.Layout, row *placement.Group, states []wire.LockState) {
	if n.isVoter(row.Index) {
		return
	}
	isMoved := func(state wire.LockState) bool { return layout.GetLockGroup(state.Name) != row.Index }
	// The node's own copy can count as a source.
	states = slices.Concat(n.listHomeLocks(layout, row.Index).Locks, slices.DeleteFunc(states, isMoved))
	g, ends := &n.groups[row.Index], catchup.NewLogEnds(row.Generation, commitlog.MergeStatesByName(states))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.startEnds = ends
}

// checkNoLostCommit ends the process if lists show that the group has continued without a commit on the node's disk, which no
// position has revealed. It precedes the copy, which would either replace that commit or let it replace later ones.
func (n *Node) checkNoLostCommit(index placement.GroupIndex, lists []*wire.LockList) (err error) {
	for _, lost := range n.groups[index].initialCommits.ListLost(n.disk.GetInitialPosition(), lists) {
		n.options.Logger.Error(lostCommitMessage, "database", lost.Name, "lsn", lost.LSN)
		err = cmp.Or(err, n.disk.RecordLostCommit(lost.Name, lost.LSN))
	}
	if err != nil {
		n.options.OnFatalError(err)
	}
	return err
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
