package lease

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// ReleaseGrants makes one attempt to release whatever grants the owner holds.
func (l *Lease) ReleaseGrants(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.ReleaseTimeout)
	defer cancel()
	if err := l.SendRelease(ctx, l.Client.GetView()); err != nil {
		l.Client.Logger.Debug("lease is left to expire", "database", l.Name, "error", err)
	}
}

// SendRelease makes one attempt to release the grants of a majority.
func (l *Lease) SendRelease(ctx context.Context, view *cluster.View) error {
	s := l.state.Load()
	return l.manager.releaseClaim(ctx, view, wire.Claim{Route: wire.Route{Name: l.Name}, Epoch: s.epoch, Token: s.token})
}

// maxUnreleasedCount bounds the failed releases that a process remembers.
const maxUnreleasedCount = 4096

func (m *Manager) releaseClaim(ctx context.Context, view *cluster.View, claim wire.Claim) error {
	collector := m.client.SendToMembers(view, cluster.GetHomeAddress(claim.Name), transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Release{Claim: wire.Claim{Route: route, Epoch: claim.Epoch, Token: claim.Token}}
	})
	err := collector.AwaitSuccesses(ctx, view.GetLockGroup(claim.Name).CountMajority())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil && m.unreleased[claim.Name] == claim {
		delete(m.unreleased, claim.Name)
	} else if err != nil && claim.Epoch > 0 && len(m.unreleased) < maxUnreleasedCount {
		m.unreleased[claim.Name] = claim
	}
	return err
}

// repeatRelease finishes a release of the database called name that an outage has prevented.
// Nodes that have all restarted would otherwise make the process wait a full lease for its own closed session.
func (m *Manager) repeatRelease(ctx context.Context, view *cluster.View, name string) error {
	m.mutex.Lock()
	claim, isUnreleased := m.unreleased[name]
	m.mutex.Unlock()
	if !isUnreleased {
		return nil
	}
	return m.releaseClaim(ctx, view, claim)
}
