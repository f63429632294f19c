package lease

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// GroupSelector chooses the groups for a process's logs. Only the renewal goroutine calls UpdateTargets.
type GroupSelector interface {
	// ListGroups returns the chosen groups. Renewals keep the clock readings of their members recent.
	ListGroups() []placement.GroupIndex
	// UpdateTargets follows each round of renewals, and must not block.
	UpdateTargets(view *cluster.View, leases []*Lease)
}

// Manager renews all leases of one client.
type Manager struct {
	client         *cluster.Client
	selector       GroupSelector
	renewalRequest chan struct{}
	// contenderCount is the number of opens that wait for another owner's lease.
	contenderCount atomic.Int64
	watches        leaseWatches

	mutex  sync.Mutex
	leases []*Lease
	// unreleased holds, by database name, the claim of a closed lease whose release has failed.
	unreleased map[string]wire.Release
}

// NewManager starts the renewal goroutine, which ends with the background tasks of client.
func NewManager(client *cluster.Client, selector GroupSelector) *Manager {
	m := &Manager{client: client, selector: selector, renewalRequest: make(chan struct{}, 1), unreleased: map[string]wire.Release{}}
	m.watches.watchID, m.watches.dueTimes = client.Seed, map[placement.NodeID]time.Time{}
	client.StartBackground(m.runRenewals)
	return m
}

// CloseLeases closes every lease that is being renewed or is suspended.
func (m *Manager) CloseLeases() {
	for _, l := range m.listLeases() {
		l.Close()
	}
}

// EndTerms makes each lease invalid until its next renewal.
func (m *Manager) EndTerms() {
	now := Term{sendTime: m.client.Clock()}
	for _, l := range m.listLeases() {
		if l.hasValidTerm() {
			l.updateState(func(s *state) { s.suspendTerm(now) })
		}
	}
}

func (m *Manager) listLeases() []*Lease {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.leases)
}

func (m *Manager) listRenewedLeases() []*Lease {
	return slices.DeleteFunc(m.listLeases(), func(l *Lease) bool {
		s := l.state.Load()
		return s.suspension != nil && !s.isResuming
	})
}

func (m *Manager) addLease(l *Lease) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.leases = append(m.leases, l); len(m.leases) == 1 {
		channels.Notify(m.renewalRequest)
	}
}

func (m *Manager) removeLease(l *Lease) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leases = slices.DeleteFunc(m.leases, func(other *Lease) bool { return other == l })
}
