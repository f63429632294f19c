package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// discardUnneededVersion empties a damaged replica that is ahead of peerVersion, the highest
// that its peers have intact, if no checkpoint or bulk load needs more than that. Such a version, of a batch that reached one
// replica, can be neither patched nor copied. The commit log still has its changes.
//
// An owner's next batch resolves that state at less cost, so the database must have none.
func (r *Repairer) discardUnneededVersion(ctx context.Context, key shardstore.Key, peerVersion uint64) error {
	own, _ := r.store.GetState(key)
	if own.AppliedLSN <= peerVersion {
		return nil
	}
	checkpoints, isOwned, err := r.readCheckpoints(ctx, placement.GetLockName(key.Name))
	if err != nil {
		return fmt.Errorf("read the checkpoint of %q: %w", key.Name, err)
	}
	if isOwned || slices.ContainsFunc(checkpoints, func(c wire.Checkpoint) bool { return c.GetShardVersion(key.Shard) > peerVersion }) {
		return nil
	}
	return r.store.DiscardVersion(key, own.AppliedLSN)
}

// readCheckpoints returns those of a majority of the database's voters, and those that a bulk load in their logs implies.
func (r *Repairer) readCheckpoints(ctx context.Context, name string) (checkpoints []wire.Checkpoint, isOwned bool, err error) {
	clusterMap := r.options.GetMap()
	group := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
	queryMembers := func(members []placement.Member, check func(*fanout.Response) error, buildRequest func(wire.Route) wire.Message) ([]fanout.Response, error) {
		collector := commitlog.SendToHomeMembers(r.options.Network, transport.ClassBulk, clusterMap, name, members, buildRequest)
		collector.Check = check
		ctx, cancel := context.WithTimeout(ctx, servertiming.ShardListTimeout)
		defer cancel()
		collector.AwaitAll(ctx)
		err := collector.AwaitSuccesses(ctx, group.CountMajority())
		return collector.Successes, err
	}
	probes, err := queryMembers(group.Members, fanout.RequireBody[*wire.LockState], func(route wire.Route) wire.Message { return &wire.Probe{Route: route} })
	if err != nil {
		return nil, false, err
	}
	// A member that does not vote refuses a probe and a read.
	var voters []placement.Member
	var commitLSN uint64
	for _, probe := range probes {
		state := probe.Reply.Body.(*wire.LockState)
		if state.RemainingLease > 0 {
			return nil, true, nil
		}
		checkpoints = append(checkpoints, state.Checkpoint)
		voter, _ := group.FindMember(probe.Node)
		voters, commitLSN = append(voters, voter), max(commitLSN, state.Checkpoint.GetBulkLoadCommitLSN())
	}
	pages, err := queryMembers(voters, fanout.RequireBody[*wire.LogPage], func(route wire.Route) wire.Message {
		return &wire.ReadLog{Route: route, FirstLSN: commitLSN, LastLSN: commitLSN}
	})
	for _, response := range pages {
		page := response.Reply.Body.(*wire.LogPage)
		checkpoints = append(checkpoints, page.Checkpoint)
		for _, entry := range page.Entries {
			if implied := page.Checkpoint.FindBulkLoad(clusterMap.Layout, entry.Record); implied != nil {
				checkpoints = append(checkpoints, *implied)
			}
		}
	}
	return checkpoints, false, err
}
