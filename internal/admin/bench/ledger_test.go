package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLedgersOfATakeover(t *testing.T) {
	getChanges := func(count int64) Totals { return Totals{CommitCount: count, KeySum: 7 * count} }
	initial := Totals{Invariant: 99}
	// The second owner has 5 acknowledged commits and one in flight. The last has 2 acknowledged ones.
	createHistory := func(inheritedCount, finalCount int64, modify func(owners []Ledger)) []Ledger {
		owners := []Ledger{
			{OpenTime: 1, Initial: initial},
			{OpenTime: 2, Acknowledged: getChanges(5), Attempted: getChanges(6)},
			{ErrorCount: 1},
			{OpenTime: 3, InheritedCount: inheritedCount, Acknowledged: getChanges(2), Attempted: getChanges(2), IsScanned: true, Content: initial.addChanges(getChanges(finalCount))},
		}
		if modify != nil {
			modify(owners)
		}
		return owners
	}
	require.NoError(t, VerifyLedgers(createHistory(5, 7, nil)))
	require.NoError(t, VerifyLedgers(createHistory(6, 8, nil)))
	for name, owners := range map[string][]Ledger{
		"the takeover loses a commit":                    createHistory(4, 6, nil),
		"the takeover finds an unknown commit":           createHistory(7, 9, nil),
		"the commit in flight appears after the open":    createHistory(5, 8, nil),
		"the commit in flight disappears after the open": createHistory(6, 7, nil),
		"a superseded owner's commit succeeds":           createHistory(5, 7, func(owners []Ledger) { owners[1].Acknowledged = getChanges(6) }),
		"an unchanged row differs":                       createHistory(5, 7, func(owners []Ledger) { owners[3].Content.Invariant++ }),
		"the scan has failed":                            createHistory(5, 7, func(owners []Ledger) { owners[3].IsScanned = false }),
		"an owner has found a wrong count":               createHistory(5, 7, func(owners []Ledger) { owners[1].HasMismatch = true }),
		"there is no owner":                              nil,
	} {
		require.Error(t, VerifyLedgers(owners), name)
	}
}

// The first connection has opened after a commit of the second, and the third has never opened.
func TestPoolInheritsTheCountBeforeItsFirstCommit(t *testing.T) {
	oneCommit := Totals{CommitCount: 1}
	pool := Ledger{OpenTime: 2, InheritedCount: 6, Content: Totals{CommitCount: 6}, IsScanned: true}
	pool.addPeer(Ledger{OpenTime: 3, InheritedCount: 5, Acknowledged: oneCommit, Attempted: oneCommit})
	pool.addPeer(Ledger{})
	require.NoError(t, VerifyLedgers([]Ledger{{OpenTime: 1, Initial: Totals{CommitCount: 5}, InheritedCount: 5}, pool}))
}
