package logreader

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// FollowLog makes one attempt to find every commit that was acknowledged before the call, and no record that a takeover can discard.
// It seals nothing, and readerLease is never acquired. known is an earlier result, or empty, and the new one shares its memory.
func FollowLog(ctx context.Context, readerLease *lease.Lease, known Recovery, progress *Progress) (Recovery, error) {
	client := readerLease.Client
	view, term := client.GetView(), lease.StartTerm(client)
	probes := client.ProbeMembers(view, cluster.GetHomeAddress(readerLease.Name))
	if err := probes.AwaitSuccesses(ctx, view.Groups[readerLease.HomeGroup].CountMajority()); err != nil {
		return known, err
	}
	// The purge of a deleted database lowers its checkpoint.
	home := lease.MergeStates(lease.ListStates(probes.Successes))
	if home.Checkpoint.LSN > known.GetLast().LSN || !home.Last.Exists {
		known = Recovery{Checkpoint: home.Checkpoint}
	}
	reader := progress.newReader(readerLease, lease.Grant{Term: term, Responses: probes.Successes})
	reader.isBesideOwner = true
	tail, err := reader.ReadTail(ctx, known.GetLast())
	if err != nil {
		return known, err
	}
	log := known
	if count := len(tail); count > 0 {
		log.Records = append(log.Records, tail[:count-1]...)
		isCommitted, err := reader.decideLastRecord(ctx, probes, log.GetLast(), &tail[count-1])
		if err != nil {
			return log, err
		}
		if isCommitted {
			log.Records = append(log.Records, tail[count-1])
		}
	}
	log.advanceCheckpoint(home.Checkpoint)
	if loaded := log.Checkpoint.FindBulkLoad(view.Layout, log.Records...); loaded != nil {
		loaded.Origin = log.GetOrigin()
		log.advanceCheckpoint(*loaded)
	}
	return log, nil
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
