// Package shardclient reads blocks from the replicas of a database's shards, writes batches to them, and fences earlier owners there.
package shardclient

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// shardMajority is the number of replicas that a fence or a batch needs.
const shardMajority = placement.ReplicaCount/2 + 1

// Client reads and writes the shards of one database. It is safe for concurrent use.
type Client struct {
	cluster *cluster.Client
	lease   *lease.Lease
}

// New returns a client that acts under ownerLease.
func New(ownerLease *lease.Lease) *Client {
	return &Client{cluster: ownerLease.Client, lease: ownerLease}
}

// FenceShard returns once a majority of the shard's replicas reject earlier epochs.
func (c *Client) FenceShard(ctx context.Context, shard placement.ShardIndex) error {
	err := c.lease.RetryWithLease(ctx, func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(c.lease.Name, shard)
		route := wire.Route{Name: c.lease.Name, Generation: group.Generation}
		request := &wire.FenceShard{Claim: c.lease.BuildClaim(route, c.lease.GetEpoch()), Shard: shard}
		return c.cluster.SendToNodes(view, group.ListShardHolders(), request).AwaitSuccesses(ctx, shardMajority)
	})
	if err != nil {
		return fmt.Errorf("fence shard %d: %w", shard, err)
	}
	return nil
}
