package recovery

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A record of a large commit or a bulk load only names its content, which is on other disks. Such a record can outlast that content.

type surveyedLog struct {
	*wire.LogSurvey
	group placement.GroupIndex
}

// findOriginEpoch returns the highest one among the records at lsn, or 0.
func findOriginEpoch(ranges []wire.RecordRange, lsn uint64) (epoch uint64) {
	for _, records := range ranges {
		if records.FirstLSN <= lsn && lsn < records.GetEnd() {
			epoch = max(epoch, records.OriginEpoch)
		}
	}
	return epoch
}

// needsRecord reports whether an open would use the record that log has at lsn: no checkpoint has passed it, and no later owner has replaced it.
func (e *evidence) needsRecord(log surveyedLog, lsn uint64) bool {
	epoch := findOriginEpoch(log.Ranges, lsn)
	return epoch > 0 && epoch == findOriginEpoch(e.ranges, lsn) &&
		!slices.ContainsFunc(e.logs, func(other surveyedLog) bool { return other.State.Checkpoint.LSN >= lsn })
}

// lacksChunk reports whether no disk of e has a chunk that a record of required indexes, in a group that isSelected accepts.
func (e *evidence) lacksChunk(required *evidence, isSelected func(placement.GroupIndex) bool) bool {
	isStored := map[wire.ChunkID]bool{}
	for _, log := range e.logs {
		for _, id := range log.Chunks {
			isStored[id] = true
		}
	}
	return slices.ContainsFunc(required.logs, func(log surveyedLog) bool {
		return isSelected(log.group) && slices.ContainsFunc(log.IndexedChunks, func(id wire.ChunkID) bool { return !isStored[id] && e.needsRecord(log, id.LSN) })
	})
}

// findRequiredCheckpoint returns the checkpoint that a bulk load of required implies, or else that of e.
func (e *evidence) findRequiredCheckpoint(required *evidence) *wire.Checkpoint {
	for _, log := range required.logs {
		if e.needsRecord(log, log.RequiredCheckpoint.LSN) {
			return &log.RequiredCheckpoint
		}
	}
	return &e.home.Checkpoint
}
