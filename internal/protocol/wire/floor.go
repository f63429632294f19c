package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Floors is all that a member keeps of the names that it has purged from their home group. Both
// values only rise. They are compared with ranks; see LockState.GetRank and journal/deleted-names.md.
type Floors struct {
	// Epoch is the highest epoch that the member refuses for a name without a database.
	Epoch uint64
	// Purged is a value that Epoch has reached on every member, and the highest rank that this one may have purged.
	Purged uint64
}

// CodeFields implements codec.Value.
func (f *Floors) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &f.Epoch)
	codec.CodeInteger(c, &f.Purged)
}

// MergeFloors returns the higher of each value.
func MergeFloors(left, right Floors) Floors {
	return Floors{Epoch: max(left.Epoch, right.Epoch), Purged: max(left.Purged, right.Purged)}
}

// LimitDenials returns the floors of a member of group for a decision about a name's data in other groups.
// They deny nothing if the group may have lost the lock object. A recovery stores a lock object for every name that has data.
func (f Floors) LimitDenials(group *placement.Group) Floors {
	if group.HasLegacyLoss() {
		f.Purged = 0
	}
	return f
}

// GetRank returns the highest epoch or LSN in the state.
func (l *LockState) GetRank() uint64 { return max(l.Lock.Epoch, l.Last.LSN, l.RequiredLSN) }

// IsTombstone reports whether a state in the home group has no database, no record and no lost commit.
func (l *LockState) IsTombstone() bool {
	return !l.Last.Exists && l.Last == l.Checkpoint.Position && l.Last.Next == placement.HomeGroup && l.RequiredLSN == 0
}

// HasHistory reports whether the log has more than the first record of a name without a database, which may follow a purge.
func (l *LockState) HasHistory() bool { return l.Last.Exists || l.Last.LSN > 1 || l.RequiredLSN > 0 }

// DeniesRank reports whether the home member has nothing of a database that was seen at rank, although its floors cover
// that. A member that has stored the database says so only after a purge, even if it answers from an old disk.
func (l *LockState) DeniesRank(rank uint64) bool {
	return l.Floors.Purged >= max(rank, 1) && !l.HasHistory() && (l.Lock.Epoch == 0 || l.Lock.Epoch > rank)
}
