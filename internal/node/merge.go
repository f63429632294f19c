package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/clock"
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// mergeConcurrency is the number of databases that a node merges at a time.
	mergeConcurrency              = 4
	defaultReconciliationInterval = time.Minute
	// mergeRequestTimeout bounds one request, after which the merge starts again with the sources that answer.
	mergeRequestTimeout = 3 * time.Second
)

// mergeGroup copies everything that a quorum with this node can have
// acknowledged before row.Generation, and then makes the node a voter. A source
// answers only once it has that generation, and so rejects the older ones.
func (n *Node) mergeGroup(clusterMap *placement.Map, row *placement.Group) error {
	request := wire.ListLocks{Group: row.Index, Generation: row.Generation}
	firstPages, err := n.chooseSources(clusterMap, row, &request)
	if err != nil {
		return err
	}
	if err := n.mergeDatabases(clusterMap, request, firstPages, func(*wire.LockState) bool { return true }); err != nil {
		return err
	}
	sequence, err := n.setMergedGeneration(row.Index, row.Generation)
	if err == nil {
		err = n.locks.WaitDurable(sequence)
	}
	if err != nil {
		return err
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isVoterLocked(row, n.options.ID) {
		g.leases, g.assumedExpiry = nil, n.options.Clock()+clusterMap.LeaseDuration
	}
	g.mergedGeneration = row.Generation
	notify(n.heartbeatRequest)
	return nil
}

// chooseSources returns the responses to request of enough other members.
func (n *Node) chooseSources(clusterMap *placement.Map, row *placement.Group, request *wire.ListLocks) ([]fanout.Response, error) {
	collector, others := n.listRemoteLocks(clusterMap, request)
	self, _ := row.FindMember(n.options.ID)
	isNewcomer := self.Joined == row.ChangeGeneration
	ctx, cancel := context.WithTimeout(n.ctx, mergeRequestTimeout)
	defer cancel()
	var sources []fanout.Response
	for len(sources) < int(row.SourceCount) && collector.CountPending() > 0 && collector.ReceiveResponse(ctx) == nil {
		// A newcomer's empty disk is no failure, so it must also survive a source
		// that restarted with an old disk: it reads only voters, or else every member.
		sources = slices.DeleteFunc(slices.Clone(collector.Successes), func(response fanout.Response) bool {
			return isNewcomer && len(collector.Successes) < len(others) && !response.Reply.Body.(*wire.LockList).IsVoter
		})
	}
	var awaited []placement.NodeID
	var err error
	if len(sources) < int(row.SourceCount) {
		awaited = slices.DeleteFunc(others, func(node placement.NodeID) bool {
			return slices.ContainsFunc(collector.Successes, func(response fanout.Response) bool { return response.Node == node })
		})
		err = &fanout.ShortfallError{SuccessCount: len(sources), RequiredCount: int(row.SourceCount), Failures: collector.Failures}
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.awaitedNodes = awaited
	return sources, err
}

// listRemoteLocks sends request to the group's other members, and returns them.
func (n *Node) listRemoteLocks(clusterMap *placement.Map, request *wire.ListLocks) (collector *fanout.Collector, others []placement.NodeID) {
	collector = fanout.NewCollector(placement.MaxMemberCount)
	collector.Check = fanout.RequireBody[*wire.LockList]
	for _, member := range clusterMap.Groups[request.Group].Members {
		if member.Node != n.options.ID {
			others = append(others, member.Node)
			endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(member.Node))
			n.options.Network.Send(endpoint, transport.LaneControl, request, collector.AddRequest(member.Node))
		}
	}
	return collector, others
}

// runReconciliation visits each group once in Options.ReconciliationInterval.
func (n *Node) runReconciliation() {
	for {
		var indexes []placement.GroupIndex
		for _, row := range n.clusterMap.Load().Groups {
			if _, isMember := row.FindMember(n.options.ID); isMember {
				indexes = append(indexes, row.Index)
			}
		}
		pause := cmp.Or(n.options.ReconciliationInterval, defaultReconciliationInterval) / time.Duration(len(indexes)+1)
		if clock.Sleep(n.ctx, pause) != nil {
			return
		}
		for _, index := range indexes {
			if clock.Sleep(n.ctx, pause) != nil {
				return
			}
			n.startMaintenance(index, true)
		}
	}
}

// reconcileGroup merges the databases that have no owner to repair their logs.
// That restores the copies of a lost member's records, replaces corrupt ones,
// and trims a log whose last checkpoint this node has missed.
func (n *Node) reconcileGroup(clusterMap *placement.Map, index placement.GroupIndex) error {
	request := wire.ListLocks{Group: index}
	collector, _ := n.listRemoteLocks(clusterMap, &request)
	ctx, cancel := context.WithTimeout(n.ctx, mergeRequestTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	return n.mergeDatabases(clusterMap, request, collector.Successes, func(state *wire.LockState) bool {
		var checkpoint wire.Checkpoint
		if database := n.locks.GetDatabase(state.Name); database != nil {
			_, checkpoint, _ = database.GetState()
		}
		return state.RemainingLease == 0 && checkpoint.LSN < state.Last.LSN
	})
}
