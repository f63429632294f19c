package quorum

import (
	"fmt"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// clusterView is a cluster map with this client's state for each node.
type clusterView struct {
	*placement.Map
	// peers and endpoints are indexed like Map.Nodes. Views share their peers.
	peers     []*peer
	endpoints []transport.Endpoint
	// getHosts computes the hosts of Map on first use.
	getHosts func() placement.HostTable
	// superseded is closed when a newer view is installed.
	superseded chan struct{}
}

func (v *clusterView) getPeer(node placement.NodeID) *peer { return v.peers[node-1] }

func (v *clusterView) getLockGroup(name string) *placement.Group {
	return v.Groups[v.Layout.GetLockGroup(name)]
}

func (v *clusterView) getLogGroup(address logAddress) *placement.Group {
	return v.Groups[v.Layout.ResolveLogGroup(address.name, address.group)]
}

func (v *clusterView) getShardGroup(name string, shard placement.ShardIndex) *placement.Group {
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
	previous := c.view.Load()
	if previous == nil {
		previous = &clusterView{superseded: make(chan struct{})}
	}
	clusterMap, err := previous.ApplyUpdate(&body.Update)
	if err != nil {
		return err
	}
	if clusterMap == nil {
		return fmt.Errorf("%w: version 0", placement.ErrInvalidUpdate)
	}
	if clusterMap == previous.Map {
		return nil
	}
	view := &clusterView{Map: clusterMap, peers: previous.peers, superseded: make(chan struct{})}
	view.getHosts = sync.OnceValue(func() placement.HostTable { return placement.NewHostTable(clusterMap.Nodes) })
	view.endpoints = make([]transport.Endpoint, len(clusterMap.Nodes))
	copy(view.endpoints, previous.endpoints)
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Version > previous.GetVersion() || index >= len(previous.endpoints) {
			view.endpoints[index] = transport.GetNodeEndpoint(node)
		}
		if index == len(view.peers) {
			view.peers = append(view.peers, &peer{rank: c.random.Uint64()})
		}
	}
	c.view.Store(view)
	c.newerMapBackoff, c.anyNodeBackoff = mapRequestBackoff{}, mapRequestBackoff{}
	close(previous.superseded)
	return nil
}
