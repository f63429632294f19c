package engine

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// A server, which is an agent with its workers or a process without an agent, asks for a handover only if it has no claim on the database.
//
// Invariant: each running process that has opened a database with takeover=1 has a claim from the start of each ownership of its server. Only a deliberate
// release ends that, and only if no other server's ownership has begun since the claim did. So nothing has to be recorded at the time of a loss.

// ClaimState orders the claims by how much it takes to end them.
type ClaimState uint64

const (
	// claimAbsent is the state of a new Claim.
	claimAbsent ClaimState = iota
	// claimReleased is no claim.
	claimReleased
	// claimHeld ends with a deliberate release.
	claimHeld
	// claimInUse is that of a worker with an open connection, which can outlast its agent. It becomes claimHeld at the last close.
	claimInUse
	// claimLost is final.
	claimLost
)

// Claim is the record of one process for one database.
type Claim struct {
	State ClaimState
	// Mark is the start or the end of the server's last ownership.
	Mark volume.LogMark
}

// ClaimStore keeps the claims of each of a server's processes until its exit. The engine serializes the calls of a store and of its holders.
type ClaimStore interface {
	// UpdateClaims passes the claims of all running processes to update, and stores its changes.
	UpdateClaims(key ServerKey, update func([]*Claim)) error
}

// ClaimHolder is one process of a ClaimStore. All sessions of a worker have an equal one.
type ClaimHolder interface {
	// UpdateClaim adds the Claim if necessary.
	UpdateClaim(key ServerKey, update func(*Claim)) error
}

// memoryClaims is the ClaimStore, and its only holder, of a process without an agent.
type memoryClaims struct{ claims map[ServerKey]*Claim }

func (m *memoryClaims) UpdateClaims(key ServerKey, update func([]*Claim)) error {
	if claim := m.claims[key]; claim != nil {
		update([]*Claim{claim})
	} else {
		update(nil)
	}
	return nil
}

func (m *memoryClaims) UpdateClaim(key ServerKey, update func(*Claim)) error {
	m.claims[key] = cmp.Or(m.claims[key], &Claim{})
	update(m.claims[key])
	return nil
}

// claimUse identifies a worker's Claim.
type claimUse struct {
	holder ClaimHolder
	key    ServerKey
}

// claimRegistry applies the invariant to a store. Its mutex follows that of the registry.
type claimRegistry struct {
	mutex sync.Mutex
	store ClaimStore
	// connectionCounts has the open files with takeover=1.
	connectionCounts map[claimUse]int
}

var (
	processClaims = &memoryClaims{map[ServerKey]*Claim{}}
	serverClaims  = claimRegistry{store: processClaims, connectionCounts: map[claimUse]int{}}
)

// getClaimUse accepts a nil w, which stands for this process.
func (w *Worker) getClaimUse(key ServerKey) claimUse {
	if w == nil {
		return claimUse{processClaims, key}
	}
	return claimUse{w.claims, key}
}

// inheritClaim precedes an open with takeover=1. It returns the server's claim, or nil, and makes that last as long as use.holder too.
func (c *claimRegistry) inheritClaim(use claimUse) (*Claim, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.inheritClaimLocked(use)
}

func (c *claimRegistry) inheritClaimLocked(use claimUse) (*Claim, error) {
	inherited := Claim{State: claimReleased}
	readErr := c.store.UpdateClaims(use.key, func(claims []*Claim) {
		for _, claim := range claims {
			if claim.State > inherited.State {
				inherited = *claim
			}
		}
	})
	if inherited.State == claimInUse {
		inherited.State = claimHeld
	}
	err := errors.Join(readErr, use.holder.UpdateClaim(use.key, func(own *Claim) {
		if own.State < inherited.State {
			*own = inherited
		}
	}))
	if inherited.State == claimReleased {
		return nil, err
	}
	return &inherited, err
}

// addConnection precedes the success of an open with takeover=1. mark belongs to the current ownership.
func (c *claimRegistry) addConnection(use claimUse, state ClaimState, mark volume.LogMark) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connectionCounts[use] == 0 {
		var isAbsent bool
		err := use.holder.UpdateClaim(use.key, func(own *Claim) {
			if isAbsent = own.State == claimAbsent; own.State < state {
				*own = Claim{state, mark}
			}
		})
		if err == nil && isAbsent { // Every other claim has learned of each loss.
			_, err = c.inheritClaimLocked(use)
		}
		if err != nil {
			return err
		}
	}
	if state == claimInUse {
		c.connectionCounts[use]++
	}
	return nil
}

// removeConnection follows addConnection with claimInUse. Unless isClosed, the worker still has a connection that connectionCounts omits.
func (c *claimRegistry) removeConnection(use claimUse, isClosed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connectionCounts[use]--; c.connectionCounts[use] > 0 {
		return
	}
	if delete(c.connectionCounts, use); isClosed {
		logClaimError(use.holder.UpdateClaim(use.key, func(own *Claim) {
			if own.State == claimInUse {
				own.State = claimHeld
			}
		}))
	}
}

// beginOwnership follows each open of a volume for writing. followsOwnLineage proves that the server was the previous owner, as provenance can.
func (c *claimRegistry) beginOwnership(key ServerKey, mark volume.LogMark, provenance volume.Provenance, followsOwnLineage bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	logClaimError(c.store.UpdateClaims(key, func(claims []*Claim) {
		isClaimed := slices.ContainsFunc(claims, func(claim *Claim) bool { return claim.State >= claimHeld })
		state := claimHeld
		if isClaimed && !followsOwnLineage && !slices.ContainsFunc(claims, func(claim *Claim) bool { return provenance.FollowsOwner(claim.Mark) }) {
			state = claimLost
		}
		for _, claim := range claims {
			*claim = Claim{max(claim.State, state), mark}
		}
	}))
}

// updateEachClaim reports whether any running process has a record of key.
func (c *claimRegistry) updateEachClaim(key ServerKey, update func(*Claim)) (hasRecord bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	logClaimError(c.store.UpdateClaims(key, func(claims []*Claim) {
		hasRecord = len(claims) > 0
		for _, claim := range claims {
			update(claim)
		}
	}))
	return hasRecord
}

func logClaimError(err error) {
	if err != nil {
		GetLogger().Warn("cannot update the claims of takeover=1", "error", err)
	}
}

// addClaim precedes the success of f's open with takeover=1. w is nil without an agent.
func (f *file) addClaim(w *Worker) error {
	d, state := f.database, claimInUse
	if d.isReader {
		return nil
	}
	if w == nil {
		state = claimHeld // Its connections keep the ownership.
	}
	err := serverClaims.addConnection(w.getClaimUse(d.serverKey), state, d.volume.GetLogMark())
	f.hasClaim = err == nil && w != nil
	return err
}

// endClaimsIfReleased precedes the close of the volume. A release is deliberate if d is usable, its lease is valid, and no other server is waiting for that.
func (d *Database) endClaimsIfReleased() {
	hasRecord := serverClaims.updateEachClaim(d.serverKey, func(*Claim) {})
	if hasRecord && errors.Is(d.GetFailure(), errClosed) && !d.handover.hasEndedDuringRequest.Load() && d.volume.CheckLease() == nil {
		serverClaims.updateEachClaim(d.serverKey, func(claim *Claim) {
			if claim.State == claimHeld {
				claim.State = claimReleased
			}
		})
	}
}

// recordOwnershipEnd follows the close of the volume.
func (d *Database) recordOwnershipEnd() {
	mark := d.volume.GetLogMark()
	serverClaims.updateEachClaim(d.serverKey, func(claim *Claim) { claim.Mark = mark })
}
