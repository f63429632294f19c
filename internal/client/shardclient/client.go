// Package shardclient reads blocks from the replicas of a database's shards, writes batches to them, and fences earlier owners there.
package shardclient

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Client reads and writes the shards of one database. It is safe for concurrent use.
type Client struct {
	cluster *cluster.Client
	lease   *lease.Lease
	// shardName is nil while it is the name of the lease.
	shardName atomic.Pointer[string]
	// wasInterrupted is set for a shard from ErrBatchInterrupted until a batch succeeds.
	wasInterrupted [math.MaxUint8 + 1]atomic.Bool
}

// New returns a client that acts under ownerLease.
func New(ownerLease *lease.Lease) *Client {
	return &Client{cluster: ownerLease.Client, lease: ownerLease}
}

// SetOrigin makes later requests address the shards that belong to origin; see wire.Checkpoint.
func (c *Client) SetOrigin(origin string) {
	c.shardName.Store(new(placement.GetShardName(c.lease.Name, origin)))
}

// GetOrigin returns the argument of the last SetOrigin.
func (c *Client) GetOrigin() string {
	_, origin, _ := placement.SplitShardName(c.getShardName())
	return origin
}

func (c *Client) getShardName() string {
	if name := c.shardName.Load(); name != nil {
		return *name
	}
	return c.lease.Name
}

// FenceShard returns once two of the shard's holders reject earlier epochs. During a move, two others can still accept a batch of an earlier owner.
// That is as harmless as one replica that does: a batch has committed content or lies beyond the database's size, and the lock object refuses its checkpoint.
func (c *Client) FenceShard(ctx context.Context, shard placement.ShardIndex) error {
	err := c.lease.RetryWithLease(ctx, func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(c.getShardName(), shard)
		route := wire.Route{Name: c.getShardName(), Generation: group.Generation}
		request := &wire.FenceShard{Claim: c.lease.BuildClaim(route, c.lease.GetEpoch()), Shard: shard}
		return c.cluster.SendToNodes(view, group.ListShardHolders(), request).AwaitSuccesses(ctx, placement.ShardMajority)
	})
	if err != nil {
		return fmt.Errorf("fence shard %d: %w", shard, err)
	}
	return nil
}
