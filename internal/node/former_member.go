package node

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// A node deletes the logs of a group only on evidence that the members have their commits. A finished change is that evidence for a process
// that has voted in the group. Any other may run on a restored disk, whose successors were restored to a time before they joined.

// dropGroup deletes the lock objects of a group that the node has left.
func (n *Node) dropGroup(clusterMap *placement.Map, row *placement.Group) error {
	g := &n.groups[row.Index]
	g.mutex.Lock()
	hasVoted := g.CatchUpGeneration > 0
	g.mutex.Unlock()
	if !hasVoted {
		if err := n.checkVotingMajority(clusterMap, row); err != nil {
			return fmt.Errorf("the node has left the group, and keeps its logs until a majority of the members votes: %w", err)
		}
	}
	g.mutex.Lock()
	g.CatchUpGeneration, g.leases, g.awaitedNodes, g.merge = 0, nil, nil, nil
	g.mutex.Unlock()
	return n.locks.DropGroup(row.Index)
}

func (n *Node) checkVotingMajority(clusterMap *placement.Map, row *placement.Group) error {
	slots := n.acquireSourceSlot(row)
	defer func() { <-slots }()
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	collector := n.listRemoteLocks(clusterMap, &wire.ListLocks{Group: row.Index, Generation: row.Generation, BootID: n.bootID}, placement.ListNodes(row.Members))
	collector.Check = func(response *fanout.Response) error {
		list, err := wire.GetBody[*wire.LockList](&response.Reply)
		if err == nil && !list.IsVoter {
			err = fmt.Errorf("%w: it has not caught up", wire.StatusNotReady)
		}
		return err
	}
	return collector.AwaitSuccesses(ctx, row.CountMajority())
}
