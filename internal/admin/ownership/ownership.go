// Package ownership moves databases between applications, evicts their owners, and suspends them. It needs no cooperation from an owner.
//
// Each operation asks the owner for a handover, evicts it after timing.EvictionDelay, and then opens the database itself. So once an
// operation has succeeded, no earlier owner can commit or start a read. One that fails or is killed may have ended the ownership, and can be repeated.
package ownership

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Controller changes the ownership of the databases that its certificate may write. It is safe for concurrent use.
type Controller struct {
	client  *quorum.Client
	volumes *volume.Manager
}

// Connect returns the controller of the configured cluster. It contacts no server yet.
func Connect(configuration *config.Client) (*Controller, error) {
	client, err := quorum.Connect(configuration, nil)
	if err != nil {
		return nil, err
	}
	return New(client, volume.NewManager(client, volume.Options{MemoryBudget: int64(configuration.MemoryBudgetMiB) << 20})), nil
}

// New makes client administrative, so it must not have opened a database yet. volumes must use client.
func New(client *quorum.Client, volumes *volume.Manager) *Controller {
	client.AllowAdministration()
	return &Controller{client: client, volumes: volumes}
}

// Close closes the connections.
func (c *Controller) Close() {
	c.volumes.Close()
	c.client.Close()
}

// MoveDatabase returns when the database is free for the application whose owner address is address, and reserved for it for one lease duration.
// It changes nothing if that application holds the lease. It wraps quorum.ErrSuspended for a suspended database.
func (c *Controller) MoveDatabase(ctx context.Context, name, address string) error {
	if err := validateAddress(address); err != nil {
		return err
	}
	return IgnoreSparedOwner(c.fenceOwner(ctx, name, func(owner wire.Owner) bool { return owner.Address != address }, address))
}

// EvictOwner ends the ownership of whichever process has the database. Any process can open it afterwards, also that one.
func (c *Controller) EvictOwner(ctx context.Context, name string) error {
	return c.fenceOwner(ctx, name, quorum.SelectAnyOwner, "")
}

// EvictAddress is EvictOwner that changes nothing, and wraps quorum.ErrOwnerSpared, unless the last owner has address.
func (c *Controller) EvictAddress(ctx context.Context, name, address string) error {
	if err := validateAddress(address); err != nil {
		return err
	}
	// The open alone would also fence another owner whose lease has lapsed, and end the reservation of a move.
	state, err := c.client.DescribeDatabase(ctx, name)
	if err != nil {
		return err
	}
	if actual := state.Lock.Owner.Address; actual != address {
		return fmt.Errorf("%w: the last owner of %q has the address %q, expected %q", quorum.ErrOwnerSpared, name, actual, address)
	}
	return c.fenceOwner(ctx, name, func(owner wire.Owner) bool { return owner.Address == address }, "")
}

// ListOwnedDatabases returns, in name order, the databases whose last owner has address and has not released them.
// That includes expired leases, which a paused owner can regain.
func (c *Controller) ListOwnedDatabases(ctx context.Context, address string) (names []string, err error) {
	if err := validateAddress(address); err != nil {
		return nil, err
	}
	states, err := c.client.ListLockStates(ctx)
	for _, state := range states {
		if state.Last.Exists && !state.Lock.IsReleased && state.Lock.Owner.Address == address {
			names = append(names, state.Name)
		}
	}
	return names, err
}

// fenceOwner commits a barrier, and releases the lease for nextAddress, which may be empty. It writes no checkpoint, whose time would depend on the stripes.
func (c *Controller) fenceOwner(ctx context.Context, name string, selectOwner func(wire.Owner) bool, nextAddress string) error {
	if err := wire.ValidateName(name); err != nil {
		return err
	}
	session, recovery, err := c.client.Open(ctx, name, quorum.OpenOptions{EvictsOwner: selectOwner})
	if err != nil {
		return err
	}
	if nextAddress != "" && recovery.GetLast().IsSuspended {
		err = fmt.Errorf("move %q: %w", name, quorum.ErrSuspended)
	} else {
		session.ReserveFor(nextAddress)
	}
	// Close reports no error for a lease that another command has ended, or whose release it leaves to chance.
	leaseErr := session.CheckLease()
	if releaseErr := errors.Join(leaseErr, session.Close(context.WithoutCancel(ctx), nil)); err == nil && releaseErr != nil {
		return fmt.Errorf("the earlier owner of %q is evicted, but the release of the lease has failed: %w", name, releaseErr)
	}
	return err
}

// IgnoreSparedOwner returns err, unless that wraps quorum.ErrOwnerSpared.
func IgnoreSparedOwner(err error) error {
	if errors.Is(err, quorum.ErrOwnerSpared) {
		return nil
	}
	return err
}

func validateAddress(address string) error {
	if address == "" {
		return errors.New("the address is empty, expected the owner_address of an application")
	}
	return wire.ValidateOwnerAddress(address)
}
