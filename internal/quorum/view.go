package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/fanout"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

const (
	// The wait for a seed, before the next one is asked too, doubles from firstSeedInterval to
	// maxSeedInterval. Each answer is a whole map, so extra requests slow down a busy process.
	firstSeedInterval = 100 * time.Millisecond
	maxSeedInterval   = 500 * time.Millisecond
	// The wait for a map update, before another node is asked, doubles from firstMapRequestInterval to maxRetryDelay.
	firstMapRequestInterval = 10 * time.Millisecond
)

// mapRequestBackoff spaces the map requests that have not yielded a newer map. Client.mutex guards it.
type mapRequestBackoff struct {
	lastTime time.Time
	interval time.Duration
}

// admitRequest reports whether a request may be sent at now, and if so records it.
func (b *mapRequestBackoff) admitRequest(now time.Time) bool {
	elapsed := now.Sub(b.lastTime)
	if elapsed < b.interval {
		return false
	}
	b.lastTime, b.interval = now, min(2*b.interval, maxRetryDelay)
	if elapsed > 2*maxRetryDelay {
		b.interval = firstMapRequestInterval
	}
	return true
}

// clusterView is a cluster map with this client's state for each node.
type clusterView struct {
	*placement.Map
	// peers and endpoints are indexed like Map.Nodes. Views share their peers.
	peers     []*peer
	endpoints []transport.Endpoint
	// superseded is closed when a newer view is installed.
	superseded chan struct{}
}

func (v *clusterView) getPeer(node placement.NodeID) *peer { return v.peers[node-1] }

func (v *clusterView) getLockGroup(name string) *placement.Group {
	return v.Groups[v.Layout.GetLockGroup(name)]
}

func (v *clusterView) getShardGroup(name string, shard placement.ShardIndex) *placement.Group {
	return v.Groups[v.Layout.GetShardGroup(name, shard)]
}

// FetchMap returns the map of the first seed that answers, or a newer one that the client already has.
func (c *Client) FetchMap(ctx context.Context) (*placement.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	collector := fanout.NewCollector(len(c.options.Seeds))
	collector.Check = func(response *fanout.Response) error { return c.installMap(&response.Reply) }
	request := &wire.GetMap{Since: c.getMapVersion()}
	interval := firstSeedInterval
	for _, seed := range c.options.Seeds {
		c.options.Network.Send(seed, transport.LaneControl, request, collector.AddRequest(0))
		if receiveWithin(ctx, collector, interval); len(collector.Successes) > 0 {
			break
		}
		if collector.CountPending() > 0 {
			interval = min(2*interval, maxSeedInterval)
		}
	}
	if collector.AwaitSuccesses(ctx, 1) == nil {
		return c.view.Load().Map, nil
	}
	cause := context.Cause(ctx)
	for _, failure := range collector.Failures {
		if cause == nil || errors.Is(failure.Err, transport.ErrUntrusted) {
			cause = failure.Err
		}
	}
	return nil, fmt.Errorf("%w: none of the %d configured servers returned the cluster map: %w", ErrUnavailable, len(c.options.Seeds), cause)
}

// receiveWithin waits up to timeout for one more response.
func receiveWithin(ctx context.Context, collector *fanout.Collector, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = collector.ReceiveResponse(ctx) // A timeout only means that the caller sends its next request.
}

// ensureMap fetches the cluster map unless the client has one. Callers take
// turns, so that a new process that opens many databases fetches it once.
func (c *Client) ensureMap(ctx context.Context) error {
	if c.view.Load() != nil {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if err := c.firstMapLock.Acquire(waitCtx, 1); err != nil {
		return fmt.Errorf("%w: waiting for the cluster map from the %d configured servers: %w", ErrUnavailable, len(c.options.Seeds), err)
	}
	defer c.firstMapLock.Release(1)
	if c.view.Load() != nil {
		return nil
	}
	_, err := c.FetchMap(ctx)
	return err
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

// requestMap fetches, in the background, the newer map that node has announced.
func (c *Client) requestMap(node placement.NodeID) { c.sendMapRequest(node, &c.newerMapBackoff) }

// requestMapFromAnyNode finds a newer map even if all of a group's known members are gone.
func (c *Client) requestMapFromAnyNode() {
	c.sendMapRequest(placement.NodeID(c.generateRandom()%uint64(len(c.view.Load().Nodes))+1), &c.anyNodeBackoff)
}

func (c *Client) sendMapRequest(node placement.NodeID, backoff *mapRequestBackoff) {
	c.mutex.Lock()
	isAdmitted := backoff.admitRequest(time.Now())
	c.mutex.Unlock()
	if !isAdmitted {
		return
	}
	view := c.view.Load()
	c.options.Network.Send(view.endpoints[node-1], transport.LaneControl, &wire.GetMap{Since: view.Version},
		transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				_ = c.installMap(reply) // An operation that still needs a newer map asks again.
			}
		}))
}
