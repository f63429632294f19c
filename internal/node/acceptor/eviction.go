package acceptor

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxEvictionCount bounds the evicted tokens of one database. The members' locks name at most five owners at a time.
const maxEvictionCount = 8

// eviction keeps an owner from extending its lease. It names the token, because an owner whose epoch is refused takes a higher one.
//
// Invariant: until expiry, no request of token starts or prolongs a lease on this member. An eviction changes no expiry of
// a lease, so it cannot affect safety, and needs no disk: the evicting party's barrier is what ends the ownership for good.
type eviction struct {
	token  uint64
	expiry time.Duration
}

// EvictUntil refuses token at least until expiry.
func (l *Lease) EvictUntil(token uint64, expiry time.Duration) {
	if index := slices.IndexFunc(l.evictions, func(e eviction) bool { return e.token == token }); index >= 0 {
		expiry = max(expiry, l.evictions[index].expiry)
		l.evictions = slices.Delete(l.evictions, index, index+1)
	}
	l.evictions = append(l.evictions[max(len(l.evictions)+1-maxEvictionCount, 0):], eviction{token, expiry})
}

// IsEvicted reports whether the member refuses token.
func (l *Lease) IsEvicted(token uint64, now time.Duration) bool {
	return slices.ContainsFunc(l.evictions, func(e eviction) bool { return e.token == token && now < e.expiry })
}

// ListEvictions returns wire.LockState.Evictions.
func (l *Lease) ListEvictions(now time.Duration) (evictions []wire.Eviction) {
	for _, e := range l.evictions {
		if now < e.expiry {
			evictions = append(evictions, wire.Eviction{Token: e.token, Remaining: e.expiry - now})
		}
	}
	return evictions
}

// CheckRenewal refuses the claim of an evicted owner, unless AdmitClaim does: a client of release 0.3.1
// ignores wire.StatusEvicted, and looks for its successor only after wire.StatusStaleEpoch.
func (l *Lease) CheckRenewal(lock wire.Lock, claim *wire.Claim, now time.Duration) error {
	if l.IsEvicted(claim.Token, now) && claim.Epoch >= lock.Epoch {
		return fmt.Errorf("%w: epoch %d of %q", wire.StatusEvicted, claim.Epoch, claim.Name)
	}
	return nil
}
