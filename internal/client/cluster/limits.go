package cluster

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The servers send only the limits that can apply to a connection's certificate, and a running process can get a wider one.

// FindLimit returns the limit of the database called name. If the client's limits were selected for a
// certificate without that name, it first asks the members of the lock group, whose connections have granted the lease.
func (c *Client) FindLimit(ctx context.Context, name string) placement.Limit {
	if view := c.GetView(); !hasLimitOf(&view.Limits, name) {
		ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
		defer cancel()
		replies := c.requestMaps(view, placement.ListNodes(view.GetLockGroup(name).Members), view.Limits.Version-1)
		replies.AwaitCondition(ctx, func() bool { return hasLimitOf(&c.GetView().Limits, name) }) // Otherwise the next call asks again.
	}
	return c.GetView().Limits.FindLimit(name)
}

func hasLimitOf(limits *placement.LimitTable, name string) bool {
	return limits.NamePrefix == "" || (&transport.Peer{Role: transport.RoleClient, NamePrefix: limits.NamePrefix}).CanAccess(placement.GetDatabaseName(name))
}

// adoptSelectedLimits returns a copy of m with limits, if those are its own table as selected for another certificate that is not narrower.
func adoptSelectedLimits(m *placement.Map, limits placement.LimitTable) (_ *placement.Map, isAdopted bool) {
	if limits.Version != m.Limits.Version || hasLimitOf(&m.Limits, limits.NamePrefix) {
		return m, false
	}
	adopted := *m
	adopted.Limits = limits
	return &adopted, true
}
