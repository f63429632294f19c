package logwriter

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// verifyBatches returns nil if the shards still have the batches of checkpoint, which a restore of all servers can lose
// without any commit. It asks them only if verificationCount, that of the lease, has changed since its last success.
func (w *Writer) verifyBatches(ctx context.Context, view *cluster.View, checkpoint *wire.Checkpoint, verificationCount uint64) error {
	if w.batchVerificationCount.Load() == verificationCount {
		return nil
	}
	// The replicas need not have a shard without blocks.
	for shard := range placement.ShardIndex(w.lease.Layout.CountShards(checkpoint.Size)) {
		if version := checkpoint.GetShardVersion(shard); version > w.GetStoredCheckpointLSN() {
			if err := w.verifyShardVersion(ctx, view, checkpoint.Origin, shard, version); err != nil {
				return err
			}
		}
	}
	w.batchVerificationCount.Store(verificationCount)
	return nil
}

// verifyShardVersion returns nil if a member has applied version of shard. It fails the lease if all members answer and none has written it.
func (w *Writer) verifyShardVersion(ctx context.Context, view *cluster.View, origin string, shard placement.ShardIndex, version uint64) error {
	group := view.GetShardGroup(placement.GetShardName(w.lease.Name, origin), shard)
	members := placement.ListNodes(group.Members)
	if group.Leaving != 0 && view.GetNode(group.Leaving).IsUp && !slices.Contains(members, group.Leaving) {
		members = append(members, group.Leaving) // It can be the only node that has applied the batch.
	}
	lists := w.client.SendToNodes(view, members, &wire.ListVersions{Route: wire.Route{Name: w.lease.Name}, Origin: origin})
	lists.Check = fanout.RequireBody[*wire.VersionList]
	hasState := func(isMatch func(wire.ShardState) bool) bool {
		return slices.ContainsFunc(lists.Successes, func(list fanout.Response) bool {
			return slices.ContainsFunc(list.Reply.Body.(*wire.VersionList).Shards, func(state wire.ShardState) bool { return state.Shard == shard && isMatch(state) })
		})
	}
	if lists.AwaitCondition(ctx, func() bool { return hasState(func(state wire.ShardState) bool { return state.AppliedLSN >= version }) }) {
		return nil
	}
	// The shard may have moved to members that only a later map has.
	isMapStale := slices.ContainsFunc(lists.Successes, func(list fanout.Response) bool { return list.Reply.MapVersion > view.Version })
	if !isMapStale && len(lists.Successes) == len(members) && !hasState(func(state wire.ShardState) bool { return state.MaxWrittenLSN >= version }) {
		return w.lease.RecordFailure(fmt.Errorf("%w: no member has version %d of shard %d", lease.ErrHistoryLost, version, shard))
	}
	return fmt.Errorf("%w: %d of %d members have answered, and none has applied version %d of shard %d", cluster.ErrUnavailable, len(lists.Successes), len(members), version, shard)
}
