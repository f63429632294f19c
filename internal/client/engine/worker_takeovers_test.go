package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// processClaims is the ClaimStore of all sessions of one process.
type processClaims struct {
	processID   int32
	claims      map[string]bool
	updateCount int
}

func (p *processClaims) SetClaim(id string, isHeld bool) error {
	p.claims[id] = isHeld
	p.updateCount++
	return nil
}

func (p *processClaims) HasClaim(id string) bool { return p.claims[id] }

func (p *processClaims) GetProcessID() int32 { return p.processID }

func TestEndOfASessionUpdatesOnlyTheClaimOfItsProcess(t *testing.T) {
	t.Parallel()
	d := &Database{key: databaseKey{name: "orders"}}
	addSession := func(claims *processClaims) *Worker {
		w := &Worker{keyHolder: &keyHolder{keyring: &keyring{}}, claims: claims}
		require.NoError(t, d.addClaimant(w))
		return w
	}
	own, other := &processClaims{processID: 1, claims: map[string]bool{}}, &processClaims{processID: 2, claims: map[string]bool{}}
	earlier, later := addSession(own), addSession(own)
	id := addSession(other).getClaimID(d.key.name, ownedClaim)
	d.removeClaimant(earlier, false)
	require.True(t, own.HasClaim(id))
	d.removeClaimant(later, false)
	require.False(t, own.HasClaim(id))
	require.True(t, other.HasClaim(id))
	require.Equal(t, 1, other.updateCount)
}
