package wire

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// MinHarmfulRollbackCount old disks can hide a commit. A catch-up tolerates one.
const MinHarmfulRollbackCount = 2

// GetCommitLogPosition returns that of node in r, or the zero value.
func (r DiskRecords) GetCommitLogPosition(node placement.NodeID) LogPosition {
	if index := slices.IndexFunc(r, func(record DiskRecord) bool { return record.Node == node }); index >= 0 {
		return r[index].Position[0]
	}
	return LogPosition{}
}

// FindSkippingStart returns the index in row.Starts of the start whose disk lacked the node's position in r, or -1.
func (r DiskRecords) FindSkippingStart(row *placement.Node) int {
	position := r.GetCommitLogPosition(row.ID)
	return slices.IndexFunc(row.Starts[:], func(start placement.Start) bool { return start.SkipsPosition(position.Incarnation, position.End) })
}

// ProvesRestore reports whether MinHarmfulRollbackCount of rows have started on disks that lacked their positions in r.
func (r DiskRecords) ProvesRestore(rows []placement.Node) bool {
	count := 0
	for index := range rows {
		if r.FindSkippingStart(&rows[index]) >= 0 {
			count++
		}
	}
	return count >= MinHarmfulRollbackCount
}
