package cluster

import (
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// MaxCommitClassPayloadSize is the size in bytes above which a record would delay
// other databases' commits, and so takes the bulk class.
const MaxCommitClassPayloadSize = 64 << 10

// SendRequest sends request to node, and observes the outcome before completion does.
func (c *Client) SendRequest(view *View, node placement.NodeID, class transport.TrafficClass, request wire.Message, completion transport.Completion) {
	startTime := time.Now()
	c.Network.Send(view.endpoints[node-1], class, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if c.ObserveReply(node, reply, err); err == nil {
			c.ObserveClock(node, reply)
			view.ObserveRoundTrip(node, time.Since(startTime))
		}
		completion.Complete(reply, err)
	}))
}

// LogAddress names one database's state in one group.
type LogAddress struct {
	Name  string
	Group placement.LogGroup
}

// GetHomeAddress returns the address of the lock of the database called name.
func GetHomeAddress(name string) LogAddress { return LogAddress{name, placement.HomeGroup} }

// GetRoute returns the route of a request to member, which belongs to group.
func (a LogAddress) GetRoute(group *placement.Group, member placement.Member) wire.Route {
	return wire.Route{Name: a.Name, Generation: group.Generation, Joined: member.Joined, Group: a.Group}
}

// SendToMembers sends a request to every member of the group of address. All
// requests carry one generation, so any majority of the replies is a quorum.
func (c *Client) SendToMembers(view *View, address LogAddress, class transport.TrafficClass, buildRequest func(wire.Route, placement.NodeID) wire.Message) *fanout.Collector {
	group := view.GetLogGroup(address)
	collector := fanout.NewCollector(len(group.Members))
	for _, member := range group.Members {
		c.SendRequest(view, member.Node, class, buildRequest(address.GetRoute(group, member), member.Node), collector.AddRequest(member.Node))
	}
	return collector
}

// ProbeMembers reads the members' states without side effects.
func (c *Client) ProbeMembers(view *View, address LogAddress) *fanout.Collector {
	collector := c.SendToMembers(view, address, transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Probe{Route: route}
	})
	collector.Check = fanout.RequireBody[*wire.LockState]
	return collector
}

// PostRequest is SendRequest for a caller that ignores the outcome.
func (c *Client) PostRequest(view *View, node placement.NodeID, class transport.TrafficClass, request wire.Message) {
	c.SendRequest(view, node, class, request, transport.CompletionFunc(func(*wire.Reply, error) {}))
}

// SendToNodes sends request to each of nodes in the control class.
func (c *Client) SendToNodes(view *View, nodes []placement.NodeID, request wire.Message) *fanout.Collector {
	collector := fanout.NewCollector(len(nodes))
	for _, node := range nodes {
		c.SendRequest(view, node, transport.ClassControl, request, collector.AddRequest(node))
	}
	return collector
}

// PingNodes asks each of nodes for the changes of its map. A node of another history counts as failed, whatever its map version.
// The transport leaves that check of a map update to its caller.
func (c *Client) PingNodes(view *View, nodes []placement.NodeID) *fanout.Collector {
	return c.requestMaps(view, nodes, view.Version)
}

// requestMaps is PingNodes for the changes after the map version since.
func (c *Client) requestMaps(view *View, nodes []placement.NodeID, since uint64) *fanout.Collector {
	collector := fanout.NewCollector(len(nodes))
	for _, node := range nodes {
		completion := collector.AddRequest(node)
		c.SendRequest(view, node, transport.ClassControl, &wire.GetMap{Since: since}, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				if err := c.handleMapReply(view.getMapSource(node), reply); errors.Is(err, placement.ErrHistoryConflict) {
					completion.Complete(nil, err)
					return
				}
			}
			completion.Complete(reply, err)
		}))
	}
	return collector
}
