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
// of its peers, if no checkpoint needs more than that. Such a version, of a batch that reached one
// replica, can be neither patched nor copied. The commit log still has its changes.
//
// An owner's next batch resolves that state at less cost, so the database must have none.
func (r *Repairer) discardUnneededVersion(ctx context.Context, key shardstore.Key, peerVersion uint64) error {
	own, _ := r.store.GetState(key)
	if own.Version <= peerVersion {
		return nil
	}
	states, err := r.probeLock(ctx, key.Name)
	if err != nil {
		return fmt.Errorf("read the checkpoint of %q: %w", key.Name, err)
	}
	for _, state := range states {
		if state.RemainingLease > 0 || state.Checkpoint.GetShardVersion(key.Shard) > peerVersion {
			return nil
		}
	}
	return r.store.DiscardVersion(key, own.Version)
}

// probeLock returns the lock states of at least a majority of the database's group.
func (r *Repairer) probeLock(ctx context.Context, name string) (states []*wire.LockState, err error) {
	clusterMap := r.options.GetMap()
	group := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)]
	collector := fanout.NewCollector(len(group.Members))
	collector.Check = fanout.RequireBody[*wire.LockState]
	for _, member := range group.Members {
		request := &wire.Probe{Route: wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined}}
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(member.Node))
		r.options.Network.Send(endpoint, transport.LaneControl, request, collector.AddRequest(member.Node))
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	for _, response := range collector.Successes {
		states = append(states, response.Reply.Body.(*wire.LockState))
	}
	return states, collector.AwaitSuccesses(ctx, group.CountMajority())
}
