package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

func TestClaimIsInUseUntilTheLastClose(t *testing.T) {
	t.Parallel()
	store := &memoryClaims{map[ServerKey]*Claim{}}
	claims, use := claimRegistry{store: store, connectionCounts: map[claimUse]int{}}, claimUse{holder: store}
	for range 2 {
		require.NoError(t, claims.addConnection(use, claimInUse, volume.LogMark{}))
	}
	for _, expected := range []ClaimState{claimInUse, claimHeld} {
		claims.removeConnection(use, true)
		require.Equal(t, expected, store.claims[use.key].State)
	}
}
