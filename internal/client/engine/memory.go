package engine

import (
	"runtime"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
)

// databaseMemory is what all connections to a Database share with the engine.
type databaseMemory struct {
	state *engineabi.DatabaseState
	locks *engineabi.LockTable
	// region has both in the agent, unless memoryError is set. Otherwise they are on the heap.
	region      sharedmemory.Region
	memoryError error
}

func createDatabaseMemory() *databaseMemory {
	m := &databaseMemory{}
	if host.IsAgent {
		m.region, m.memoryError = sharedmemory.Create("picket-database", engineabi.DatabaseMemorySize)
	}
	if m.region.File == nil {
		m.state, m.locks = new(engineabi.DatabaseState), new(engineabi.LockTable)
		return m
	}
	m.state = sharedmemory.GetValue[engineabi.DatabaseState](m.region, 0)
	m.locks = sharedmemory.GetValue[engineabi.LockTable](m.region, engineabi.LockTableOffset)
	// Timers and the lease's goroutines can still write after the close. Each of them keeps m reachable.
	runtime.AddCleanup(m, func(region sharedmemory.Region) { _ = region.Close() }, m.region)
	return m
}

// closeMemoryFile follows the last reference to the Database.
func (m *databaseMemory) closeMemoryFile() {
	if m.region.File != nil {
		_ = m.region.File.Close() // It has no data to flush.
	}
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
