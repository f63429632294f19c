package engine

import "github.com/pumice-fleetworks/picket/internal/client/engineabi"

// databaseMemory is what all connections to a Database share with the engine.
type databaseMemory struct {
	state *engineabi.DatabaseState
	locks *engineabi.LockTable
}

func newPrivateMemory() *databaseMemory {
	return &databaseMemory{state: new(engineabi.DatabaseState), locks: new(engineabi.LockTable)}
}

// SetCacheNamespace implements volume.Observer.
func (m *databaseMemory) SetCacheNamespace(namespace uint64) {
	m.state.Volume.CacheNamespace.Store(namespace)
}

// SetSize implements volume.Observer.
func (m *databaseMemory) SetSize(size int64) { m.state.Volume.Size.Store(size) }

// SetLeaseDeadline implements volume.Observer.
func (m *databaseMemory) SetLeaseDeadline(deadline int64) {
	m.state.Volume.LeaseDeadline.Store(deadline)
}

// CountCacheHits implements volume.Observer.
func (m *databaseMemory) CountCacheHits() uint64 { return m.locks.CacheHitCount.Load() }
