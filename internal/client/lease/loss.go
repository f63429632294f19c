package lease

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ErrDisksLost is wrapped by the failure of a lease whose lock or records may have been on abandoned or restored disks.
var ErrDisksLost = errors.New("an operator has abandoned or restored disks that held the lock or the log, so commits may be lost")

// checkNoLoss fails the lease if a group of its lock or its log has had a loss since the acquisition. The nodes may then have
// forgotten the epoch and the last commits, and another owner may have reused their LSNs without being seen.
// A loss changes the group's generation, so it suffices to call this with the view of each request.
func (l *Lease) checkNoLoss(view *cluster.View) error {
	base := l.lossBase.Load()
	if base == nil || view.Map == base {
		return nil
	}
	// Until a takeover has finished, the log may turn out to be in further groups.
	knowsLogEnd := l.state.Load().knowsLogEnd
	if view.HasLossSince(base, l.Name, l.log.ListGroups()...) {
		cause := fmt.Errorf("%w: epoch %d", ErrDisksLost, l.GetEpoch())
		if view.RestoreCount > base.RestoreCount {
			cause = fmt.Errorf("%w: %w", ErrHistoryLost, cause)
		}
		return l.RecordFailure(cause)
	}
	if knowsLogEnd && view.Version > base.Version {
		l.lossBase.CompareAndSwap(base, view.Map)
	}
	return nil
}

// GetAcquisitionMap returns the map under which Acquire has succeeded. Only a takeover may call it.
func (l *Lease) GetAcquisitionMap() *placement.Map { return l.lossBase.Load() }
