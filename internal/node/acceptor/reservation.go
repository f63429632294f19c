package acceptor

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// reservation keeps plain opens, which request no handover, from a lease while it moves from its owner to a requester.
// Each of the two parties has its own, and repeats it while it is alive.
//
// Invariant: a member grants no plain open while it has an unexpired reservation, whatever its lock says. A grant
// ends none, because a grant can stay on a minority, or go to an open that fails. Only EndReservations and a withdrawal do.
// The owner releases its lease only once a majority has both reservations, so no plain open gets a majority.
type reservation struct {
	// epoch is that of the owner who is asked to hand over.
	token, epoch uint64
	party        wire.Owner
	expiry       time.Duration
}

func newReservation(request *wire.Handover, expiry time.Duration) reservation {
	return reservation{token: request.Token, epoch: request.Epoch, party: request.Sender, expiry: expiry}
}

// ReserveForOwner starts or prolongs the owner's reservation. It ignores a request that follows its end, or would replace a later owner's.
func (l *Lease) ReserveForOwner(request *wire.Handover, now, leaseDuration time.Duration) {
	if r := l.ownerReservation; r != nil && (r.epoch > request.Epoch && now < r.expiry || r.token == request.Token && r.expiry == 0) {
		return
	}
	l.ownerReservation = new(newReservation(request, now+max(wire.HandoverReturnTimeout, leaseDuration/2)))
}

// EndReservations ends the reservation of the party that sends release, and all that precede the sender's successful open.
func (l *Lease) EndReservations(release *wire.Release) {
	for _, r := range l.listReservations() {
		if r.token == release.Token || r.epoch < release.Epoch && !release.IsFailedOpen {
			r.expiry = 0
		}
	}
	if r := l.moveReservation; r != nil && r.epoch < release.Epoch && !release.IsFailedOpen {
		r.expiry = 0
	}
}

// listReservations returns the owner's first: it remains the owner until another open has succeeded.
func (l *Lease) listReservations() (reservations []*reservation) {
	if l.ownerReservation != nil {
		reservations = append(reservations, l.ownerReservation)
	}
	if l.handover != nil {
		reservations = append(reservations, &l.handover.reservation)
	}
	return reservations
}

// GetReservation returns wire.LockState.Reservation.
func (l *Lease) GetReservation(now time.Duration) wire.Lock {
	for _, r := range l.listReservations() {
		if now < r.expiry {
			return wire.Lock{Epoch: r.epoch, Owner: r.party}
		}
	}
	return wire.Lock{}
}

// checkReservation refuses a plain open during a handover. Of several requesters, it prefers the one for which the owner has released lock.
func (l *Lease) checkReservation(lock wire.Lock, request *wire.Acquire, now time.Duration) error {
	// An owner of release 0.2.1 regains its lease without a HandoverToken.
	isPlainOpen := request.HandoverToken == 0 && (l.ownerReservation == nil || l.ownerReservation.token != request.Owner.Token)
	isOtherRequester := lock.IsReleased && l.HasHandoverRequest(lock.Epoch, now) && request.HandoverToken != l.handover.token
	if isPlainOpen && l.GetReservation(now).Epoch > 0 || isOtherRequester {
		return fmt.Errorf("%w: %q is reserved for a handover", wire.StatusLeaseHeld, request.Name)
	}
	return nil
}

// ReserveForAddress applies the wire.Release.NextAddress of release, unless that is repeated or follows a later owner's grant.
func (l *Lease) ReserveForAddress(lock wire.Lock, release *wire.Release, expiry time.Duration) {
	if release.NextAddress != "" && release.Epoch >= lock.Epoch && (l.moveReservation == nil || l.moveReservation.epoch < release.Epoch) {
		l.moveReservation = &reservation{epoch: release.Epoch, party: wire.Owner{Address: release.NextAddress}, expiry: expiry}
	}
}

// GetMoveReservation returns wire.LockState.MoveReservation.
func (l *Lease) GetMoveReservation(now time.Duration) wire.Lock {
	if r := l.moveReservation; r != nil && now < r.expiry {
		return wire.Lock{Epoch: r.epoch, Owner: r.party}
	}
	return wire.Lock{}
}

// checkMoveReservation refuses every other application, also one that requests a handover.
func (l *Lease) checkMoveReservation(request *wire.Acquire, now time.Duration) error {
	if reserved := l.GetMoveReservation(now); reserved.Epoch > 0 && reserved.Owner.Address != request.Owner.Address && !request.IsAdministrative {
		return fmt.Errorf("%w: %q is reserved for the address %q", wire.StatusLeaseHeld, request.Name, reserved.Owner.Address)
	}
	return nil
}
