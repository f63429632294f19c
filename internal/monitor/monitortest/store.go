// Package monitortest runs a monitor without etcd, for tests.
package monitortest

import (
	"context"
	"fmt"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/placement"
)

// MemoryStore is the monitor.MapStore of a single monitor. The zero value is empty.
type MemoryStore struct {
	mutex  sync.Mutex
	latest *placement.Map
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
	if s.latest.GetVersion() != previous.GetVersion() {
		return fmt.Errorf("%w: %d, expected %d", monitor.ErrVersionConflict, s.latest.GetVersion(), previous.GetVersion())
	}
	s.latest = next
	return nil
}
