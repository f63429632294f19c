package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// lease joins a stored database with its volatile state.
type lease struct {
	acceptor.Lease
	database *logstore.Database
	emptyLog acceptor.EmptyLog
	// released is closed by the next release. It is nil unless a wire.HandoverAwait has waited for that.
	released chan struct{}
	// renewedLSN is the highest commit that a renewal of renewedEpoch has named.
	renewedEpoch, renewedLSN uint64
	// watchID is that of the latest grant or renewal.
	watchID uint64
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

// peekLease is ensureLease for a caller that changes nothing, so that an idle database needs no entry in g.leases.
func (g *group) peekLease(database *logstore.Database) *lease {
	if l := g.leases[database.GetName()]; l != nil {
		return l
	}
	return &lease{Lease: g.NewLease(), database: database}
}

func (g *group) ensureLease(database *logstore.Database) *lease {
	if g.leases == nil {
		g.leases = map[string]*lease{}
	}
	l := g.peekLease(database)
	g.leases[database.GetName()] = l
	return l
}

func (v *voter) findOrCreateLease() (*lease, error) {
	if l := v.findLease(); l != nil {
		return l, nil
	}
	if err := wire.ValidateLockName(v.name); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	v.node.locks.CreateDatabase(v.name, v.groupIndex)
	return v.findLease(), nil
}

func (l *lease) getState(now time.Duration) *wire.LockState {
	state := new(l.database.GetLockState())
	state.RenewalCount, state.RemainingLease = l.GetRenewalCount(), l.GetRemaining(state.Lock, now)
	state.Reservation, state.MoveReservation, state.Evictions = l.GetReservation(now), l.GetMoveReservation(now), l.ListEvictions(now)
	return state
}

// grantLease stores lock and starts a full lease.
func (v *voter) grantLease(l *lease, lock wire.Lock) (wal.Sequence, error) {
	sequence, err := l.database.SetLock(lock)
	if err == nil {
		l.GrantUntil(v.now+v.leaseDuration, lock.Owner.Token)
	}
	return sequence, err
}

// admitOwner returns the lease if claim is current.
func (v *voter) admitOwner(claim *wire.Claim) (*lease, error) {
	l, err := v.findOrCreateHomeLease(claim.Epoch)
	if err != nil {
		return nil, err
	}
	needsGrant, err := l.AdmitClaim(l.database.GetLock(), claim)
	if needsGrant && l.IsEvicted(claim.Token, v.now) {
		// The sender then renews, and so learns of its eviction.
		err = fmt.Errorf("%w: the member adopts no claim of an evicted owner of %q", wire.StatusLeaseExpired, claim.Name)
	} else if needsGrant {
		_, err = v.grantLease(l, wire.Lock{Epoch: claim.Epoch, Owner: wire.Owner{Token: claim.Token}})
	}
	return l, err
}

// lacksGrant reports whether admitOwner would have to store the epoch of claim.
func (v *voter) lacksGrant(claim *wire.Claim) bool {
	l := v.findLease()
	if l == nil {
		return true
	}
	needsGrant, _ := l.AdmitClaim(l.database.GetLock(), claim) // admitOwner reports the error.
	return needsGrant
}

func (n *Node) probeLock(request *wire.Probe) (*wire.LockState, error) {
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return nil, err
	}
	defer v.mutex.Unlock()
	state := v.getState(v.findLease())
	state.RemainingUnknownLease = v.GetRemainingUnknownLease(v.now)
	return state, nil
}

func checkOwnerSize(owner wire.Owner) error {
	if size := max(len(owner.Host), len(owner.Address)); size > wire.MaxOwnerTextSize {
		return fmt.Errorf("%w: host name or address of %d bytes, limit %d", wire.StatusInvalid, size, wire.MaxOwnerTextSize)
	}
	return nil
}

func (n *Node) acquireLease(peer *transport.Peer, request *wire.Acquire) (*wire.LockState, wal.Sequence, error) {
	if err := checkOwnerSize(request.Owner); err != nil {
		return nil, 0, err
	}
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return nil, 0, err
	}
	defer v.mutex.Unlock()
	if l := v.findLease(); l == nil || !l.IsHeldBy(request.Owner.Token) {
		if err := v.CheckUnknownLeases(v.name, v.now); err != nil {
			return nil, 0, err
		}
	}
	state := v.getState(v.findLease())
	if err := checkNotSuspended(peer, &request.Route, state); err != nil {
		return nil, 0, err
	}
	// The floor may have risen since the grant that the request repeats.
	if request.Epoch != state.Lock.Epoch {
		if err := acceptor.CheckFloor(v.name, state.Floors, request.Epoch); err != nil {
			return nil, 0, err
		}
	}
	l, err := v.findOrCreateLease()
	if err != nil {
		return nil, 0, err
	}
	l.ProlongHandover(request.HandoverToken, v.now)
	if err := l.CheckAcquire(l.database.GetLock(), request, v.now); err != nil {
		return nil, 0, err
	}
	sequence, err := v.grantLease(l, wire.Lock{Epoch: request.Epoch, Owner: request.Owner})
	l.watchID = request.WatchID
	return v.getState(l), sequence, err
}

