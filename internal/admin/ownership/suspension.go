package ownership

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SuspendDatabase evicts the owner, and makes applications' opens and read transactions fail with quorum.ErrSuspended until ResumeDatabase.
func (c *Controller) SuspendDatabase(ctx context.Context, name string) error {
	return c.setSuspension(ctx, name, quorum.OpenOptions{Suspension: new(true), EvictsOwner: quorum.SelectAnyOwner})
}

// ResumeDatabase ends a suspension, if there is one. It evicts nobody, and so wraps quorum.ErrLocked while another command has the suspended database.
func (c *Controller) ResumeDatabase(ctx context.Context, name string) error {
	err := c.setSuspension(ctx, name, quorum.OpenOptions{Suspension: new(false), ReturnsLease: true})
	if errors.Is(err, quorum.ErrLocked) {
		if state, describeErr := c.client.DescribeDatabase(ctx, name); describeErr == nil && !state.Last.IsSuspended {
			return nil // The owner is alive, so it is no command that has died.
		}
	}
	return err
}

// setSuspension opens the database even if it seems to have that state: only a barrier discards the record of a command that has died.
func (c *Controller) setSuspension(ctx context.Context, name string, options quorum.OpenOptions) error {
	if err := wire.ValidateName(name); err != nil {
		return err
	}
	database, err := c.volumes.Open(ctx, name, options)
	if err == nil {
		// Its checkpoint reaches every member. The record is committed already, and a lease that is not released expires.
		_ = database.Close(ctx)
	}
	return err
}
