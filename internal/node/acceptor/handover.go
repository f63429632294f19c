package acceptor

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// handover is the latest wire.HandoverRequest that a member has admitted for a database, and its requester's reservation.
type handover struct {
	reservation
	isAccepted, isWithdrawn bool
}

// HasHandoverRequest reports whether the owner of epoch is asked to release the lease.
func (l *Lease) HasHandoverRequest(epoch uint64, now time.Duration) bool {
	h := l.handover
	return h != nil && now < h.expiry && epoch <= h.epoch
}

// RequestHandover starts or prolongs request. Of two requests the higher token prevails, so that the members agree on one.
func (l *Lease) RequestHandover(lock wire.Lock, request *wire.Handover, now time.Duration) {
	h, isPending := l.handover, l.HasHandoverRequest(lock.Epoch, now)
	switch {
	case h != nil && h.token == request.Token && (h.isWithdrawn || isPending && h.isAccepted):
		l.ProlongHandover(request.Token, now)
	case !isPending || !h.isAccepted && h.token <= request.Token:
		l.handover = &handover{reservation: newReservation(request, now+wire.HandoverLifetime)}
	}
}

// ProlongHandover records that the requester with token is alive, unless it has withdrawn.
func (l *Lease) ProlongHandover(token uint64, now time.Duration) {
	if h := l.handover; h != nil && h.token == token && !h.isWithdrawn {
		h.expiry = now + wire.HandoverLifetime
	}
}

// WithdrawHandover ends request for good, unless the owner has accepted it.
func (l *Lease) WithdrawHandover(lock wire.Lock, request *wire.Handover, now time.Duration) error {
	switch h := l.handover; {
	case h != nil && h.token == request.Token && h.isAccepted:
		return fmt.Errorf("%w: the owner of %q has accepted the handover", wire.StatusConflict, request.Name)
	case !l.HasHandoverRequest(lock.Epoch, now) || h.token == request.Token:
		l.handover = &handover{reservation: reservation{token: request.Token}, isWithdrawn: true}
	}
	return nil
}

// AcceptHandover prevents the withdrawal of the pending request. The caller then calls ReserveForOwner.
func (l *Lease) AcceptHandover(lock wire.Lock, request *wire.Handover, now time.Duration) error {
	if !l.HasHandoverRequest(lock.Epoch, now) {
		return fmt.Errorf("%w: no handover of %q is requested", wire.StatusNotFound, request.Name)
	}
	l.handover.isAccepted, l.handover.expiry = true, now+wire.HandoverLifetime
	return nil
}
