package logreader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

var (
	// ErrAbandonedTakeover reports a last record that only a new epoch can decide, while nobody has the lease.
	ErrAbandonedTakeover = errors.New("a takeover has ended before it decided the last record")
	// ErrRunningTakeover is ErrAbandonedTakeover while the new epoch has the lease, also if its owner is dead.
	ErrRunningTakeover = errors.New("a takeover has not decided the last record yet")
)

// ConfirmPosition returns a commit that is not below position, whose record a member has accepted under epoch. It reads no log.
// isCommitted=false proves nothing, and is usual for a move. The error is that of the home group's probe.
func ConfirmPosition(
	ctx context.Context, readerLease *lease.Lease, progress *Progress, position wire.Position, epoch uint64,
) (commit wire.Position, isCommitted bool, err error) {
	reader, probes, err := progress.probeHome(ctx, readerLease, placement.HomeGroup)
	if err != nil {
		return commit, false, err
	}
	if checkpoint := lease.MergeStates(reader.listHomeStates()).Checkpoint; checkpoint.LSN >= position.LSN {
		return checkpoint.Position, true, nil
	}
	reader.lastEntry = wire.LogEntry{Epoch: epoch, Record: wire.Record{Position: position}}
	isCommitted, _ = reader.decideLastRecord(ctx, probes, position, &reader.lastEntry.Record)
	return position, isCommitted, nil
}

// decideLastRecord reports whether last is committed. If not, it was not acknowledged before the call, or changes no content.
func (r *Reader) decideLastRecord(ctx context.Context, homeProbes *fanout.Collector, previous wire.Position, last *wire.Record) (bool, error) {
	if last.Checksum == r.keptChecksum {
		return true, nil
	}
	view := r.lease.Client.GetView()
	address := cluster.LogAddress{Name: r.lease.Name, Group: previous.Next}
	majority := view.GetLogGroup(address).CountMajority()
	request := wire.ConfirmRecord{Epoch: r.lastEntry.Epoch, Position: last.Position}
	votes := r.sendConfirmation(view, address, request)
	awaitVotes(ctx, votes, majority)
	isAbsent, hasLease := countAbsences(votes) >= majority, lease.MergeStates(r.listHomeStates()).RemainingLease > 0
	if isAbsent && (hasLease || !r.progress.ReportsEveryTakeover) {
		return false, nil
	}
	// Another group may have forgotten a later epoch, but the home group has not.
	isCurrent := isEpochCurrent(ctx, homeProbes, view.Groups[r.lease.HomeGroup].CountMajority(), request.Epoch)
	if isAbsent && isCurrent {
		return false, nil
	} else if count := len(votes.Successes); isCurrent && 0 < count && count < majority {
		request.Source = votes.Successes[0].Node
		votes = r.sendConfirmation(view, address, request)
	}
	err := ErrRunningTakeover
	if isCurrent {
		err = votes.AwaitSuccesses(ctx, majority)
	}
	isAbandoned := (!isCurrent || votes.HasFailure(wire.StatusStaleEpoch)) && !hasLease
	changesNothing := (len(last.Payload) == 0 || last.Size == 0) && last.Size == previous.Size && last.Exists == previous.Exists
	switch {
	case err == nil:
		return true, nil
	case isAbandoned && (!changesNothing || r.progress.ReportsEveryTakeover):
		return false, ErrAbandonedTakeover
	case changesNothing:
		return false, nil
	}
	return false, fmt.Errorf("confirm the record at LSN %d: %w", last.LSN, err)
}

func (r *Reader) sendConfirmation(view *cluster.View, address cluster.LogAddress, request wire.ConfirmRecord) *fanout.Collector {
	return r.lease.Client.SendToMembers(view, address, transport.ClassControl, func(route wire.Route, receiver placement.NodeID) wire.Message {
		request.Route, request.Reading = route, r.term.Readings.GetReading(receiver).Node
		return new(request)
	})
}

// awaitVotes returns once a majority holds the record, a majority lacks it, or the members that would decide are late.
func awaitVotes(ctx context.Context, votes *fanout.Collector, majority int) {
	votes.AwaitCondition(ctx, func() bool { return len(votes.Successes)+len(votes.Failures) >= majority })
	ctx, cancel := cluster.WithLazyTimeout(ctx, timing.PollInterval)
	defer cancel()
	votes.AwaitCondition(ctx, func() bool { return max(len(votes.Successes), countAbsences(votes)) >= majority })
}

func countAbsences(votes *fanout.Collector) (count int) {
	for _, failure := range votes.Failures {
		if failure.Reply.Status == wire.StatusNotFound {
			count++
		}
	}
	return count
}

// isEpochCurrent reports whether a majority of the home group has granted no epoch above epoch.
func isEpochCurrent(ctx context.Context, homeProbes *fanout.Collector, majority int, epoch uint64) bool {
	ctx, cancel := cluster.WithLazyTimeout(ctx, timing.LateProbeTimeout)
	defer cancel()
	return homeProbes.AwaitCondition(ctx, func() bool {
		return len(slices.DeleteFunc(lease.ListStates(homeProbes.Successes), func(state *wire.LockState) bool { return state.Lock.Epoch > epoch })) >= majority
	})
}
