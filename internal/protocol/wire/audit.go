package wire

import (
	"cmp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// AuditCopies asks the leading monitor to count the copies of all data. The reply
// is the AuditReport of an audit that began after the request arrived.
type AuditCopies struct{}

// CodeFields implements codec.Value.
func (*AuditCopies) CodeFields(*codec.Codec) {}

// GetType implements Message.
func (*AuditCopies) GetType() Type { return 113 }

// AuditReport lists the groups that lack a copy of data that was committed before the audit began. It names no database.
type AuditReport struct {
	// MapVersion is the version at which the audit began.
	MapVersion uint64
	// Findings is in ascending order of group.
	Findings []Finding
	// DamagedDatabaseCount counts the databases with a shard, record or chunk of which no node that answers has a usable copy.
	DamagedDatabaseCount uint32
	// SilentNodes are up according to the map, and did not answer.
	SilentNodes []placement.NodeID
}

// CodeFields implements codec.Value.
func (a *AuditReport) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &a.MapVersion)
	codec.CodeValues(c, &a.Findings)
	codec.CodeInteger(c, &a.DamagedDatabaseCount)
	codec.CodeSlice(c, &a.SilentNodes, codec.CodeInteger)
	if !c.HasVersion(version4) {
		codec.CodeBool(c, new(true)) // The status of release 0.2.1 otherwise hides the unsearched groups.
	}
}

// GetType implements Message.
func (*AuditReport) GetType() Type { return 114 }

// GetFinding returns the finding of group. If a is nil, every group is unverified.
func (a *AuditReport) GetFinding(group placement.GroupIndex) (finding Finding, isFound bool) {
	if a == nil {
		return Finding{Group: group, IsUnverified: true}, true
	}
	index, isFound := slices.BinarySearchFunc(a.Findings, group, func(f Finding, target placement.GroupIndex) int { return cmp.Compare(f.Group, target) })
	if !isFound {
		return Finding{Group: group}, false
	}
	return a.Findings[index], true
}

// Finding is what one group lacks.
type Finding struct {
	Group placement.GroupIndex
	// IsUnverified says that too few voters answered to tell which checkpoints the group has, or whether it has lost data.
	IsUnverified bool
	// HasLostData says that the group has contributed to AuditReport.DamagedDatabaseCount.
	HasLostData bool
	// LacksIntactReplica says that no holder has a current, intact copy of a shard that repair may still restore.
	LacksIntactReplica bool
	// LacksCurrentReplica says that too few holders of a shard are up and at its version for reads or checkpoints to succeed.
	LacksCurrentReplica bool
	// ShardCount and LogCount count the shards and logs with fewer than three current, intact copies.
	ShardCount, LogCount uint32
	// ColocatedLogCount is the part of LogCount that has three copies, but in one zone, rack or host. Clients of release 0.3.0 commit so.
	ColocatedLogCount uint32
}

// CodeFields implements codec.Value.
func (f *Finding) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &f.Group)
	codec.CodeBool(c, &f.IsUnverified)
	codec.CodeBool(c, &f.HasLostData)
	codec.CodeBool(c, &f.LacksIntactReplica)
	codec.CodeInteger(c, &f.ShardCount)
	codec.CodeInteger(c, &f.LogCount)
	codec.CodeBool(c, &f.LacksCurrentReplica)
	if c.HasVersion(version5) {
		codec.CodeInteger(c, &f.ColocatedLogCount)
	}
}

// HasThreeCopies reports whether all data of the group has three copies, wherever they are.
func (f *Finding) HasThreeCopies() bool {
	return *f == Finding{Group: f.Group, LogCount: f.ColocatedLogCount, ColocatedLogCount: f.ColocatedLogCount}
}

func init() {
	registerMessage[AuditCopies]()
	registerMessage[AuditReport]()
}
