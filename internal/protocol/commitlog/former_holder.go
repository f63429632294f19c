package commitlog

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// MayBePurged reports whether a recovery must not continue from state, which a node has that has left the home group. holderStates are those
// of the nodes that the map names, with their floors. One denial proves no purge, but that node can have been down since before the deletion.
func MayBePurged(state *wire.LockState, holderStates []wire.LockState) bool {
	// A required LSN, which the recovery itself stores, does not change the answer.
	isDenial := func(held wire.LockState) bool {
		return held.DeniesRank(state.GetRank()) || held.RequiredLSN > 0 && held.Floors.Purged >= state.GetRank()
	}
	hasLog := func(held wire.LockState) bool { return held.Last.Exists || held.Last.LSN > 1 }
	return slices.ContainsFunc(holderStates, isDenial) && !slices.ContainsFunc(holderStates, hasLog)
}
