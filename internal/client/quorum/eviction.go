package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var (
	// ErrEvicted is ErrTakenOver for an owner that a member has told of its eviction.
	ErrEvicted = lease.ErrEvicted
	// ErrOwnerSpared accompanies the ErrLocked of an owner that OpenOptions.EvictsOwner has not selected.
	ErrOwnerSpared = lease.ErrOwnerSpared
	// ErrSuspended reports an application's open or read of a suspended database.
	ErrSuspended = wire.ErrSuspended
	// ErrUpgradeIncomplete reports an eviction or a suspension in a cluster that may have servers of an earlier release.
	ErrUpgradeIncomplete = errors.New("moves, evictions and suspensions need release 0.4.0 on all servers")
)

// SelectAnyOwner is the OpenOptions.EvictsOwner that spares no owner.
func SelectAnyOwner(wire.Owner) bool { return true }

// AllowAdministration lets the client open suspended and reserved databases. It must precede the first open.
func (c *Client) AllowAdministration() { c.cluster.IsAdministrative = true }

// checkOwnershipVersion refuses options that servers of an earlier release do not support.
func (c *Client) checkOwnershipVersion(ctx context.Context, options *OpenOptions) error {
	if options.EvictsOwner == nil && options.Suspension == nil || c.cluster.GetView().HasOwnershipVersion() {
		return nil
	}
	clusterMap, err := c.FetchMap(ctx)
	if err == nil && !clusterMap.HasOwnershipVersion() {
		err = fmt.Errorf("%w; the cluster version is %d", ErrUpgradeIncomplete, clusterMap.Settings.ClusterVersion)
	}
	return err
}

// ReserveFor makes Close keep all other applications from the database for one lease duration, in favor of the one whose owner address is address.
func (s *Session) ReserveFor(address string) { s.lease.ReserveFor(address) }

// recordCommand follows the barrier. It commits a change of the suspension, and makes an eviction visible in the home group:
// an evicted owner gets no epoch, without which a client of release 0.3.1 does not look for a barrier in another group.
func (s *Session) recordCommand(recovery *Recovery, options OpenOptions) error {
	barrier := recovery.GetLast()
	previous, _ := recovery.FindPosition(barrier.LSN - 1)
	isSuspended := *cmp.Or(options.Suspension, &barrier.IsSuspended)
	if isSuspended == barrier.IsSuspended && (options.EvictsOwner == nil || previous.Next == placement.HomeGroup) {
		return nil
	}
	return s.writer.AppendHomeRecord(recovery, isSuspended)
}