// renewLeases waits for no disk.
func (n *Node) renewLeases(peer *transport.Peer, request *wire.Renew) *wire.RenewResult {
	result := &wire.RenewResult{Statuses: make([]wire.Status, len(request.Claims)), CheckpointLSNs: make([]uint64, len(request.Claims))}
	for index := range request.Claims {
		_, isUnverified := slices.BinarySearch(request.UnverifiedIndexes, uint32(index))
		mayAdopt := !isUnverified && (request.BootID == 0 || request.BootID == n.bootID)
		var ownerLSN uint64
		if index < len(request.CommittedLSNs) {
			ownerLSN = request.CommittedLSNs[index]
		}
		committedLSN, hasHandoverRequest, err := n.renewLease(peer, &request.Claims[index], ownerLSN, request.WatchID, mayAdopt)
		result.Statuses[index], result.CheckpointLSNs[index] = wire.GetStatus(err), committedLSN
		if hasHandoverRequest {
			result.HandoverIndexes = append(result.HandoverIndexes, uint32(index))
		}
	}
	for index, claim := range slices.Concat(request.Claims, request.MovedLogs) {
		if index < len(request.CommittedLSNs) && authorizeName(peer, claim.Name) == nil {
			if last := n.findLastPosition(&claim); last.LSN > request.CommittedLSNs[index] {
				result.LogEnds = append(result.LogEnds, wire.LogEnd{Index: uint32(index), Last: last})
			}
		}
	}
	return result
}

// findLastPosition returns the end of the log if the node votes and has accepted that record under the epoch of claim, or else zero.
func (n *Node) findLastPosition(claim *wire.Claim) wire.Position {
	v, err := n.lockVoter(&claim.Route)
	if err != nil {
		return wire.Position{}
	}
	defer v.mutex.Unlock()
	if database := n.locks.GetDatabase(v.name, v.groupIndex); database != nil {
		if state := database.GetLockState(); state.LastEpoch == claim.Epoch {
			return state.Last
		}
	}
	return wire.Position{}
}

// renewLease takes the last commit of the sender, and returns an element of wire.RenewResult.CheckpointLSNs.
func (n *Node) renewLease(peer *transport.Peer, claim *wire.Claim, ownerLSN, watchID uint64, mayAdopt bool) (committedLSN uint64, hasHandoverRequest bool, err error) {
	if err := authorizeName(peer, claim.Name); err != nil {
		return 0, false, err
	}
	v, err := n.lockHomeVoter(&claim.Route)
	if err != nil {
		return 0, false, err
	}
	defer v.mutex.Unlock()
	if !mayAdopt && v.lacksGrant(claim) {
		return 0, false, fmt.Errorf("%w: the owner of epoch %d of %q has not verified this process", wire.StatusStaleReading, claim.Epoch, claim.Name)
	}
	if l := v.findLease(); l != nil {
		if err := l.CheckRenewal(l.database.GetLock(), claim, v.now); err != nil {
			return 0, l.HasHandoverRequest(claim.Epoch, v.now), err // An owner of release 0.3.1 can still hand over.
		}
	}
	l, err := v.admitOwner(claim)
	if err != nil {
		return 0, false, err
	}
	l.RenewUntil(v.now + v.leaseDuration)
	l.watchID = watchID
	if l.renewedEpoch != claim.Epoch || l.renewedLSN < ownerLSN {
		l.renewedEpoch, l.renewedLSN = claim.Epoch, ownerLSN
	}
	_, checkpoint, _ := l.database.GetState()
	return max(checkpoint.LSN, l.renewedLSN), l.HasHandoverRequest(claim.Epoch, v.now), nil
}

func (n *Node) releaseLease(request *wire.Release) (wal.Sequence, error) {
	if err := checkOwnerSize(wire.Owner{Address: request.NextAddress}); err != nil {
		return 0, err
	}
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return 0, err
	}
	defer v.mutex.Unlock()
	l := v.findLease()
	if l == nil {
		return 0, nil
	}
	l.EndReservations(request)
	l.ReserveForAddress(l.database.GetLock(), request, v.now+v.leaseDuration)
	if l.WithdrawGrant(l.database.GetLock(), &request.Claim, v.now) {
		return 0, nil
	}
	return l.releaseLock(request.Token)
}

// releaseLock ends the lease if token holds it.
func (l *lease) releaseLock(token uint64) (wal.Sequence, error) {
	lock := l.database.GetLock()
	if !acceptor.CanRelease(lock, token) {
		return l.database.GetSequence(), nil
	}
	if lock.IsReleased = true; l.released != nil {
		close(l.released)
		l.released = nil
	}
	return l.database.SetLock(lock)
}
