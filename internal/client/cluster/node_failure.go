package cluster

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// runUntilNodeIsDown runs an attempt that follows a timeout, and cancels it when a newer map has a node down that is up in view.
// That map also replaces a silent majority of replicas, so the attempt would wait for seconds for nodes that the next does not need.
func (c *Client) runUntilNodeIsDown(ctx context.Context, view *View, attempt func(context.Context, *View) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.StartBackground(func() {
		defer panics.Recover(func(err error) { c.Logger.Error("cannot watch the cluster map", "error", err) })
		ticker := time.NewTicker(timing.MaxRetryDelay)
		defer ticker.Stop()
		for current := view; !current.hasNodeDownSince(view); current = c.view.Load() {
			select {
			case <-ctx.Done():
				return
			case <-c.ctx.Done():
				return
			case <-current.superseded:
			case <-ticker.C:
				c.RequestMapFromAnyNode()
			}
		}
		cancel()
	})
	return attempt(ctx, view)
}

func (v *View) hasNodeDownSince(earlier *View) bool {
	for index := 0; v != earlier && index < min(len(v.Nodes), len(earlier.Nodes)); index++ {
		if earlier.Nodes[index].IsUp && !v.Nodes[index].IsUp {
			return true
		}
	}
	return false
}
