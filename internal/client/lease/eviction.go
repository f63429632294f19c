package lease

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var (
	// ErrEvicted is ErrTakenOver for an owner that a member has told of its eviction.
	ErrEvicted = fmt.Errorf("%w: an operator or a router has evicted this owner", ErrTakenOver)
	// ErrOwnerSpared accompanies the ErrLocked of an owner that Watcher.SelectOwner has not selected.
	ErrOwnerSpared = errors.New("the owner is not one to evict")
)

// listHolders returns the owners whose leases have refused the latest attempt, by token, and the number of members that name each.
func (w *Watcher) listHolders() (owners map[uint64]wire.Owner, memberCounts map[uint64]int) {
	owners, memberCounts = map[uint64]wire.Owner{}, map[uint64]int{}
	for _, state := range ListStates(w.holders) {
		if owner := state.Lock.Owner; state.RemainingLease > 0 {
			memberCounts[owner.Token]++
			// A member that has adopted a claim knows only its token.
			if owners[owner.Token].Host == "" {
				owners[owner.Token] = owner
			}
		}
	}
	return owners, memberCounts
}

// HasSparedOwner reports whether majority members name one holder of the lease, which SelectOwner does not select.
func (w *Watcher) HasSparedOwner(majority int) bool {
	if w.SelectOwner == nil {
		return false
	}
	owners, memberCounts := w.listHolders()
	return slices.ContainsFunc(slices.Sorted(maps.Keys(owners)), func(token uint64) bool {
		return memberCounts[token] >= majority && owners[token].Host != "" && !w.SelectOwner(owners[token])
	})
}

// selectHolders starts the delay of each new holder that SelectOwner selects. It reports whether any holder is selected.
func (w *Watcher) selectHolders() (hasSelected bool) {
	owners, _ := w.listHolders()
	for _, token := range slices.Sorted(maps.Keys(owners)) {
		_, isSelected := w.evictionTimes[token]
		if !isSelected && owners[token].Host != "" && w.SelectOwner(owners[token]) {
			w.evictionTimes[token], isSelected = time.Now().Add(timing.EvictionDelay), true
		}
		hasSelected = hasSelected || isSelected
	}
	return hasSelected
}

// sendEvictions starts or repeats those that are due. It returns the time at which the next one starts, or else deadline.
func (w *Watcher) sendEvictions(l *Lease, deadline time.Time) (nextTime time.Time) {
	nextTime = deadline
	for _, token := range slices.Sorted(maps.Keys(w.evictionTimes)) {
		if dueTime := w.evictionTimes[token]; time.Now().Before(dueTime) {
			nextTime = slices.MinFunc([]time.Time{nextTime, dueTime}, time.Time.Compare)
			continue
		}
		// The next call repeats the request.
		l.Client.SendToMembers(l.Client.GetView(), cluster.GetHomeAddress(l.Name), transport.ClassControl, func(route wire.Route, _ placement.NodeID) wire.Message {
			return &wire.Evict{Route: route, Token: token}
		})
	}
	return nextTime
}

// EvictOwner is RequestHandover that also evicts each selected owner, timing.EvictionDelay after it has first seen that one.
func (w *Watcher) EvictOwner(ctx context.Context, l *Lease, deadline time.Time, prefetch PrefetchFunc) error {
	hasSelected := w.selectHolders()
	deadline = w.sendEvictions(l, deadline)
	if !hasSelected {
		return clock.Sleep(ctx, w.GetNextDelay())
	}
	return w.RequestHandover(ctx, l, deadline, prefetch)
}

// handleEviction ends the ownership. The lease is then invalid for good, so its release is as safe as that of a close, and spares the successor the wait.
func (l *Lease) handleEviction() {
	if l.GetFailure() != nil {
		return
	}
	l.setFailure(ErrEvicted)
	l.Client.StartBackground(func() {
		defer panics.Recover(l.setFailure)
		l.ReleaseGrants(l.Client.GetContext())
	})
}

// ReserveFor makes the release of l reserve the database for the owner with address.
func (l *Lease) ReserveFor(address string) { l.updateState(func(s *state) { s.nextAddress = address }) }

// HasNextAddress reports whether ReserveFor has named an address.
func (l *Lease) HasNextAddress() bool { return l.state.Load().nextAddress != "" }

// GetDisplacedAddress returns the address of the owner that has released the lease after this open's request, or for which it was reserved, or "".
func (w *Watcher) GetDisplacedAddress() string {
	if reserved := w.lastState.MoveReservation; reserved.Epoch >= w.lastState.Lock.Epoch {
		return reserved.Owner.Address
	}
	if w.handover.token == 0 || !w.lastState.Lock.IsReleased {
		return ""
	}
	return w.lastState.Lock.Owner.Address
}

// CheckNotSuspended refuses an application if last, the end of the log or the latest position on a majority of the home group, is suspended.
func (l *Lease) CheckNotSuspended(last wire.Position) error {
	if last.IsSuspended && !l.Client.IsAdministrative {
		return wire.ErrSuspended
	}
	return nil
}
