package acceptor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Lease is the volatile part of a lock object. Its times are on the node's clock.
// Outside the home group, the expiry only shows that the owner has written recently.
type Lease struct {
	expiry time.Duration
	// holderToken is the owner that may replace or end the lease before expiry, or 0. It is not the
	// lock's: a catch-up can store the lock of a contender while an owner with a lower epoch is alive.
	holderToken  uint64
	renewalCount uint64
	// handover and ownerReservation are nil unless a handover has been requested.
	handover         *handover
	ownerReservation *reservation
	// moveReservation is nil unless a release has named the next owner's address.
	moveReservation *reservation
	evictions       []eviction
}

// GetRemaining returns how long the lease of lock still excludes other owners.
func (l *Lease) GetRemaining(lock wire.Lock, now time.Duration) time.Duration {
	if lock.Epoch == 0 || lock.IsReleased {
		return 0
	}
	return max(l.expiry-now, 0)
}

// GetRenewalCount returns the number of calls of RenewUntil.
func (l *Lease) GetRenewalCount() uint64 { return l.renewalCount }

// IsExpired reports whether the lease has ended by now.
func (l *Lease) IsExpired(now time.Duration) bool { return now >= l.expiry }

// CheckExpiry refuses a write to the database called name once the lease has ended.
func (l *Lease) CheckExpiry(name string, now time.Duration) error {
	if l.IsExpired(now) {
		return fmt.Errorf("%w: %v ago, for %q", wire.StatusLeaseExpired, now-l.expiry, name)
	}
	return nil
}

// GrantUntil starts the lease of token, whose lock the caller has stored.
func (l *Lease) GrantUntil(expiry time.Duration, token uint64) {
	l.expiry, l.holderToken = expiry, token
}

// RenewUntil follows AdmitClaim. It also revives an expired lease, since
// an unchanged epoch shows that this member has granted it to nobody else.
func (l *Lease) RenewUntil(expiry time.Duration) {
	l.expiry = expiry
	l.renewalCount++
}

// SetExpiry records a seal or a write outside the home group.
func (l *Lease) SetExpiry(expiry time.Duration) { l.expiry = expiry }

// InheritUntil makes the lease last at least until expiry. Its holder is unknown, so no contender can end it early.
func (l *Lease) InheritUntil(expiry time.Duration) {
	l.expiry, l.holderToken = max(l.expiry, expiry), 0
}

// ExtendUntil is InheritUntil for a voter whose lock keeps its owner. No other owner's lease
// rests on the added time, so the holder may still take a higher epoch.
func (l *Lease) ExtendUntil(expiry time.Duration) { l.expiry = max(l.expiry, expiry) }

// IsHeldBy reports whether this process has granted or renewed the lease for token.
func (l *Lease) IsHeldBy(token uint64) bool { return l.IsGranted() && l.holderToken == token }

// CheckAcquire returns nil if request may replace lock.
func (l *Lease) CheckAcquire(lock wire.Lock, request *wire.Acquire, now time.Duration) error {
	isSameOwner := request.Owner.Token == lock.Owner.Token
	if remaining := l.GetRemaining(lock, now); remaining > 0 && (!isSameOwner || l.holderToken != request.Owner.Token) {
		return fmt.Errorf("%w: epoch %d of %q, for another %v", wire.StatusLeaseHeld, lock.Epoch, request.Name, remaining)
	}
	if request.Epoch < lock.Epoch || request.Epoch == lock.Epoch && !isSameOwner || isSameOwner && lock.IsReleased {
		return fmt.Errorf("%w: cannot grant epoch %d of %q after epoch %d", wire.StatusStaleEpoch, request.Epoch, request.Name, lock.Epoch)
	}
	if l.IsEvicted(request.Owner.Token, now) {
		return fmt.Errorf("%w: this owner of %q is evicted", wire.StatusLeaseHeld, request.Name)
	}
	return cmp.Or(l.checkMoveReservation(request, now), l.checkReservation(lock, request, now))
}

// AdmitClaim fails unless claim is current. Only the winner of a majority sends a claim, so a
// member that missed its Acquire adopts it: with needsGrant, the caller must grant the claim's epoch.
func (l *Lease) AdmitClaim(lock wire.Lock, claim *wire.Claim) (needsGrant bool, err error) {
	isHolder := claim.Epoch == lock.Epoch && claim.Token == lock.Owner.Token
	if claim.Epoch < lock.Epoch || isHolder && lock.IsReleased {
		return false, fmt.Errorf("%w: epoch %d of %q; the lock has epoch %d, released: %t",
			wire.StatusStaleEpoch, claim.Epoch, claim.Name, lock.Epoch, lock.IsReleased)
	}
	if isHolder {
		l.holderToken = claim.Token
	}
	return !isHolder, nil
}

// WithdrawGrant handles a release by a contender that never won the epoch of lock, and reports whether claim is one. An
// earlier owner may be alive, so the lock stays: a released one would tell a catch-up that there is no lease to assume.
func (l *Lease) WithdrawGrant(lock wire.Lock, claim *wire.Claim, now time.Duration) bool {
	isContender := lock.Owner.Token == claim.Token && lock.Epoch > claim.Epoch
	if isContender && l.holderToken == claim.Token {
		l.expiry = now
	}
	return isContender
}

// CanRelease reports whether token holds lock.
func CanRelease(lock wire.Lock, token uint64) bool {
	return lock.Owner.Token == token && !lock.IsReleased
}
