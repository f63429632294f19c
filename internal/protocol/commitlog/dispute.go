package commitlog

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Dispute is an LSN with different records under its highest epoch, and no successor that names one of them.
// Only clones of one process write such records, and at most one of them had a quorum.
//
// Invariant: a record is discarded only if a majority of the members provably has not acknowledged it. A member that may
// have forgotten its acknowledgement stores a marker at that LSN. It thus supports no record, and every majority sees the dispute.
type Dispute struct {
	// candidates has one entry for each source that has a record or a marker.
	candidates []wire.LogEntry
	// records is the result of FetchDisputedRecords, and copyCounts the number of sources that have each, by checksum.
	records    disputedRecords
	copyCounts map[uint64]int
}

func (d *Dispute) getLSN() uint64 { return d.candidates[0].Record.LSN }

// proposeEntry returns the record with the most copies, or a marker if there is no record.
func (d *Dispute) proposeEntry() wire.LogEntry {
	getScore := func(entry wire.LogEntry) int {
		if isMarker(entry) {
			return 0
		}
		return countCopies(d.candidates, entry)
	}
	return slices.MaxFunc(d.candidates, func(left, right wire.LogEntry) int { return getScore(left) - getScore(right) })
}

// listChecksums returns those of the disputed records, in ascending order.
func (d *Dispute) listChecksums() (checksums []uint64) {
	for _, entry := range d.candidates {
		if !isMarker(entry) {
			checksums = append(checksums, entry.Record.Checksum)
		}
	}
	for _, record := range d.records {
		checksums = append(checksums, record.Checksum)
	}
	slices.Sort(checksums)
	return slices.Compact(checksums)
}

// isDecided reports whether majority of witnessCount sources have acknowledged none of the rivals of chosen, each taken alone.
func (d *Dispute) isDecided(chosen wire.LogEntry, witnessCount, majority int) bool {
	markerCount, rivalCount := 0, 0
	for _, entry := range d.candidates {
		if isMarker(entry) {
			markerCount++
		} else if entry.Record.Checksum != chosen.Record.Checksum {
			rivalCount = max(rivalCount, countCopies(d.candidates, entry))
		}
	}
	return !isMarker(chosen) && witnessCount-markerCount-rivalCount >= majority
}

// DisputeError is ErrBrokenChain for records at one LSN of which several can have had a quorum.
type DisputeError struct {
	LSN       uint64
	Checksums []uint64
}

func (e *DisputeError) Error() string {
	return fmt.Sprintf("clones of one process have sent the conflicting commits %016x for LSN %d, and the nodes cannot tell which one succeeded", e.Checksums, e.LSN)
}

func (*DisputeError) Unwrap() error { return ErrBrokenChain }

// visitUndecided calls visit for each dispute above the checkpoint that the sources do not decide, with its element of Entries.
// countWitnesses returns the number of sources whose lack of a record proves that they have not acknowledged it.
func (u *Union) visitUndecided(countWitnesses func(lsn uint64) int, majority int, visit func(*Dispute, *wire.LogEntry)) {
	for _, dispute := range u.disputes {
		if index, isFound := findEntry(u.Entries, dispute.getLSN()); isFound && !dispute.isDecided(u.Entries[index], countWitnesses(dispute.getLSN()), majority) {
			visit(&dispute, &u.Entries[index])
		}
	}
}

// ResolveDisputes returns a dispute that the sources, which must be voters, do not decide, or nil.
// After FetchDisputedRecords, a record with keptChecksum, which is an operator's choice, prevails in such a dispute.
func (u *Union) ResolveDisputes(majority int, keptChecksum uint64) (undecided *DisputeError) {
	u.visitUndecided(func(uint64) int { return len(u.headers) }, majority, func(dispute *Dispute, entry *wire.LogEntry) {
		isKept := func(record wire.Record) bool { return record.Checksum == keptChecksum }
		if index := slices.IndexFunc(dispute.records, isKept); index >= 0 {
			entry.Record = dispute.records[index]
		} else {
			undecided = &DisputeError{dispute.getLSN(), dispute.listChecksums()}
		}
	})
	return undecided
}

// WithholdDisputes keeps the member whose log is at localIndex from adding a copy to either side of an undecided dispute.
// Unless isVoter, that member may have lost an acknowledged record, and Entries gets a marker for it. FetchDisputedRecords must precede it.
func (u *Union) WithholdDisputes(localIndex int, isVoter bool, majority int) {
	hasLocalEntry := func(lsn uint64) bool {
		local := u.headers[localIndex].Entries
		index, isFound := findEntry(local, lsn)
		chosenIndex, _ := findEntry(u.Entries, lsn)
		return isFound && local[index].Epoch == u.Entries[chosenIndex].Epoch
	}
	countWitnesses := func(lsn uint64) int {
		if isVoter || hasLocalEntry(lsn) {
			return len(u.headers)
		}
		return len(u.headers) - 1
	}
	var omittedLSNs []uint64
	u.visitUndecided(countWitnesses, majority, func(dispute *Dispute, entry *wire.LogEntry) {
		if isVoter || hasLocalEntry(entry.Record.LSN) {
			omittedLSNs = append(omittedLSNs, entry.Record.LSN)
		} else {
			entry.Record = dispute.createMarker()
		}
	})
	u.Entries = slices.DeleteFunc(u.Entries, func(entry wire.LogEntry) bool { return slices.Contains(omittedLSNs, entry.Record.LSN) })
}

// FindDisputeWithout returns a dispute that the sources other than those at excludedIndexes do not decide, or nil.
func (u *Union) FindDisputeWithout(excludedIndexes []int, majority int) *DisputeError {
	if len(u.disputes) == 0 {
		return nil
	}
	var remaining Union
	for index, header := range u.headers {
		if !slices.Contains(excludedIndexes, index) {
			remaining.headers = append(remaining.headers, header)
		}
	}
	remaining.selectEntries()
	return remaining.ResolveDisputes(majority, 0)
}

// HasUndecidedEnd reports whether the logs of all memberCount members end in a dispute that they do not decide.
func HasUndecidedEnd(logs []*wire.LogSummary, memberCount, majority int) bool {
	union := Union{headers: make([]wire.LogPage, max(memberCount, len(logs)))}
	for index, log := range logs {
		if union.headers[index].Checkpoint.LSN = log.TrimLSN; len(log.Ranges) > 0 {
			epoch := log.Ranges[len(log.Ranges)-1].OriginEpoch
			union.headers[index].Entries = []wire.LogEntry{{Epoch: epoch, Record: wire.Record{Position: log.Last, PreviousChecksum: log.PreviousChecksum, OriginEpoch: epoch}}}
		}
	}
	union.selectEntries()
	return union.ResolveDisputes(majority, 0) != nil
}
