package engine

import (
	"fmt"
	"sync"
)

// A server asks for a handover only if none of its running workers has a claim on the database. A worker gets a claim before its open with
// takeover=1 returns, and only a deliberate release of the lease ends that. So no record has to be written between a loss and a crash of the agent.

// ClaimStore holds the claims of one worker until its exit, whatever happens to the agent.
type ClaimStore interface {
	SetClaim(id string, isHeld bool) error
	// HasClaim reports whether any running worker of the server holds id.
	HasClaim(id string) bool
	// GetProcessID is equal for stores that share their claims, as the sessions of one process do. Others may be equal too.
	GetProcessID() int32
}

type claimKind int

const (
	// ownedClaim means that the server has had the lease, and has not released it deliberately since.
	ownedClaim claimKind = iota
	// lostClaim means that another server has taken the database. Nothing ends it, so it outlasts a later ownership.
	lostClaim
)

// claimantSet has the workers whose ownedClaim ends with a deliberate release of a Database.
type claimantSet struct {
	mutex   sync.Mutex
	workers map[*Worker]bool
}

// getClaimID returns a text that is the same for every agent.
func (w *Worker) getClaimID(name string, kind claimKind) string {
	return fmt.Sprintf("%q %q %d", w.keyring.id, name, kind)
}

// updateClaim ignores an error, as after the end of the session: addClaimant has shown that the store works.
func (w *Worker) updateClaim(name string, kind claimKind, isHeld bool) {
	_ = w.claims.SetClaim(w.getClaimID(name, kind), isHeld)
}

// inheritClaim gives w the claim if any worker has it, so that it lasts as long as any worker that uses takeover=1 for name.
func (w *Worker) inheritClaim(name string, kind claimKind) (isClaimed bool) {
	if isClaimed = w.claims.HasClaim(w.getClaimID(name, kind)); isClaimed {
		w.updateClaim(name, kind, true)
	}
	return isClaimed
}

// addClaimant precedes the success of each open with takeover=1. w is nil without an agent.
func (d *Database) addClaimant(w *Worker) error {
	if d.handover.usesTakeover.Store(true); w == nil || d.isReader {
		return nil
	}
	set := &d.handover.claimants
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.workers[w] {
		return nil
	}
	w.inheritClaim(d.key.name, lostClaim)
	if err := w.claims.SetClaim(w.getClaimID(d.key.name, ownedClaim), true); err != nil || d.GetFailure() != nil {
		return err
	}
	if set.workers == nil {
		set.workers = map[*Worker]bool{}
	}
	set.workers[w] = true
	return nil
}

// removeClaimant precedes the end of w's session. With keepsClaim, only a later session of that process can end the claim.
func (d *Database) removeClaimant(w *Worker, keepsClaim bool) {
	set := &d.handover.claimants
	set.mutex.Lock()
	defer set.mutex.Unlock()
	isClaimant := set.workers[w]
	if delete(set.workers, w); !isClaimant || keepsClaim {
		return
	}
	w.updateClaim(d.key.name, ownedClaim, false)
	for other := range set.workers {
		// Each update takes time linear in the claims of the server, so it is limited to the sessions that may have shared w's claim.
		if other.claims.GetProcessID() == w.claims.GetProcessID() {
			other.updateClaim(d.key.name, ownedClaim, true)
		}
	}
}

func (d *Database) updateClaims(kind claimKind, isHeld bool) {
	d.handover.claimants.mutex.Lock()
	defer d.handover.claimants.mutex.Unlock()
	for w := range d.handover.claimants.workers {
		w.updateClaim(d.key.name, kind, isHeld)
	}
}
