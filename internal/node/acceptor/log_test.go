package acceptor

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestCheckSeal(t *testing.T) {
	for epoch, expected := range map[uint64]wire.Status{4: wire.StatusStaleEpoch, 5: wire.StatusOK, 6: wire.StatusOK} {
		requireStatus(t, expected, CheckSeal("orders", 5, epoch))
	}
}

func TestCheckConflict(t *testing.T) {
	empty := Slot{Trimmed: wire.Position{LSN: 10, Checksum: 1}}
	filled := Slot{Trimmed: empty.Trimmed, HasRecord: true, Epoch: 5, Checksum: 2}
	for name, test := range map[string]struct {
		slot                 Slot
		epoch, lsn, checksum uint64
		expected             wire.Status
	}{
		"new record":                      {empty, 5, 11, 2, wire.StatusOK},
		"retry":                           {filled, 5, 11, 2, wire.StatusOK},
		"other record, higher epoch":      {filled, 6, 11, 3, wire.StatusOK},
		"other record, same epoch":        {filled, 5, 11, 3, wire.StatusConflict},
		"other record, lower epoch":       {filled, 4, 11, 3, wire.StatusConflict},
		"record of the checkpoint":        {empty, 5, 10, 1, wire.StatusOK},
		"other record at the checkpoint":  {empty, 6, 10, 3, wire.StatusConflict},
		"any record below the checkpoint": {empty, 6, 9, 1, wire.StatusConflict},
	} {
		t.Run(name, func(t *testing.T) {
			requireStatus(t, test.expected, CheckConflict("orders", test.slot, test.epoch, wire.Position{LSN: test.lsn, Checksum: test.checksum}))
		})
	}
}

func TestSelectTrimPosition(t *testing.T) {
	for expected, lsns := range map[uint64][]uint64{0: {9, 9}, 2: {9, 2, 9}, 4: {1, 9, 4, 9, 3}, 9: {9, 1, 9, 1, 9}} {
		var checkpoints []wire.Position
		for _, lsn := range lsns {
			checkpoints = append(checkpoints, wire.Position{LSN: lsn})
		}
		hasThree := func(nodes []placement.NodeID) bool { return len(nodes) >= 3 }
		require.Equal(t, expected, SelectTrimPosition([]placement.NodeID{1, 2, 3, 4, 5}, checkpoints, hasThree).LSN, "checkpoints %v", lsns)
	}
}

func TestAcceptedRecordAllocatesNothing(t *testing.T) {
	held, _, _ := createLockObjects()
	member, row := Member{CatchUpGeneration: 1}, &placement.Group{Members: []placement.Member{{Node: 1, Joined: 1}}}
	claim := &wire.Claim{Route: wire.Route{Name: "orders"}, Epoch: lockEpoch, Token: ownerToken}
	now := wire.NodeTime{Time: 1}
	var err error
	require.Zero(t, testing.AllocsPerRun(10, func() {
		_, routeErr := ResolveGroup(placement.Layout{GroupCount: 1}, &claim.Route)
		_, claimErr := held.AdmitClaim(held.lock, claim)
		err = cmp.Or(routeErr, claimErr, CheckGeneration(row, 1), member.CheckVoter(row, 1, 1),
			CheckDeadline(wire.NodeTime{Time: 2}, now), member.CheckReading(now, now, 1), held.CheckExpiry(claim.Name, now.Time),
			CheckSeal(claim.Name, lockEpoch, lockEpoch), CheckConflict(claim.Name, Slot{}, lockEpoch, wire.Position{LSN: 1}))
	}))
	require.NoError(t, err)
}
