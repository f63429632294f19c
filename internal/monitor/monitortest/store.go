// Package monitortest runs a monitor without etcd, for tests.
package monitortest

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// MemoryStore is the monitor.MapStore of a single monitor. The zero value is empty.
type MemoryStore struct {
	mutex  sync.Mutex
	latest *placement.Map
	disks  wire.DiskTable
}

// GetLeaderTerm implements monitor.MapStore.
func (*MemoryStore) GetLeaderTerm() uint64 { return 1 }

// LoadMap implements monitor.MapStore.
func (s *MemoryStore) LoadMap(context.Context) (*placement.Map, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest, nil
}

// SaveMap implements monitor.MapStore.
func (s *MemoryStore) SaveMap(_ context.Context, previous, next *placement.Map) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest.GetPosition() != previous.GetPosition() {
		return fmt.Errorf("%w: %v, expected %v", monitor.ErrVersionConflict, s.latest.GetPosition(), previous.GetPosition())
	}
	s.latest = next
	return nil
}

// LoadDiskRecords implements monitor.MapStore.
func (s *MemoryStore) LoadDiskRecords(context.Context) (wire.DiskRecords, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.disks.ListRecords(), nil
}

// AddDiskRecords implements monitor.MapStore.
func (s *MemoryStore) AddDiskRecords(_ context.Context, records wire.DiskRecords) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.disks == nil {
		s.disks = wire.DiskTable{}
	}
	s.disks.AddRecords(records...)
	return nil
}

// TakeSnapshot returns a function that gives the store its present content again.
func (s *MemoryStore) TakeSnapshot() (restoreSnapshot func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, disks := s.latest, maps.Clone(s.disks)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.latest, s.disks = latest, maps.Clone(disks)
	}
}
