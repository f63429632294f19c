package quorum

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// AnnounceBackup sends the result of describeService, for the address of one node, to all nodes that are up, and waits for them until ctx ends.
// It fails only if none accepts. It returns the distinct wire.Revocations of the replies.
func (c *Client) AnnounceBackup(ctx context.Context, describeService func(nodeAddress string) (wire.BackupService, error)) (revocations [][]byte, err error) {
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return nil, err
	}
	view := c.cluster.GetView()
	var nodes []placement.NodeID
	for _, node := range view.Nodes {
		if node.IsUp {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w: no node is up", ErrUnavailable)
	}
	service, err := describeService(view.GetNode(nodes[0]).Address)
	if err != nil {
		return nil, err
	}
	replies := c.cluster.SendToNodes(view, nodes, &wire.AnnounceBackup{Service: service})
	replies.Check = fanout.RequireBody[*wire.Revocations]
	replies.AwaitAll(ctx)
	for _, response := range replies.Successes {
		revocations = append(revocations, response.Reply.Body.(*wire.Revocations).Encoded)
	}
	return slices.CompactFunc(revocations, bytes.Equal), replies.AwaitSuccesses(ctx, 1)
}
