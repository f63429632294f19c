package quorum

import (
	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

// sendRequest sends request to node, and observes the outcome before completion does.
func (c *Client) sendRequest(view *clusterView, node placement.NodeID, lane transport.Lane, request wire.Message, completion transport.Completion) {
	c.options.Network.Send(view.endpoints[node-1], lane, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if c.observeReply(node, reply, err); err == nil {
			c.observeClock(node, reply)
		}
		completion.Complete(reply, err)
	}))
}

func getMemberRoute(name string, group *placement.Group, member placement.Member) wire.Route {
	return wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined}
}

// sendToMembers sends a request to every member of the lock group of name. All
// requests carry one generation, so any majority of the replies is a quorum.
func (c *Client) sendToMembers(view *clusterView, name string, lane transport.Lane, buildRequest func(wire.Route, *peer) wire.Message) *fanout.Collector {
	group := view.getLockGroup(name)
	collector := fanout.NewCollector(len(group.Members))
	for _, member := range group.Members {
		request := buildRequest(getMemberRoute(name, group, member), view.getPeer(member.Node))
		c.sendRequest(view, member.Node, lane, request, collector.AddRequest(member.Node))
	}
	return collector
}

// postRequest is sendRequest for a caller that ignores the outcome.
func (c *Client) postRequest(view *clusterView, node placement.NodeID, lane transport.Lane, request wire.Message) {
	c.sendRequest(view, node, lane, request, transport.CompletionFunc(func(*wire.Reply, error) {}))
}

// sendToNodes sends request to each of nodes on the control lane.
func (c *Client) sendToNodes(view *clusterView, nodes []placement.NodeID, request wire.Message) *fanout.Collector {
	collector := fanout.NewCollector(len(nodes))
	for _, node := range nodes {
		c.sendRequest(view, node, transport.LaneControl, request, collector.AddRequest(node))
	}
	return collector
}

// pingNodes sends a request without effect to each of nodes.
func (c *Client) pingNodes(view *clusterView, nodes []placement.NodeID) *fanout.Collector {
	return c.sendToNodes(view, nodes, &wire.GetMap{Since: view.Version})
}
