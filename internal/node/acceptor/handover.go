package acceptor

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// handover is the latest wire.HandoverRequest that a member has admitted for a database.
type handover struct {
	token, epoch            uint64
	expiry                  time.Duration
	isAccepted, isWithdrawn bool
}

// fallback is the claim of an owner that has accepted a handover to get the lease back if the requester does not take it.
type fallback struct {
	token, epoch uint64
	expiry       time.Duration
}

// HasHandoverRequest reports whether the owner of epoch is asked to release the lease.
func (l *Lease) HasHandoverRequest(epoch uint64, now time.Duration) bool {
	h := l.handover
	return h != nil && !h.isWithdrawn && now < h.expiry && epoch <= h.epoch
}

// RequestHandover starts or prolongs request. Of two requests the higher token prevails, so that the members agree on one.
func (l *Lease) RequestHandover(lock wire.Lock, request *wire.Handover, now time.Duration) {
	h := l.handover
	if l.HasHandoverRequest(lock.Epoch, now) && h.isAccepted && h.token == request.Token {
		h.expiry = now + wire.HandoverLifetime
	}
	if h != nil && h.token == request.Token && h.isWithdrawn || l.HasHandoverRequest(lock.Epoch, now) && (h.isAccepted || h.token > request.Token) {
		return
	}
	l.handover = &handover{token: request.Token, epoch: request.Epoch, expiry: now + wire.HandoverLifetime}
}

// WithdrawHandover ends request for good, unless the owner has accepted it.
func (l *Lease) WithdrawHandover(lock wire.Lock, request *wire.Handover, now time.Duration) error {
	switch h := l.handover; {
	case h != nil && h.token == request.Token && h.isAccepted:
		return fmt.Errorf("%w: the owner of %q has accepted the handover", wire.StatusConflict, request.Name)
	case !l.HasHandoverRequest(lock.Epoch, now) || h.token == request.Token:
		l.handover = &handover{token: request.Token, isWithdrawn: true}
	}
	return nil
}

// AcceptHandover reserves the lease for the requester, and after it for the owner.
func (l *Lease) AcceptHandover(lock wire.Lock, request *wire.Handover, now time.Duration) error {
	if !l.HasHandoverRequest(lock.Epoch, now) {
		return fmt.Errorf("%w: no handover of %q is requested", wire.StatusNotFound, request.Name)
	}
	l.handover.isAccepted, l.handover.expiry = true, now+wire.HandoverLifetime
	if request.Token != 0 {
		l.fallback = &fallback{token: request.Token, epoch: l.handover.epoch, expiry: now + wire.HandoverReturnTimeout}
	}
	return nil
}

// EndFallback handles a release with token by an owner that closes before it has regained the lease.
func (l *Lease) EndFallback(token uint64) {
	if l.fallback != nil && l.fallback.token == token {
		l.fallback = nil
	}
}

// checkReservation refuses request if the owner has released lock while another process was asking for it.
func (l *Lease) checkReservation(lock wire.Lock, request *wire.Acquire, now time.Duration) error {
	if lock.IsReleased && l.HasHandoverRequest(lock.Epoch, now) && request.HandoverToken != l.handover.token {
		return fmt.Errorf("%w: %q is reserved for a handover, for another %v", wire.StatusLeaseHeld, request.Name, l.handover.expiry-now)
	}
	if f := l.fallback; f != nil && lock.IsReleased && lock.Epoch <= f.epoch && now < f.expiry && request.HandoverToken == 0 && request.Owner.Token != f.token {
		return fmt.Errorf("%w: %q is reserved for its owner after a handover that has not ended, for another %v", wire.StatusLeaseHeld, request.Name, f.expiry-now)
	}
	return nil
}
