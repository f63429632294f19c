package volume

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

// Observer receives what code outside the Go runtime needs to read a volume's cached blocks. Its methods must not block.
type Observer interface {
	SetCacheNamespace(namespace uint64)
	SetSize(size int64)
	// SetLeaseDeadline takes the time, on the client's clock, until which the cached blocks are current.
	SetLeaseDeadline(deadline int64)
	// CountCacheHits returns the number of blocks that such code has read.
	CountCacheHits() uint64
}

// SetObserver passes the current values and each later one to observer.
func (v *Volume) SetObserver(observer Observer) {
	v.counters.observer.Store(&observer)
	v.state.namespace.SetObserver(observer.SetCacheNamespace)
	v.state.size.SetObserver(observer.SetSize)
	v.session.GetReadDeadline().SetObserver(observer.SetLeaseDeadline)
}

func (c *counters) countCacheHits() uint64 {
	count := c.cacheHits.Load()
	if observer := c.observer.Load(); observer != nil {
		count += (*observer).CountCacheHits()
	}
	return count
}

// AllowsSize reports whether a commit may grow the volume to size bytes.
func (v *Volume) AllowsSize(size int64) bool {
	return size <= MaxSize && v.session.CheckGrowth(v.ctx, uint64(size)) == nil
}

// GetCache returns the block cache of all volumes. It cannot fail once a volume has been opened.
func (m *Manager) GetCache() (*blockcache.Cache, error) { return m.getCache() }

// CreateNamespace returns a namespace of the block cache that no volume uses.
func (m *Manager) CreateNamespace() uint64 { return m.lastNamespace.Add(1) }

// GetLeaseDuration requires that a volume has been opened.
func (m *Manager) GetLeaseDuration() time.Duration {
	return m.GetDefaultLockTimeout() - timing.OperationTimeout
}
