package bench

import (
	"errors"
	"fmt"
)

// ErrNotScanned is the result of VerifyLedgers for a history that is right so far, but lacks the final content.
var ErrNotScanned = errors.New("it was not read to its end, or fails the integrity check")

// Totals are the columns of formatTotalsQuery.
type Totals struct{ CommitCount, KeySum, PayloadHashSum, Invariant int64 }

func (t Totals) addChanges(changes Totals) Totals {
	return Totals{t.CommitCount + changes.CommitCount, t.KeySum + changes.KeySum, t.PayloadHashSum + changes.PayloadHashSum, t.Invariant}
}

// Ledger is what one Host has seen of one database. bench/host/host.h has the same layout.
type Ledger struct {
	CompletedTaskCount int64
	// Initial is the content after TaskFill. Acknowledged has the changes of this process's commits, and
	// Attempted also those of a commit with an unknown outcome. Content is the result of TaskScan.
	Initial, Acknowledged, Attempted, Content Totals
	// InheritedCount is the commit count at the first successful open.
	InheritedCount int64
	// The times are in Unix nanoseconds, or 0 before the event.
	OpenTime, FirstCommitTime int64
	// BacklogSize is the size of the deltas that the open has recovered.
	BacklogSize int64
	// LogGroup is the group of the commit log. Only a host's first database updates it, after each CollectSamples.
	LogGroup int64
	// Counters are updated with LogGroup, and at the end of a load.
	Counters ClientCounters
	// ReopenCount counts the connections that an error has made unusable.
	ErrorCount, ReopenCount int64
	// IsScanned reports that TaskScan has read Content, and that the integrity check has passed.
	IsScanned bool
	// HasMismatch reports that the commit count after an error fitted neither Acknowledged nor Attempted.
	HasMismatch bool
}

// addPeer adds the changes and errors of another connection of the same pool. Each connection counts the commits before
// its own first one, but possibly after a peer's, so the pool has inherited the lowest count.
func (l *Ledger) addPeer(peer Ledger) {
	l.Acknowledged, l.Attempted = l.Acknowledged.addChanges(peer.Acknowledged), l.Attempted.addChanges(peer.Attempted)
	l.ErrorCount += peer.ErrorCount
	if peer.OpenTime != 0 && (l.OpenTime == 0 || peer.InheritedCount < l.InheritedCount) {
		l.OpenTime, l.InheritedCount = peer.OpenTime, peer.InheritedCount
	}
}

// VerifyLedgers checks the history of a database. The first of owners has filled it, and the last has scanned it.
// Each open fixes the outcome of the previous owner's last commit, so a commit that is applied later is an error.
func VerifyLedgers(owners []Ledger) error {
	if len(owners) == 0 || owners[0].OpenTime == 0 {
		return errors.New("it was not filled")
	}
	acknowledged, attempted := owners[0].Initial, owners[0].Initial
	for index, owner := range owners {
		switch {
		case owner.OpenTime == 0:
			continue
		case owner.HasMismatch:
			return fmt.Errorf("owner %d found a wrong commit count after an error", index)
		case owner.InheritedCount == attempted.CommitCount:
			acknowledged = attempted
		case owner.InheritedCount != acknowledged.CommitCount:
			return fmt.Errorf("owner %d found %d commits, expected %d to %d", index, owner.InheritedCount, acknowledged.CommitCount, attempted.CommitCount)
		}
		acknowledged, attempted = acknowledged.addChanges(owner.Acknowledged), acknowledged.addChanges(owner.Attempted)
	}
	last := owners[len(owners)-1]
	if !last.IsScanned {
		return ErrNotScanned
	}
	if last.Content != acknowledged && last.Content != attempted {
		return fmt.Errorf("it holds %+v, expected %+v", last.Content, acknowledged)
	}
	return nil
}
