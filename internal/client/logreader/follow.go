package logreader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// FollowLog makes one attempt to find every commit that was acknowledged before the call, and no record that a takeover can discard.
// It seals nothing, and readerLease is never acquired. known is an earlier result, or empty, and the new one shares its memory.
func FollowLog(ctx context.Context, readerLease *lease.Lease, known Recovery, progress *Progress) (Recovery, error) {
	reader, probes, err := progress.probeHome(ctx, readerLease, known.GetLast().Next)
	if err != nil {
		return known, err
	}
	// The purge of a deleted database lowers its checkpoint.
	home := lease.MergeStates(reader.listHomeStates())
	var commits []wire.Record
	log, isComplete := known, false
	if home.Checkpoint.LSN > known.GetLast().LSN || !home.Last.Exists {
		log = Recovery{Checkpoint: home.Checkpoint}
	} else if known.GetLast().Exists && known.GetLast().LSN >= home.RequiredLSN {
		commits, isComplete = reader.tryReadFromHolder(ctx, probes, known.GetLast())
	}
	if !isComplete {
		commits, err = reader.readCommits(ctx, probes, log.GetLast())
	}
	// After a restore of all servers, the log may end before known, or have other records at its LSNs.
	if !isComplete && len(commits) == 0 && log.GetLast() == known.GetLast() && known.GetLast().LSN > 0 && (err == nil || errors.Is(err, commitlog.ErrBrokenChain)) {
		if isFound, findErr := reader.findLastRecord(ctx, &log); findErr != nil {
			return known, findErr
		} else if !isFound {
			log = Recovery{Checkpoint: home.Checkpoint}
			commits, err = reader.readCommits(ctx, probes, log.GetLast())
		}
	}
	if log.Records = append(log.Records, commits...); errors.Is(err, ErrAbandonedTakeover) {
		// No takeover can decide the last record of a damaged log.
		return log, cmp.Or(commitlog.CheckRequiredLSN(log.GetLast().LSN+1, home.RequiredLSN), err)
	} else if err != nil {
		return log, err
	}
	log.OmittedEpoch = 0
	if last := &reader.lastEntry.Record; last.LSN > log.GetLast().LSN && len(last.Payload) == 0 {
		log.OmittedEpoch = last.OriginEpoch
	}
	// An omitted record is empty, so it may be the required one.
	if err := commitlog.CheckRequiredLSN(log.GetLast().LSN+min(log.OmittedEpoch, 1), home.RequiredLSN); err != nil {
		return Recovery{}, err
	}
	log.advanceCheckpoint(home.Checkpoint)
	if loaded := log.Checkpoint.FindBulkLoad(readerLease.Layout, log.Records...); loaded != nil {
		loaded.Origin = log.GetOrigin()
		log.advanceCheckpoint(*loaded)
	}
	return log, nil
}

// findLastRecord reports whether a member's log ends with the last position of log, or with its successor.
func (r *Reader) findLastRecord(ctx context.Context, log *Recovery) (isFound bool, err error) {
	last := log.GetLast()
	hasLast := func(state *wire.LockState) bool { return state.Last == last }
	if r.lastEntry.Record.PreviousChecksum == last.Checksum || slices.ContainsFunc(r.listAllStates(), hasLast) {
		return true, nil
	}
	previous, hasPrevious := log.FindPosition(last.LSN - 1)
	if !hasPrevious {
		return false, nil
	}
	responses, err := r.fetchResponses(ctx, previous.Next)
	return slices.ContainsFunc(lease.ListStates(responses), hasLast), err
}

// readCommits returns the committed records after known. With an error, it may return the first of them.
func (r *Reader) readCommits(ctx context.Context, homeProbes *fanout.Collector, known wire.Position) ([]wire.Record, error) {
	tail, err := r.ReadTail(ctx, known)
	lastIndex := len(tail) - 1
	if err != nil || lastIndex < 0 {
		return nil, err
	} else if lastIndex > 0 {
		known = tail[lastIndex-1].Position
	}
	if isCommitted, err := r.decideLastRecord(ctx, homeProbes, known, &tail[lastIndex]); !isCommitted {
		return tail[:lastIndex], err
	}
	return tail, nil
}

// probeHome returns a reader that starts from a majority of the home group. probes still receives the other members' answers.
// It probes expectedGroup at the same time.
func (p *Progress) probeHome(ctx context.Context, readerLease *lease.Lease, expectedGroup placement.LogGroup) (reader *Reader, probes *fanout.Collector, err error) {
	client := readerLease.Client
	view, term := client.GetView(), lease.StartTerm(client)
	probes = client.ProbeMembers(view, cluster.GetHomeAddress(readerLease.Name))
	reader = p.newReader(readerLease, lease.Grant{Term: term})
	if reader.isBesideOwner = true; expectedGroup != placement.HomeGroup {
		address := cluster.LogAddress{Name: readerLease.Name, Group: expectedGroup}
		reader.earlyProbes = map[placement.LogGroup]*fanout.Collector{expectedGroup: client.SendToMembers(view, address, transport.ClassControl, reader.buildSeal)}
	}
	err = probes.AwaitSuccesses(ctx, view.Groups[readerLease.HomeGroup].CountMajority())
	reader.groups[0].responses = probes.Successes
	if err == nil {
		p.RemainingUnknownLease = lease.GetRemainingUnknownLease(reader.listHomeStates())
		err = readerLease.CheckNotSuspended(lease.MergeStates(reader.listHomeStates()).Last)
	}
	return reader, probes, err
}

// FetchCheckpoint returns the highest checkpoint on a majority of the home group.
func FetchCheckpoint(ctx context.Context, readerLease *lease.Lease, progress *Progress) (wire.Checkpoint, error) {
	reader, _, err := progress.probeHome(ctx, readerLease, placement.HomeGroup)
	return lease.MergeStates(reader.listHomeStates()).Checkpoint, err
}

// FindLSNBound returns an upper bound of the LSNs that were committed before the call. It reads no record, so no checkpoint makes it fail.
func FindLSNBound(ctx context.Context, readerLease *lease.Lease, progress *Progress) (uint64, error) {
	reader, _, err := progress.probeHome(ctx, readerLease, placement.HomeGroup)
	// The members' last records can differ at one LSN, so it follows the move of each.
	for index := 0; err == nil && index < len(reader.listAllStates()); index++ {
		_, err = reader.fetchResponses(ctx, reader.listAllStates()[index].Last.Next)
	}
	if err != nil {
		return 0, err
	}
	merged := lease.MergeStates(reader.listAllStates())
	return max(merged.Last.LSN, merged.RequiredLSN), nil
}

// GetLast returns the position of the last record, or else of Checkpoint.
func (r *Recovery) GetLast() wire.Position {
	position, _ := r.FindPosition(r.Checkpoint.LSN + uint64(len(r.Records)))
	return position
}

// FindPosition returns the position at lsn.
func (r *Recovery) FindPosition(lsn uint64) (position wire.Position, isFound bool) {
	if lsn <= r.Checkpoint.LSN || lsn > r.Checkpoint.LSN+uint64(len(r.Records)) {
		return r.Checkpoint.Position, lsn == r.Checkpoint.LSN
	}
	return r.Records[lsn-r.Checkpoint.LSN-1].Position, true
}

// advanceCheckpoint requires that checkpoint is not above the last record.
func (r *Recovery) advanceCheckpoint(checkpoint wire.Checkpoint) {
	if checkpoint.LSN > r.Checkpoint.LSN {
		r.Checkpoint, r.Records = checkpoint, slices.Clone(r.Records[checkpoint.LSN-r.Checkpoint.LSN:])
	}
}
