package monitor

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	maxCachedUpdateCount = 32
	// updateRate limits the bytes per second of map updates. When every node restarts, each
	// version changes most rows; unlimited, the updates delay the heartbeats until those time out.
	updateRate  = 256 << 20
	updateBurst = 4 * wire.MaxMessageSize
	// encodingCostFactor is the time to encode a byte, relative to the time to send it.
	encodingCostFactor = 4
)

var errUpdateRate = fmt.Errorf("%w: map updates exceed %d bytes per second", wire.StatusOverloaded, updateRate)

// updateCache shares the replies that lead to one map, so that a new version
// costs a few scans and encodings of the map, and not one per node.
type updateCache struct {
	// position is that of the cached updates. A restarted node cannot join with an update whose tick is before that of its disk.
	position placement.HistoryPosition
	// updates is indexed by Update.Since.
	updates map[uint64]*wire.MapUpdate
	limiter *rate.Limiter
}

func newUpdateCache() *updateCache {
	return &updateCache{updates: map[uint64]*wire.MapUpdate{}, limiter: rate.NewLimiter(updateRate, updateBurst)}
}

// getUpdate returns the update from version since to current, or errUpdateRate.
func (c *updateCache) getUpdate(current *placement.Map, since uint64) (*wire.MapUpdate, error) {
	now := time.Now()
	if since = min(since, current.Version); since < current.Version && c.limiter.TokensAt(now) <= 0 {
		return nil, errUpdateRate
	}
	update := c.updates[since]
	if c.position != current.GetPosition() || update == nil && len(c.updates) == maxCachedUpdateCount {
		clear(c.updates)
		c.position, update = current.GetPosition(), nil
	}
	costFactor := 1
	if update == nil {
		update, costFactor = &wire.MapUpdate{Update: current.CreateUpdate(since)}, encodingCostFactor
		c.updates[since] = update
	}
	c.limiter.ReserveN(now, costFactor*update.Preencode())
	return update, nil
}
