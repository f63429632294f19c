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
	collector := l.Client.SendToMembers(view, cluster.GetHomeAddress(l.Name), transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
		return &wire.Release{Claim: l.BuildClaim(route, l.GetEpoch())}
	})
	return collector.AwaitSuccesses(ctx, view.Groups[l.HomeGroup].CountMajority())
}
