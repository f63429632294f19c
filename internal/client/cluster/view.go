package cluster

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// View is a cluster map with this client's state for each node.
type View struct {
	*placement.Map
	// Tracker has the client's history position, which can be later than that of Map. Views share it until the client changes to a conflicting history.
	Tracker *placement.HistoryTracker
	// peers, zones and endpoints are indexed like Map.Nodes. Views share their peers and zones.
	peers     []*Peer
	zones     []*zone
	endpoints []transport.Endpoint
	// GetCopyRule computes the rule of Map on first use.
	GetCopyRule func() *placement.CopyRule
	// superseded is closed when a newer view is installed.
	superseded chan struct{}
}

// GetView returns the latest view, which is nil until FetchMap or EnsureMap has succeeded.
func (c *Client) GetView() *View { return c.view.Load() }

// GetEndpoint returns the address of node.
func (v *View) GetEndpoint(node placement.NodeID) transport.Endpoint { return v.endpoints[node-1] }

// SetPreferredNodes ranks nodes first in their groups, in place of those of the previous call.
func (v *View) SetPreferredNodes(nodes []placement.NodeID) {
	for index, p := range v.peers {
		SetFlag(&p.IsPreferred, slices.Contains(nodes, placement.NodeID(index+1)))
	}
}

// GetPeer returns the client's state for node.
func (v *View) GetPeer(node placement.NodeID) *Peer { return v.peers[node-1] }

// GetLockGroup returns the home group of the database called name.
func (v *View) GetLockGroup(name string) *placement.Group {
	return v.Groups[v.Layout.GetLockGroup(name)]
}

// GetLogGroup returns the group of address.
func (v *View) GetLogGroup(address LogAddress) *placement.Group {
	return v.Groups[v.Layout.ResolveLogGroup(address.Name, address.Group)]
}

// GetShardGroup returns the group that stores shard of the database called name.
func (v *View) GetShardGroup(name string, shard placement.ShardIndex) *placement.Group {
	return v.Groups[v.Layout.GetShardGroup(name, shard)]
}

func (c *Client) getMapVersion() uint64 {
	if view := c.view.Load(); view != nil {
		return view.Version
	}
	return 0
}

// installMap applies the map update in reply.
func (c *Client) installMap(reply *wire.Reply) error {
	body, err := wire.GetBody[*wire.MapUpdate](reply)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unansweredRequestTime = time.Time{}
	previous := c.view.Load()
	if previous == nil {
		previous = &View{superseded: make(chan struct{})}
	}
	clusterMap, err := previous.ApplyUpdate(&body.Update)
	if err != nil {
		return err
	}
	if clusterMap == nil {
		return fmt.Errorf("%w: version 0", placement.ErrInvalidUpdate)
	}
	clusterMap, hasOtherLimits := adoptSelectedLimits(clusterMap, body.Update.Limits)
	if previous.Map != nil {
		if err := previous.Tracker.AdoptHistory(&clusterMap.History); err != nil || clusterMap.Version == previous.Version && !hasOtherLimits {
			return err
		}
	}
	c.publishViewLocked(previous, clusterMap)
	return nil
}

// publishViewLocked supersedes previous with a view of clusterMap.
func (c *Client) publishViewLocked(previous *View, clusterMap *placement.Map) {
	view := &View{Map: clusterMap, peers: previous.peers, zones: c.listZonesLocked(clusterMap), superseded: make(chan struct{})}
	if view.Tracker = previous.Tracker; view.Tracker == nil {
		view.Tracker = placement.NewHistoryTracker(clusterMap.History)
	}
	view.GetCopyRule = sync.OnceValue(func() *placement.CopyRule { return placement.NewCopyRule(clusterMap) })
	view.endpoints = make([]transport.Endpoint, len(clusterMap.Nodes))
	copy(view.endpoints, previous.endpoints)
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Version > previous.GetVersion() || index >= len(previous.endpoints) {
			view.endpoints[index] = transport.GetNodeEndpoint(node)
		}
		// On timeline 0 a position has no signature, and proves nothing.
		if clusterMap.HasTimelines() {
			view.endpoints[index].History = view.Tracker
		}
		if index == len(view.peers) {
			view.peers = append(view.peers, &Peer{Rank: c.random.Uint64()})
		}
	}
	c.view.Store(view)
	c.newerMapBackoff, c.anyNodeBackoff = mapRequestBackoff{}, mapRequestBackoff{}
	close(previous.superseded)
}
