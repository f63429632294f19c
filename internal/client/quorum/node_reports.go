package quorum

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// FetchNodeReports returns the reports of the nodes that answer, and the map that lists those nodes. The client must have a map.
func (c *Client) FetchNodeReports(ctx context.Context) (clusterMap *placement.Map, reports []*wire.NodeReport) {
	ctx, cancel := context.WithTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	view := c.cluster.GetView()
	collector := c.cluster.SendToNodes(view, listUpNodes(view), &wire.GetNodeReport{})
	collector.Check = fanout.RequireBody[*wire.NodeReport]
	collector.AwaitAll(ctx)
	for _, response := range collector.Successes {
		reports = append(reports, response.Reply.Body.(*wire.NodeReport))
	}
	return view.Map, reports
}
