package commitlog

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A marker is the record of a member that may have acknowledged any side of a Dispute. Its payload has every
// record that the member's sources knew, so a disputed commit outlasts lost disks and member changes as any other does.
const (
	// markerChecksum is the PreviousChecksum of a marker. It continues no chain, so no reader takes a marker for a commit.
	markerChecksum = 0x6469737075746564
	// markerLayout is the layout of the records in a marker's payload, which is stored.
	markerLayout codec.Version = 3
	// maxMarkerSize keeps a marker within one message and one log entry. A client's record has at most 3 MiB, so two always fit.
	maxMarkerSize = wire.MaxMessageSize * 7 / 8
)

// disputedRecords is the payload of a marker.
type disputedRecords []wire.Record

// CodeFields implements codec.Value.
func (r *disputedRecords) CodeFields(c *codec.Codec) { codec.CodeValues(c, (*[]wire.Record)(r)) }

func isMarker(entry wire.LogEntry) bool { return entry.Record.PreviousChecksum == markerChecksum }

// EndsWithMarker reports whether the last entry of log shows a Dispute.
func EndsWithMarker(log *wire.LogSummary) bool { return log.PreviousChecksum == markerChecksum }

func (d *Dispute) createMarker() wire.Record {
	// Exists is set because one record may keep the database that another deletes.
	marker := wire.Record{Position: d.candidates[0].Record.Position, PreviousChecksum: markerChecksum, OriginEpoch: d.candidates[0].Record.OriginEpoch}
	marker.Exists = true
	// If not all fit, the marker omits those that most other members have.
	records := slices.Clone(d.records)
	slices.SortStableFunc(records, func(left, right wire.Record) int { return d.copyCounts[right.Checksum] - d.copyCounts[left.Checksum] })
	for ; len(records) > 0 && marker.Payload == nil; records = records[1:] {
		if payload := codec.AppendVersion(nil, &records, markerLayout); len(payload) <= maxMarkerSize {
			marker.Payload = payload
		}
	}
	marker.Checksum = marker.ComputeChecksum()
	return marker
}

// FetchDisputedRecords reads every record of each dispute, also those that only markers still have. It omits
// one without an intact copy: that can be a failed commit, and must not keep a member from voting in its whole group.
func (u *Union) FetchDisputedRecords(ctx context.Context) error {
	for disputeIndex := range u.disputes {
		dispute := &u.disputes[disputeIndex]
		lsn := dispute.getLSN()
		dispute.records, dispute.copyCounts = nil, map[uint64]int{}
		for index, source := range u.sources {
			if _, isFound := findEntry(u.headers[index].Entries, lsn); !isFound || lsn <= u.Checkpoint.LSN {
				continue
			}
			if err := readPages(ctx, source, wire.ReadLog{FirstLSN: lsn, LastLSN: lsn}, dispute.addRecords); err != nil && !IsBadCopy(err) {
				return fmt.Errorf("read the conflicting records at LSN %d: %w", lsn, err)
			}
		}
	}
	return nil
}

func (d *Dispute) addRecords(page *wire.LogPage) {
	for _, entry := range page.Entries {
		if countCopies(d.candidates, entry) == 0 {
			continue
		}
		for _, record := range listRecords(entry) {
			if d.copyCounts[record.Checksum]++; d.copyCounts[record.Checksum] == 1 {
				d.records = append(d.records, record)
			}
		}
	}
}

// listRecords returns the record of entry, or the valid ones in its payload if it is a marker.
func listRecords(entry wire.LogEntry) (records disputedRecords) {
	if !isMarker(entry) {
		return disputedRecords{entry.Record}
	}
	if codec.DecodeVersion(entry.Record.Payload, &records, markerLayout, false) != nil {
		return nil
	}
	return slices.DeleteFunc(records, func(record wire.Record) bool {
		return record.LSN != entry.Record.LSN || record.Checksum != record.ComputeChecksum()
	})
}
