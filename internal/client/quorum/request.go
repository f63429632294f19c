package quorum

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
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

// logAddress names one database's state in one group.
type logAddress struct {
	name  string
	group placement.LogGroup
}

func getHomeAddress(name string) logAddress { return logAddress{name, placement.HomeGroup} }

func (a logAddress) getRoute(group *placement.Group, member placement.Member) wire.Route {
	return wire.Route{Name: a.name, Generation: group.Generation, Joined: member.Joined, Group: a.group}
}

// sendToMembers sends a request to every member of the group of address. All
// requests carry one generation, so any majority of the replies is a quorum.
func (c *Client) sendToMembers(view *clusterView, address logAddress, lane transport.Lane, buildRequest func(wire.Route, placement.NodeID) wire.Message) *fanout.Collector {
	group := view.getLogGroup(address)
	collector := fanout.NewCollector(len(group.Members))
	for _, member := range group.Members {
		c.sendRequest(view, member.Node, lane, buildRequest(address.getRoute(group, member), member.Node), collector.AddRequest(member.Node))
	}
	return collector
}

// probeMembers reads the members' states without side effects.
func (c *Client) probeMembers(view *clusterView, address logAddress) *fanout.Collector {
	collector := c.sendToMembers(view, address, transport.LaneControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Probe{Route: route}
	})
	collector.Check = fanout.RequireBody[*wire.LockState]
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
