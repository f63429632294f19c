package lease

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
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
	claim := wire.Claim{Route: wire.Route{Name: l.Name}, Epoch: s.epoch, Token: s.token}
	return l.manager.releaseClaim(ctx, view, wire.Release{Claim: claim, IsFailedOpen: !s.knowsLogEnd, NextAddress: s.nextAddress})
}

// maxUnreleasedCount bounds the failed releases that a process remembers.
const maxUnreleasedCount = 4096

func (m *Manager) sendRelease(view *cluster.View, release wire.Release) *fanout.Collector {
	return m.client.SendToMembers(view, cluster.GetHomeAddress(release.Name), transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		release.Route = route
		return new(release)
	})
}

func (m *Manager) releaseClaim(ctx context.Context, view *cluster.View, release wire.Release) error {
	err := m.sendRelease(view, release).AwaitSuccesses(ctx, view.GetLockGroup(release.Name).CountMajority())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	release.NextAddress = "" // A later repetition must reserve nothing.
	if err == nil && m.unreleased[release.Name] == release {
		delete(m.unreleased, release.Name)
	} else if err != nil && release.Epoch > 0 && len(m.unreleased) < maxUnreleasedCount {
		m.unreleased[release.Name] = release
	}
	return err
}

// repeatRelease finishes a release of the database called name that an outage has prevented.
// Nodes that have all restarted would otherwise make the process wait a full lease for its own closed session.
func (m *Manager) repeatRelease(ctx context.Context, view *cluster.View, name string) error {
	m.mutex.Lock()
	release, isUnreleased := m.unreleased[name]
	m.mutex.Unlock()
	if !isUnreleased {
		return nil
	}
	return m.releaseClaim(ctx, view, release)
}
