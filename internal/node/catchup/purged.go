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
