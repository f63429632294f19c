package quorum

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// HasShardCopies reports whether as many members as a batch needs answer with version of shard, or with a hint for it.
func (s *Session) HasShardCopies(ctx context.Context, shard placement.ShardIndex, version uint64) (hasCopies bool, err error) {
	client, name, origin := s.lease.Client, s.lease.Name, s.shards.GetOrigin()
	isCopy := func(state wire.ShardState) bool {
		isHint := state.MaxWrittenLSN == version && state.Epoch == 0 && state.BlockCount == 0
		return state.Shard == shard && (state.AppliedLSN == version || isHint)
	}
	err = client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(placement.GetShardName(name, origin), shard)
		lists := client.SendToNodes(view, placement.ListNodes(group.Members), &wire.ListVersions{Route: wire.Route{Name: name}, Origin: origin})
		lists.Check = fanout.RequireBody[*wire.VersionList]
		hasCopies = lists.AwaitCondition(ctx, func() bool {
			holders := slices.DeleteFunc(slices.Clone(lists.Successes), func(list fanout.Response) bool {
				return !slices.ContainsFunc(list.Reply.Body.(*wire.VersionList).Shards, isCopy)
			})
			return len(holders) >= group.CountMajority()
		})
		return lists.AwaitSuccesses(ctx, group.CountMajority())
	})
	return hasCopies, err
}
