package archive

import (
	"fmt"
	"iter"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxRunSize bounds the estimated bytes of a run, unless it has only one record.
const maxRunSize = 4 << 20

// Mark identifies a state in the checksum chain of a log.
type Mark struct{ LSN, Checksum uint64 }

// GetMark returns the mark of position.
func GetMark(position wire.Position) Mark { return Mark{position.LSN, position.Checksum} }

// GetPreviousMark returns the mark of the state that record changes.
func GetPreviousMark(record *wire.TimedRecord) Mark {
	return Mark{record.LSN - 1, record.PreviousChecksum}
}

// CodeFields implements codec.Value.
func (m *Mark) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &m.LSN)
	codec.CodeFixed64(c, &m.Checksum)
}

// Run is consecutive records of one database, at least one, that agree in IsLate. Their times count from the Unix epoch, and never descend.
type Run struct {
	SeriesID   string
	TimelineID uint64
	Records    []wire.TimedRecord
	// FollowsStored says that the bucket had the record before the first one when the run was written.
	FollowsStored bool
	size          int
}

// AppendRuns adds the records of log to runs, which belong to the same series. log need not be consecutive. The result shares its payloads.
func AppendRuns(runs []Run, log Run) []Run {
	for index, record := range log.Records {
		if len(runs) == 0 || !runs[len(runs)-1].tryAppendRecord(record, log.TimelineID) {
			runs = append(runs, Run{log.SeriesID, log.TimelineID, []wire.TimedRecord{record}, log.FollowsStored && index == 0, record.EstimateSize()})
		}
	}
	return runs
}

func (r *Run) tryAppendRecord(record wire.TimedRecord, timelineID uint64) bool {
	last := &r.Records[len(r.Records)-1]
	if !canShareRun(last, &record) || r.TimelineID != timelineID || r.size+record.EstimateSize() > maxRunSize {
		return false
	}
	record.Time = max(record.Time, last.Time)
	r.Records, r.size = append(r.Records, record), r.size+record.EstimateSize()
	return true
}

func canShareRun(previous, record *wire.TimedRecord) bool {
	return GetMark(previous.Position) == GetPreviousMark(record) && previous.IsLate == record.IsLate
}

// EstimateRunSize returns an upper bound of the bytes that one AppendRuns of records adds to a log object.
func EstimateRunSize(records []wire.TimedRecord) (size int) {
	for index := range records {
		if size += records[index].EstimateSize(); index == 0 || !canShareRun(&records[index-1], &records[index]) {
			size += runOverhead
		}
	}
	return size
}

// ValidateRecord returns an error unless record can be replayed.
func ValidateRecord(record *wire.Record) error {
	if !record.IsSelfContained() || record.LSN == 0 || record.Size > placement.MaxDatabaseSize || len(record.Payload) > wire.MaxPayloadSize || record.ComputeChecksum() != record.Checksum {
		return fmt.Errorf("the record at LSN %d has a wrong kind, size or checksum", record.LSN)
	}
	for _, err := range listChanges(record) {
		if err != nil {
			return fmt.Errorf("the record at LSN %d: %w", record.LSN, err)
		}
	}
	return nil
}

// listChanges yields the deltas of a self-contained record, and ends after an error.
func listChanges(record *wire.Record) iter.Seq2[delta.Block, error] {
	return func(yield func(delta.Block, error) bool) {
		for remaining := record.Payload[min(len(record.Payload), 1):]; len(remaining) > 0; {
			change, rest, err := delta.ParseBlock(remaining)
			if blockCount := placement.CountBlocks(min(record.Size, placement.MaxDatabaseSize)); err == nil && change.Index >= blockCount {
				err = fmt.Errorf("it changes block %d of %d", change.Index, blockCount)
			}
			if remaining = rest; !yield(change, err) || err != nil {
				return
			}
		}
	}
}

// runContent is the stored form of a run. A record has only what does not follow from its predecessor:
// the decoder computes the LSNs and the checksum chain, whose end must match the directory's.
type runContent struct {
	entry   *runEntry
	records []wire.TimedRecord
}

// CodeFields implements codec.Value.
func (r *runContent) CodeFields(c *codec.Codec) {
	previous, previousTime := r.entry.previous, r.entry.firstTime
	codec.CodeSlice(c, &r.records, func(c *codec.Codec, record *wire.TimedRecord) {
		elapsed := record.Time - previousTime
		codec.CodeInteger(c, &elapsed)
		codec.CodeInteger(c, &record.Size)
		codec.CodeInteger(c, &record.Next)
		codec.CodeInteger(c, &record.OriginEpoch)
		if codec.CodeBytes(c, &record.Payload); c.IsDecoding() {
			record.LSN, record.PreviousChecksum, record.Exists = previous.LSN+1, previous.Checksum, true
			record.Checksum, record.Time, record.IsLate = record.ComputeChecksum(), previousTime+elapsed, r.entry.isLate
		}
		previous, previousTime = GetMark(record.Position), record.Time
	})
	if len(r.records) == 0 || previous != r.entry.last {
		c.Reject("run of %d records ends at %+v, expected %+v", len(r.records), previous, r.entry.last)
	}
}
