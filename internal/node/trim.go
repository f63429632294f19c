package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// trimPollConcurrency is the number of databases whose home groups a node asks at a time.
const trimPollConcurrency = 16

// trimLog needs no epoch, because a checkpoint that a majority holds is final.
func (n *Node) trimLog(request *wire.TrimLog) error {
	if err := acceptor.CheckHomeRoute(&request.Route, false); err != nil {
		return err
	}
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return err
	}
	defer v.mutex.Unlock()
	if l := v.findLease(); l != nil {
		_, err = l.database.SetCheckpoint(wire.Checkpoint{Position: request.Position})
	}
	return err
}

// listMovedLogs returns the databases in a group that is not their home.
func (n *Node) listMovedLogs(layout placement.Layout, index placement.GroupIndex) []*logstore.Database {
	return slices.DeleteFunc(n.locks.ListDatabases(index), func(database *logstore.Database) bool {
		return layout.GetLockGroup(database.GetName()) == index
	})
}

// pollCheckpoints trims the moved logs in a group whose owners have died, or whose wire.TrimLog was lost.
func (n *Node) pollCheckpoints(clusterMap *placement.Map, index placement.GroupIndex) error {
	ctx, cancel := context.WithTimeout(n.ctx, servertiming.CatchUpRequestTimeout)
	defer cancel()
	var polls errgroup.Group
	polls.SetLimit(trimPollConcurrency)
	for _, database := range n.listMovedLogs(clusterMap.Layout, index) {
		if database.HasData() && ctx.Err() == nil {
			polls.Go(func() error {
				position := n.fetchTrimPosition(ctx, clusterMap, database.GetName())
				if position.LSN == 0 {
					position.LSN = n.fetchPurgedLSN(ctx, clusterMap, database)
				}
				_, err := database.SetCheckpoint(wire.Checkpoint{Position: position})
				return err
			})
		}
	}
	return polls.Wait()
}

// fetchTrimPosition returns the highest checkpoint that is durable in the home group of name, or the zero position.
// It reads an empty range of the log, because a wire.Probe also reports a checkpoint that a power loss would undo.
func (n *Node) fetchTrimPosition(ctx context.Context, clusterMap *placement.Map, name string) wire.Position {
	pages, majority := commitlog.SendToHome(n.options.Network, clusterMap, name, func(route wire.Route) wire.Message { return &wire.ReadLog{Route: route} })
	pages.Check = fanout.RequireBody[*wire.LogPage]
	if pages.AwaitSuccesses(ctx, majority) != nil {
		return wire.Position{}
	}
	ctx, cancel := context.WithTimeout(ctx, servertiming.LateProbeTimeout)
	defer cancel()
	pages.AwaitAll(ctx)
	checkpoints := make([]wire.Position, len(pages.Successes))
	for index, page := range pages.Successes {
		checkpoints[index] = page.Reply.Body.(*wire.LogPage).Checkpoint.Position
	}
	rule, home := n.copyRules.GetRule(clusterMap), clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
	return acceptor.SelectTrimPosition(fanout.ListNodes(pages.Successes), checkpoints, func(holders []placement.NodeID) bool { return rule.IsDurable(home, holders) })
}

// fetchPurgedLSN returns the highest LSN of a moved log if its home group has purged the database, and otherwise 0.
func (n *Node) fetchPurgedLSN(ctx context.Context, clusterMap *placement.Map, database *logstore.Database) uint64 {
	log := database.SummarizeLog(true)
	for _, chunk := range slices.Concat(log.IntactChunks, log.CorruptChunks) {
		log.LastLSN = max(log.LastLSN, chunk.LSN)
	}
	isDenied := func(home *wire.LockState) bool { return home.DeniesRank(log.LastLSN) }
	if isPurged, _ := commitlog.ConfirmAtHome(ctx, n.options.Network, clusterMap, database.GetName(), isDenied); isPurged { // The next pass repeats a failure.
		return log.LastLSN
	}
	return 0
}

// forgetEmptyLogs drops the moved logs in a group that have no data and have not changed for retention.
func (n *Node) forgetEmptyLogs(layout placement.Layout, index placement.GroupIndex, retention time.Duration) error {
	databases, g := n.listMovedLogs(layout, index), &n.groups[index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.AdvanceTime(n.options.Clock())
	for _, database := range slices.DeleteFunc(databases, (*logstore.Database).HasData) {
		l := g.ensureLease(database)
		lock, checkpoint, _ := database.GetState()
		if !l.emptyLog.ObserveState(lock.Epoch, checkpoint.LSN, now, retention) {
			continue
		}
		isDropped, err := database.DropIfEmpty()
		if err != nil {
			return err
		}
		if isDropped {
			delete(g.leases, database.GetName())
		}
	}
	return nil
}
