package quorum

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// HasDiskBelow reports whether a node that answers has less than freeFraction of its disk available. The client must have a map.
func (c *Client) HasDiskBelow(ctx context.Context, freeFraction float64) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	view := c.cluster.GetView()
	reports := c.cluster.SendToNodes(view, listUpNodes(view), &wire.GetNodeReport{})
	reports.Check = fanout.RequireBody[*wire.NodeReport]
	reports.AwaitAll(ctx)
	return slices.ContainsFunc(reports.Successes, func(response fanout.Response) bool {
		report := response.Reply.Body.(*wire.NodeReport)
		return float64(report.DiskAvailable) < freeFraction*float64(report.DiskCapacity)
	})
}
