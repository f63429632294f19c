package quorum

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ReadReplica returns a page of the replica on node. It needs an admin certificate.
func (c *Client) ReadReplica(ctx context.Context, node placement.NodeID, request *wire.ReadChanges) (*wire.ChangePage, error) {
	return fetchFromNode[*wire.ChangePage](ctx, c, node, request)
}

// SelectReplicas makes every Reader of this client read each shard of nodesByShard from only that node. It precedes their first read.
func (c *Client) SelectReplicas(nodesByShard map[placement.ShardIndex]placement.NodeID) {
	c.cluster.SelectedReplicas = nodesByShard
}

func fetchFromNode[T wire.Message](ctx context.Context, c *Client, node placement.NodeID, request wire.Message) (body T, err error) {
	err = c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		collector := fanout.NewCollector(1)
		collector.Check = fanout.RequireBody[T]
		c.cluster.SendRequest(view, node, transport.ClassBulk, request, collector.AddRequest(node))
		if err := collector.AwaitSuccesses(ctx, 1); err != nil {
			return err
		}
		body = collector.Successes[0].Reply.Body.(T)
		return nil
	})
	return body, err
}

// RejectBlock makes the replicas on nodes copy a block of the shards called name from a peer.
func (c *Client) RejectBlock(ctx context.Context, nodes []placement.NodeID, name string, block uint64) error {
	return c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		return c.cluster.SendToNodes(view, nodes, &wire.ReportCorruption{Route: wire.Route{Name: name}, Block: block}).AwaitSuccesses(ctx, len(nodes))
	})
}
