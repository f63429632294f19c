package catchup

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// LocalIndex is the index of the node's own log among the copies that it reads. The sources' logs follow it.
const LocalIndex = 0

// Copies describes the logs from which a node builds the union for one database.
type Copies struct {
	SourceCount int
	// IntactCount is the number of logs that must remain without the corrupt ones.
	IntactCount int
	// IsLocalBlank says that the local log does not count toward IntactCount.
	IsLocalBlank bool
}

// IsSufficientWithout reports whether the logs still include every commit without those
// at corruptIndexes. A corrupt source is the one bad disk, so the local log can replace it.
func (c Copies) IsSufficientWithout(corruptIndexes []int) bool {
	remainingCount := 1 + c.SourceCount - len(corruptIndexes)
	if c.IsLocalBlank && !slices.Contains(corruptIndexes, LocalIndex) {
		remainingCount--
	}
	return remainingCount >= c.IntactCount
}

// CanOmitReplicated reports whether IsReplicated applies in row. During a member change, a source can be a former member.
// In a group that has three members in one failure domain, three copies need not be durable.
func CanOmitReplicated(rule *placement.CopyRule, row *placement.Group) bool {
	return row.ChangeGeneration == 0 && rule.IsEveryMajorityDurable(row)
}

// IsReplicated reports whether a node need not copy a record that otherCount other members hold, even if it
// has once acknowledged it. Any three members intersect every majority.
func IsReplicated(otherCount int) bool { return otherCount >= placement.ReplicaCount }
