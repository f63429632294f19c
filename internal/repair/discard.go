package repair

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/store/shardstore"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// discardUnneededVersion empties a damaged replica that is ahead of peerVersion, the highest
// of its peers, if no checkpoint or load needs more than that. Such a version, of a batch that reached one
// replica, can be neither patched nor copied. The commit log still has its changes.
//
// An owner's next batch resolves that state at less cost, so the database must have none.
func (r *Repairer) discardUnneededVersion(ctx context.Context, key shardstore.Key, peerVersion uint64) error {
	own, _ := r.store.GetState(key)
	if own.Version <= peerVersion {
		return nil
	}
	states, err := queryMembers[*wire.LockState](ctx, r, key.Name, func(route wire.Route) wire.Message { return &wire.Probe{Route: route} })
	if err != nil {
		return fmt.Errorf("read the checkpoint of %q: %w", key.Name, err)
	}
	var checkpointLSN uint64
	for _, state := range states {
		if state.RemainingLease > 0 || state.Checkpoint.GetShardVersion(key.Shard) > peerVersion {
			return nil
		}
		checkpointLSN = max(checkpointLSN, state.Checkpoint.LSN)
	}
	// The log lacks the blocks of a load, whose commit would be the second record above the checkpoint.
	pages, err := queryMembers[*wire.LogPage](ctx, r, key.Name, func(route wire.Route) wire.Message {
		return &wire.ReadLog{Route: route, FirstLSN: checkpointLSN + 2, LastLSN: checkpointLSN + 2}
	})
	if err != nil {
		return fmt.Errorf("read the commit log of %q: %w", key.Name, err)
	}
	for _, page := range pages {
		if page.Checkpoint.LSN > checkpointLSN || len(page.Entries) > 0 && wire.IsLoadCommit(page.Entries[0].Record.Payload) {
			return nil
		}
	}
	return r.store.DiscardVersion(key, own.Version)
}

// queryMembers returns the replies of at least a majority of the database's group.
func queryMembers[T wire.Message](ctx context.Context, r *Repairer, name string, buildRequest func(wire.Route) wire.Message) (replies []T, err error) {
	clusterMap := r.options.GetMap()
	group := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
	collector := fanout.NewCollector(len(group.Members))
	collector.Check = fanout.RequireBody[T]
	for _, member := range group.Members {
		request := buildRequest(wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined})
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(member.Node))
		r.options.Network.Send(endpoint, transport.LaneBulk, request, collector.AddRequest(member.Node))
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	for _, response := range collector.Successes {
		replies = append(replies, response.Reply.Body.(T))
	}
	return replies, collector.AwaitSuccesses(ctx, group.CountMajority())
}
