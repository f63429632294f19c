package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// A client ignores the servers of another history. Changing to that history is always safe, because it ends every lease and cache.
// The client does so once most nodes run in it, so that neither one stray node nor blank monitors end a lease.

// handleMapReply installs the update in reply, which source has sent, and starts compareHistory if it conflicts.
func (c *Client) handleMapReply(source transport.Endpoint, reply *wire.Reply) error {
	err := c.installMap(reply)
	if errors.Is(err, placement.ErrHistoryConflict) && c.isComparisonDue() {
		c.StartBackground(func() {
			defer panics.Recover(func(err error) { c.Logger.Error("cannot compare the cluster map", "error", err) })
			c.compareHistory(source)
		})
	}
	return err
}

func (c *Client) isComparisonDue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDue := time.Since(c.comparisonTime) >= timing.FirstAttemptTimeout
	if isDue {
		c.comparisonTime = time.Now()
	}
	return isDue
}

// compareHistory changes to the history of source if most nodes run in it. After a failure, a later map request repeats it.
func (c *Client) compareHistory(source transport.Endpoint) {
	ctx, cancel := context.WithTimeout(c.ctx, timing.OperationTimeout)
	defer cancel()
	tracker := c.view.Load().Tracker
	reply, err := transport.Fetch[*wire.MapUpdate](ctx, c.Network, source, transport.ClassBulk, &wire.GetMap{})
	if err != nil {
		return
	}
	other, err := (*placement.Map)(nil).ApplyUpdate(&reply.Update)
	if err == nil && other != nil && tracker.AdoptHistory(&other.History) != nil && c.hasMajority(ctx, other) {
		c.changeHistory(tracker, other)
	}
}

// hasMajority reports whether most active nodes of m run with a map of its history.
func (c *Client) hasMajority(ctx context.Context, m *placement.Map) bool {
	nodes := m.ListNodesInState(placement.NodeActive)
	collector := fanout.NewCollector(len(nodes))
	collector.Check = func(response *fanout.Response) error {
		body, err := wire.GetBody[*wire.MapUpdate](&response.Reply)
		if err != nil || response.Reply.Clock.BootID != m.GetNode(response.Node).BootID {
			return wire.StatusNotReady
		}
		_, err = m.History.MergeHistory(body.Update.GetHistory())
		return err
	}
	for _, node := range nodes {
		c.Network.Send(transport.GetNodeEndpoint(m.GetNode(node)), transport.ClassControl, &wire.GetMap{Since: m.Version}, collector.AddRequest(node))
	}
	return collector.AwaitSuccesses(ctx, len(nodes)/2+1) == nil
}

// changeHistory leaves the history of tracker for that of other, unless another call has left it.
func (c *Client) changeHistory(tracker *placement.HistoryTracker, other *placement.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.view.Load()
	if previous.Tracker != tracker {
		return
	}
	// An operation in flight can still look up a node that only the previous history has added.
	for _, node := range previous.Nodes[min(len(other.Nodes), len(previous.Nodes)):] {
		other.Nodes = append(other.Nodes, placement.Node{ID: node.ID, Address: node.Address, State: placement.NodeLost})
	}
	other.RestoreCount = previous.RestoreCount + 1
	c.Logger.Warn("the cluster has been restored to an earlier state",
		"previous_position", tracker.GetHistory().GetPosition().String(), "position", other.GetPosition().String())
	c.publishViewLocked(&View{peers: previous.peers, superseded: previous.superseded}, other)
}
