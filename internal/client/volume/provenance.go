package volume

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxUnpublishedRecordCount bounds the records that an owner appends after its last GetLogMark: a commit, moves and barriers.
const maxUnpublishedRecordCount = 16

// LogMark identifies an owner by a committed record and by its epoch.
type LogMark struct{ LSN, Checksum, Epoch uint64 }

// Provenance is what an open has learned about the earlier owners.
type Provenance struct {
	// predecessors has the last positions before the barrier, newest first. Epoch is that of all records between it and the barrier, or 0 without any.
	predecessors []LogMark
	// replacementLSN is that of the last known deletion or bulk load, or 0. The nodes do not keep it durably.
	replacementLSN uint64
}

func findProvenance(recovery *quorum.Recovery) Provenance {
	p := Provenance{replacementLSN: recovery.AbsentLSN}
	for _, record := range recovery.Records {
		if !record.Exists || wire.GetRecordKind(record.Payload) == wire.RecordBulkLoadCommit {
			p.replacementLSN = max(p.replacementLSN, record.LSN)
		}
	}
	positions, epoch := recovery.ListPositions(), uint64(0)
	for index := len(positions) - 2; index >= 0 && len(p.predecessors) <= maxUnpublishedRecordCount; index-- {
		p.predecessors = append(p.predecessors, LogMark{positions[index].LSN, positions[index].Checksum, epoch})
		if index == 0 || epoch != 0 && epoch != recovery.Records[index-1].OriginEpoch {
			break
		}
		epoch = recovery.Records[index-1].OriginEpoch
	}
	return p
}

// FollowsOwner reports whether the log proves that the database has had no owner between that of mark and this one.
func (p Provenance) FollowsOwner(mark LogMark) bool {
	return slices.ContainsFunc(p.predecessors, func(known LogMark) bool {
		return known.Checksum == mark.Checksum && (known.Epoch == 0 || known.Epoch == mark.Epoch)
	})
}

// IsReplacedSince reports whether the database at mark is known to have been deleted, overwritten or rolled back.
func (p Provenance) IsReplacedSince(mark LogMark) bool {
	return p.replacementLSN > mark.LSN || len(p.predecessors) > 0 && p.predecessors[0].LSN < mark.LSN
}

// GetProvenance returns what the open of v has found.
func (v *Volume) GetProvenance() Provenance { return v.provenance }

// GetLogMark returns the owner's last committed record, also after Close.
func (v *Volume) GetLogMark() LogMark {
	status := v.session.GetStatus()
	return LogMark{status.LSN, status.Checksum, status.Epoch}
}

// ComputeOriginHash returns a value that changes when a clone replaces the database, or another snapshot takes the label.
func (v *Volume) ComputeOriginHash() uint64 {
	return xxh3.HashStringSeed(v.familyName, v.snapshotVersion)
}
