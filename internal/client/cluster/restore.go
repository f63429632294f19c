package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// After a restore of all servers, the cluster reuses map versions, so no update corrects the client's map. A server
// with a lower version may only be behind. But its map then registers no running process that the client's does not.
const (
	// requiredProcessCount such processes prove a restore. One may be a replaced process that is cut off from the monitors.
	requiredProcessCount = 2
	maxProbedNodeCount   = 8
)

// handleMapReply installs the update in reply, which source has sent, and starts detectRestore if the reply contradicts the result.
func (c *Client) handleMapReply(source transport.Endpoint, reply *wire.Reply) error {
	err := c.installMap(reply)
	view := c.view.Load()
	if view == nil || reply.Status != wire.StatusOK || reply.MapVersion == 0 {
		return err
	}
	isConsistent := reply.MapVersion >= view.Version
	if bootID := reply.Clock.BootID; bootID != 0 {
		isConsistent = slices.ContainsFunc(view.Nodes, func(node placement.Node) bool { return node.BootID == bootID })
	}
	if (err != nil || !isConsistent) && c.isRestoreCheckDue() {
		c.StartBackground(func() {
			defer panics.Recover(func(err error) { c.Logger.Error("cannot compare the cluster map", "error", err) })
			c.detectRestore(source)
		})
	}
	return err
}

func (c *Client) isRestoreCheckDue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDue := time.Since(c.restoreCheckTime) >= timing.FirstAttemptTimeout
	if isDue {
		c.restoreCheckTime = time.Now()
	}
	return isDue
}

// detectRestore replaces the view if the whole map of source proves a restore. After a failure, a later map request repeats it.
func (c *Client) detectRestore(source transport.Endpoint) {
	ctx, cancel := context.WithTimeout(c.ctx, timing.OperationTimeout)
	defer cancel()
	reply, err := transport.Fetch[*wire.MapUpdate](ctx, c.Network, source, transport.ClassBulk, &wire.GetMap{})
	if err != nil {
		return
	}
	other, err := (*placement.Map)(nil).ApplyUpdate(&reply.Update)
	view := c.view.Load()
	if err != nil || other == nil || other.Layout != view.Layout {
		return
	}
	if other.Version > view.Version {
		_ = c.installMap(&wire.Reply{Body: reply}) // The update is known to be valid.
		return
	}
	unknownNodes := slices.DeleteFunc(slices.Clone(other.Nodes), func(node placement.Node) bool {
		row := view.GetNode(node.ID)
		return !node.IsUp || row != nil && row.BootID == node.BootID
	})
	// Two maps of one version that differ need no further proof.
	if len(unknownNodes) > 0 && other.Version == view.Version || c.areProcessesRunning(ctx, unknownNodes, other.Version) {
		c.installRestoredMap(view, other)
	}
}

// areProcessesRunning reports whether requiredProcessCount of the processes that nodes register answer.
func (c *Client) areProcessesRunning(ctx context.Context, nodes []placement.Node, mapVersion uint64) bool {
	if len(nodes) < requiredProcessCount {
		return false
	}
	nodes = nodes[:min(len(nodes), maxProbedNodeCount)]
	collector := fanout.NewCollector(len(nodes))
	collector.Check = func(response *fanout.Response) error {
		if !slices.ContainsFunc(nodes, func(node placement.Node) bool { return node.BootID == response.Reply.Clock.BootID }) {
			return wire.StatusNotReady
		}
		return nil
	}
	for _, node := range nodes {
		c.Network.Send(transport.GetNodeEndpoint(&node), transport.ClassBulk, &wire.GetMap{Since: mapVersion}, collector.AddRequest(node.ID))
	}
	return collector.AwaitSuccesses(ctx, requiredProcessCount) == nil
}

// installRestoredMap replaces previous, unless a later view has.
func (c *Client) installRestoredMap(previous *View, restored *placement.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.view.Load() != previous {
		return
	}
	// Operations in flight may still look up the nodes that the restored map lacks.
	for _, node := range previous.Nodes[min(len(restored.Nodes), len(previous.Nodes)):] {
		restored.Nodes = append(restored.Nodes, placement.Node{ID: node.ID, Address: node.Address, State: placement.NodeLost})
	}
	restored.RestoreCount = previous.RestoreCount + 1
	c.Logger.Warn("the cluster has been restored to an earlier state", "previous_map_version", previous.Version, "map_version", restored.Version)
	c.publishViewLocked(&View{peers: previous.peers, superseded: previous.superseded}, restored)
}
