package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// FetchMap returns the map of the first seed that answers, or a newer one that the client already has.
func (c *Client) FetchMap(ctx context.Context) (*placement.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	seeds := c.listSeeds()
	collector := fanout.NewCollector(len(seeds))
	// A response's Node is the position of its seed, from 1.
	collector.Check = func(response *fanout.Response) error {
		return c.handleMapReply(seeds[response.Node-1], &response.Reply)
	}
	request := &wire.GetMap{Since: c.getMapVersion()}
	interval := timing.FirstSeedInterval
	for index, seed := range seeds {
		c.Network.Send(seed, transport.ClassControl, request, collector.AddRequest(placement.NodeID(index+1)))
		if receiveWithin(ctx, collector, interval); len(collector.Successes) > 0 {
			break
		}
		if collector.CountPending() > 0 {
			interval = min(2*interval, timing.MaxSeedInterval)
		}
	}
	if collector.AwaitSuccesses(ctx, 1) == nil {
		return c.view.Load().Map, nil
	}
	cause, untrustedCount := context.Cause(ctx), 0
	for _, failure := range collector.Failures {
		if !errors.Is(failure.Err, transport.ErrUntrusted) {
			cause = cmp.Or(cause, failure.Err)
		} else if untrustedCount++; 2*untrustedCount > len(seeds) {
			return nil, failure.Err
		}
	}
	return nil, fmt.Errorf("%w: none of the %d configured servers returned the cluster map: %w", ErrUnavailable, len(seeds), cause)
}

func (c *Client) listSeeds() []transport.Endpoint {
	if c.ReloadSeeds != nil {
		if seeds, err := c.ReloadSeeds(); err == nil {
			return seeds
		}
	}
	return c.Seeds
}

// tryReplaceView reports whether the seeds have a newer map than view.
func (c *Client) tryReplaceView(ctx context.Context, view *View) bool {
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	_, err := c.FetchMap(ctx)
	return err == nil && c.view.Load() != view
}

// receiveWithin waits up to timeout for one more response.
func receiveWithin(ctx context.Context, collector *fanout.Collector, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = collector.ReceiveResponse(ctx) // A timeout only means that the caller sends its next request.
}

// EnsureMap fetches the cluster map unless the client has one. Calls are
// serialized, so that a new process that opens many databases fetches it once.
func (c *Client) EnsureMap(ctx context.Context) error {
	if c.view.Load() != nil {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, timing.OperationTimeout)
	defer cancel()
	if err := c.seedLock.Acquire(waitCtx, 1); err != nil {
		return fmt.Errorf("%w: waiting for the cluster map from the %d configured servers: %w", ErrUnavailable, len(c.Seeds), err)
	}
	defer c.seedLock.Release(1)
	if c.view.Load() != nil {
		return nil
	}
	_, err := c.FetchMap(ctx)
	return err
}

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
	b.lastTime, b.interval = now, min(2*b.interval, timing.MaxRetryDelay)
	if elapsed > 2*timing.MaxRetryDelay {
		b.interval = timing.FirstMapRequestInterval
	}
	return true
}

// requestMap fetches, in the background, the newer map that node has announced.
func (c *Client) requestMap(node placement.NodeID) { c.sendMapRequest(node, &c.newerMapBackoff) }

// RequestMapFromAnyNode finds a newer map even if all of a group's known members, or all known nodes, are gone.
func (c *Client) RequestMapFromAnyNode() {
	c.sendMapRequest(placement.NodeID(c.GenerateRandom()%uint64(len(c.view.Load().Nodes))+1), &c.anyNodeBackoff)
	if c.isSeedRequestDue() && c.seedLock.TryAcquire(1) {
		c.StartBackground(func() {
			defer c.seedLock.Release(1)
			defer panics.Recover(func(err error) { c.Logger.Error("cannot fetch the cluster map", "error", err) })
			_, _ = c.FetchMap(c.ctx) // An operation that still needs a newer map asks again.
		})
	}
}

// isSeedRequestDue reports, once in each timing.FirstAttemptTimeout, that the map requests of that period have had no answer.
func (c *Client) isSeedRequestDue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unansweredRequestTime.IsZero() || time.Since(c.unansweredRequestTime) < timing.FirstAttemptTimeout {
		return false
	}
	c.unansweredRequestTime = time.Now()
	return true
}

func (c *Client) sendMapRequest(node placement.NodeID, backoff *mapRequestBackoff) {
	c.mutex.Lock()
	isAdmitted := backoff.admitRequest(time.Now())
	if isAdmitted && c.unansweredRequestTime.IsZero() {
		c.unansweredRequestTime = time.Now()
	}
	c.mutex.Unlock()
	if !isAdmitted {
		return
	}
	view := c.view.Load()
	source := view.getMapSource(node)
	c.Network.Send(source, transport.ClassControl, &wire.GetMap{Since: view.Version},
		transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil {
				_ = c.handleMapReply(source, reply) // An operation that still needs a newer map asks again.
			}
		}))
}

// getMapSource returns the endpoint of node without its registration. After a restore, the process that answers can seem to precede the one in v.
func (v *View) getMapSource(node placement.NodeID) transport.Endpoint {
	source := v.endpoints[node-1]
	source.Registration = placement.Registration{}
	return source
}
