package history

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// Summary holds the figures of a history.
type Summary struct {
	// These count acknowledged commits.
	CommitCount, WALCommitCount, MultiStripeCommitCount, LargeCommitCount int
	SharedProcessCommitCount, SecondConnectionCommitCount                 int
	// These count the commits that failed or whose process was killed.
	AppliedUnacknowledgedCount, AbsentUnacknowledgedCount int
	// TakeoverCount counts the successful opens whose predecessor had not closed the database.
	OpenCount, TakeoverCount, ReadCount int
	KillCount, PauseCount               int
	BusyCount, IOErrorCount             int
	MaxKillToOpenTime, MaxOperationTime time.Duration
	// A repeated move starts outside the home group. MovedTakeoverCount counts the takeovers of logs that were last seen outside it.
	MoveCount, RepeatedMoveCount, MovedTakeoverCount int
	// SettlementCount counts the unknown outcomes after which a session has continued.
	SettlementCount, HandoverCount, EvictionCount int
	// MaxRunAheadPassCount is the most passes that one ownership has reported.
	MaxRunAheadPassCount int
	// These count successful views. A copy is a snapshot or a clone.
	ReadOnlyViewCount, CopyViewCount int
	DeletedViewCount                 int
}

func (s *Summary) addEvent(event *Event) {
	s.MaxRunAheadPassCount = max(s.MaxRunAheadPassCount, event.RunAheadPassCount)
	switch {
	case event.Kind == Kill:
		s.KillCount++
		return
	case event.Kind == Pause:
		s.PauseCount++
		return
	case event.Kind == DeletedView:
		s.DeletedViewCount++
	case event.Code == sqlclient.CodeBusy:
		s.BusyCount++
	case event.Code == sqlclient.CodeIOError:
		s.IOErrorCount++
	case event.isSuccessfulView() && event.Source == ReadOnly:
		s.ReadOnlyViewCount++
	case event.isSuccessfulView() && event.Source != Worker:
		s.CopyViewCount++
	case event.isSuccessfulRead(), event.isSuccessfulView():
		s.ReadCount++
	case event.Code == CodeOK && event.Kind == Open:
		s.OpenCount++
	case event.Code == CodeOK && event.Kind == Commit:
		s.addCommit(event)
	}
	s.MaxOperationTime = max(s.MaxOperationTime, event.End-event.Start-event.PausedTime)
}

func (s *Summary) addCommit(event *Event) {
	s.CommitCount++
	s.SecondConnectionCommitCount += event.Connection
	if event.IsWAL {
		s.WALCommitCount++
	}
	if event.IsMultiStripe {
		s.MultiStripeCommitCount++
	}
	if event.IsLarge {
		s.LargeCommitCount++
	}
	if event.IsSharedProcess {
		s.SharedProcessCommitCount++
	}
}

// String returns one line of NAME=VALUE pairs.
func (s Summary) String() string {
	return fmt.Sprintf("commits=%d wal_commits=%d multi_stripe_commits=%d large_commits=%d "+
		"shared_process_commits=%d second_connection_commits=%d unacknowledged_applied=%d unacknowledged_absent=%d "+
		"moves=%d repeated_moves=%d moved_takeovers=%d settlements=%d handovers=%d evictions=%d read_only_views=%d copy_views=%d deleted_views=%d "+
		"opens=%d takeovers=%d reads=%d kills=%d pauses=%d busy=%d ioerr=%d max_kill_to_open_s=%.1f max_operation_s=%.1f",
		s.CommitCount, s.WALCommitCount, s.MultiStripeCommitCount, s.LargeCommitCount,
		s.SharedProcessCommitCount, s.SecondConnectionCommitCount, s.AppliedUnacknowledgedCount, s.AbsentUnacknowledgedCount,
		s.MoveCount, s.RepeatedMoveCount, s.MovedTakeoverCount, s.SettlementCount, s.HandoverCount, s.EvictionCount, s.ReadOnlyViewCount, s.CopyViewCount, s.DeletedViewCount,
		s.OpenCount, s.TakeoverCount, s.ReadCount, s.KillCount, s.PauseCount, s.BusyCount, s.IOErrorCount,
		s.MaxKillToOpenTime.Seconds(), s.MaxOperationTime.Seconds())
}
