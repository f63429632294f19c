package shardclient

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ListRecentBlocks returns the blocks of shard that one replica knows to have changed last, or nil if none answers.
func (c *Client) ListRecentBlocks(ctx context.Context, shard placement.ShardIndex) (blocks []uint64) {
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	view, request := c.cluster.GetView(), &wire.ListRecentBlocks{Route: wire.Route{Name: c.getShardName()}, Shard: shard}
	_ = c.cluster.ReadFromAny(ctx, view, cluster.HedgedRead{ // The list only saves round trips.
		Nodes:        view.GetShardGroup(request.Name, shard).AppendReadOrder(nil, shard),
		TrafficClass: transport.ClassRead, IsPrefetch: true, HedgeDelay: timing.RecentBlocksTimeout,
		BuildRequest: func(placement.NodeID) wire.Message { return request },
		IsSuperseded: func(fanout.Response) bool { return false },
		Check: func(response *fanout.Response) error {
			list, err := wire.GetBody[*wire.BlockList](&response.Reply)
			if err == nil {
				blocks = list.Blocks
			}
			return err
		},
	})
	return blocks
}
