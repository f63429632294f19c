package catchup

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// IsPurged reports whether state belongs to a database that row has purged. That takes
// so many denials in lists that every majority that has stored the database includes one of them.
func IsPurged(row *placement.Group, lists []*wire.LockList, state *wire.LockState) bool {
	denialCount := 0
	for _, list := range lists {
		if other := list.FindState(state.Name); other.DeniesRank(state.GetRank()) {
			denialCount++
		}
	}
	return CountMissingVoters(row, denialCount) == 0
}

// SkipLostRanks returns floors above which a new database outranks the shards of one whose lock object row has lost.
func SkipLostRanks(row *placement.Group, floors wire.Floors) wire.Floors {
	// A shard file holds 48 bits of an LSN, of which the losses use at most half the range.
	const rankCountPerLoss, maxLossCount = 1 << 38, 1 << 9
	floors.Epoch = max(floors.Epoch, floors.Purged+uint64(min(row.LossCount, maxLossCount))*rankCountPerLoss)
	return floors
}
