package audit

import "github.com/pumice-fleetworks/picket/internal/protocol/wire"

// voterTombstones is what one voter knows of the deletions in its group.
type voterTombstones struct {
	purgedFloor uint64
	// lsns omits the names without wire.LockState.HasHistory, which a failed open leaves.
	lsns map[wire.NameHash]uint64
}

func listTombstones(lists []*wire.GroupInventory) (voters []voterTombstones) {
	for _, list := range lists {
		if !list.IsVoter {
			continue
		}
		voter := voterTombstones{list.PurgedFloor, map[wire.NameHash]uint64{}}
		for _, log := range list.Logs {
			if log.IsDeleted && log.LastLSN > 1 {
				voter.lsns[log.Database] = log.LastLSN
			}
		}
		voters = append(voters, voter)
	}
	return voters
}

// coversDeletion reports whether the voter has the tombstone at lsn, or may have purged it.
func (v voterTombstones) coversDeletion(database wire.NameHash, lsn uint64) bool {
	if storedLSN, isStored := v.lsns[database]; isStored {
		return storedLSN >= lsn
	}
	return max(v.purgedFloor, 1) >= lsn
}
