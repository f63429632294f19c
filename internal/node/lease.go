package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// maxHostSize is the limit in bytes of wire.Owner.Host.
const maxHostSize = 255

// lease is the volatile part of a lock object. Outside the home group, expiry only shows that the owner has written recently.
type lease struct {
	database *logstore.Database
	expiry   time.Duration
	// holderToken is the owner that may replace or end the lease before expiry, or 0. It is not the
	// lock's: a merge can store the lock of a contender while an owner with a lower epoch is alive.
	holderToken  uint64
	renewalCount uint64
	// emptyState is set once a pass of forgetEmptyLogs has found no data.
	emptyState *emptyLogState
}

// findLease returns the lease of the voter's database, or nil if the node has no lock object for it.
func (v *voter) findLease() *lease {
	if l := v.leases[v.name]; l != nil {
		return l
	}
	database := v.node.locks.GetDatabase(v.name, v.groupIndex)
	if database == nil {
		return nil
	}
	return v.ensureLease(database)
}

func (g *group) ensureLease(database *logstore.Database) *lease {
	if g.leases == nil {
		g.leases = map[string]*lease{}
	}
	name := database.GetName()
	if g.leases[name] == nil {
		g.leases[name] = &lease{database: database, expiry: g.assumedExpiry}
	}
	return g.leases[name]
}

func (v *voter) findOrCreateLease() (*lease, error) {
	if l := v.findLease(); l != nil {
		return l, nil
	}
	if err := wire.ValidateName(v.name); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	v.node.locks.CreateDatabase(v.name, v.groupIndex)
	return v.findLease(), nil
}

func (l *lease) getRemaining(lock wire.Lock, now time.Duration) time.Duration {
	if lock.Epoch == 0 || lock.IsReleased {
		return 0
	}
	return max(l.expiry-now, 0)
}

func (l *lease) getState(now time.Duration) *wire.LockState {
	state := &wire.LockState{Name: l.database.GetName(), RenewalCount: l.renewalCount}
	state.Lock, state.Checkpoint, state.Last = l.database.GetState()
	state.RemainingLease = l.getRemaining(state.Lock, now)
	return state
}

// grantLease stores lock and starts a full lease.
func (v *voter) grantLease(l *lease, lock wire.Lock) (wal.Sequence, error) {
	sequence, err := l.database.SetLock(lock)
	if err == nil {
		l.expiry, l.holderToken = v.now+v.leaseDuration, lock.Owner.Token
	}
	return sequence, err
}

// admitOwner returns the lease if claim is current. Only the winner of a
// majority sends a claim, so a member that missed its Acquire adopts it.
func (v *voter) admitOwner(claim *wire.Claim) (*lease, error) {
	l, err := v.findOrCreateLease()
	if err != nil {
		return nil, err
	}
	lock := l.database.GetLock()
	isHolder := claim.Epoch == lock.Epoch && claim.Token == lock.Owner.Token
	if claim.Epoch < lock.Epoch || isHolder && lock.IsReleased {
		return nil, fmt.Errorf("%w: epoch %d of %q; the lock has epoch %d, released: %t",
			wire.StatusStaleEpoch, claim.Epoch, v.name, lock.Epoch, lock.IsReleased)
	}
	if isHolder {
		l.holderToken = claim.Token
		return l, nil
	}
	_, err = v.grantLease(l, wire.Lock{Epoch: claim.Epoch, Owner: wire.Owner{Token: claim.Token}})
	return l, err
}

func (n *Node) probeLock(request *wire.Probe) (*wire.LockState, error) {
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return nil, err
	}
	defer v.mutex.Unlock()
	if l := v.findLease(); l != nil {
		return l.getState(v.now), nil
	}
	return &wire.LockState{Name: request.Name}, nil
}

func (n *Node) acquireLease(request *wire.Acquire) (*wire.LockState, wal.Sequence, error) {
	if len(request.Owner.Host) > maxHostSize {
		return nil, 0, fmt.Errorf("%w: host name of %d bytes, limit %d", wire.StatusInvalid, len(request.Owner.Host), maxHostSize)
	}
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return nil, 0, err
	}
	defer v.mutex.Unlock()
	l, err := v.findOrCreateLease()
	if err != nil {
		return nil, 0, err
	}
	lock := l.database.GetLock()
	isSameOwner := request.Owner.Token == lock.Owner.Token
	if remaining := l.getRemaining(lock, v.now); remaining > 0 && (!isSameOwner || l.holderToken != request.Owner.Token) {
		return nil, 0, fmt.Errorf("%w: epoch %d of %q, for another %v", wire.StatusLeaseHeld, lock.Epoch, v.name, remaining)
	}
	if request.Epoch < lock.Epoch || request.Epoch == lock.Epoch && !isSameOwner || isSameOwner && lock.IsReleased {
		return nil, 0, fmt.Errorf("%w: cannot grant epoch %d of %q after epoch %d", wire.StatusStaleEpoch, request.Epoch, v.name, lock.Epoch)
	}
	sequence, err := v.grantLease(l, wire.Lock{Epoch: request.Epoch, Owner: request.Owner})
	return l.getState(v.now), sequence, err
}

// renewLeases waits for no disk. A renewal also revives an expired lease, since
// an unchanged epoch shows that this member has granted it to nobody else.
func (n *Node) renewLeases(peer *transport.Peer, request *wire.Renew) *wire.RenewResult {
	result := &wire.RenewResult{Statuses: make([]wire.Status, len(request.Claims))}
	for index := range request.Claims {
		result.Statuses[index] = wire.GetStatus(n.renewLease(peer, &request.Claims[index]))
	}
	return result
}

func (n *Node) renewLease(peer *transport.Peer, claim *wire.Claim) error {
	if err := authorizeName(peer, claim.Name); err != nil {
		return err
	}
	v, err := n.lockHomeVoter(&claim.Route)
	if err != nil {
		return err
	}
	defer v.mutex.Unlock()
	l, err := v.admitOwner(claim)
	if err == nil {
		l.expiry = v.now + v.leaseDuration
		l.renewalCount++
	}
	return err
}

func (n *Node) releaseLease(request *wire.Release) (wal.Sequence, error) {
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return 0, err
	}
	defer v.mutex.Unlock()
	l := v.findLease()
	if l == nil {
		return 0, nil
	}
	if lock := l.database.GetLock(); lock.Owner.Token == request.Token && lock.Epoch > request.Epoch {
		// The sender never won this epoch, so an earlier owner may be alive. A released
		// lock would tell a merging member that there is no lease to assume.
		if l.holderToken == request.Token {
			l.expiry = v.now
		}
		return 0, nil
	}
	return l.releaseLock(request.Token)
}

// releaseLock ends the lease if token holds it.
func (l *lease) releaseLock(token uint64) (wal.Sequence, error) {
	lock := l.database.GetLock()
	if lock.Owner.Token != token || lock.IsReleased {
		return l.database.GetSequence(), nil
	}
	lock.IsReleased = true
	return l.database.SetLock(lock)
}
