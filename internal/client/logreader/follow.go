package logreader

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// FollowLog makes one attempt to find every commit that was acknowledged before the call, and no record that a takeover can discard.
// It seals nothing, and readerLease is never acquired. known is an earlier result, or empty, and the new one shares its memory.
func FollowLog(ctx context.Context, readerLease *lease.Lease, known Recovery, progress *Progress) (Recovery, error) {
	reader, probes, err := progress.probeHome(ctx, readerLease)
	if err != nil {
		return known, err
	}
	// The purge of a deleted database lowers its checkpoint.
	home := lease.MergeStates(reader.listHomeStates())
	if home.Checkpoint.LSN > known.GetLast().LSN || !home.Last.Exists {
		known = Recovery{Checkpoint: home.Checkpoint}
	}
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
	if loaded := log.Checkpoint.FindBulkLoad(readerLease.Layout, log.Records...); loaded != nil {
		loaded.Origin = log.GetOrigin()
		log.advanceCheckpoint(*loaded)
	}
	return log, nil
}

// probeHome returns a reader that starts from a majority of the home group. probes still receives the other members' answers.
func (p *Progress) probeHome(ctx context.Context, readerLease *lease.Lease) (reader *Reader, probes *fanout.Collector, err error) {
	client := readerLease.Client
	view, term := client.GetView(), lease.StartTerm(client)
	probes = client.ProbeMembers(view, cluster.GetHomeAddress(readerLease.Name))
	err = probes.AwaitSuccesses(ctx, view.Groups[readerLease.HomeGroup].CountMajority())
	reader = p.newReader(readerLease, lease.Grant{Term: term, Responses: probes.Successes})
	reader.isBesideOwner = true
	return reader, probes, err
}

// FetchCheckpoint returns the highest checkpoint on a majority of the home group.
func FetchCheckpoint(ctx context.Context, readerLease *lease.Lease, progress *Progress) (wire.Checkpoint, error) {
	reader, _, err := progress.probeHome(ctx, readerLease)
	return lease.MergeStates(reader.listHomeStates()).Checkpoint, err
}

// FindLSNBound returns an upper bound of the LSNs that were committed before the call. It reads no record, so no checkpoint makes it fail.
func FindLSNBound(ctx context.Context, readerLease *lease.Lease, progress *Progress) (uint64, error) {
	reader, _, err := progress.probeHome(ctx, readerLease)
	// The members' last records can differ at one LSN, so it follows the move of each.
	for index := 0; err == nil && index < len(reader.listAllStates()); index++ {
		_, err = reader.fetchResponses(ctx, reader.listAllStates()[index].Last.Next)
	}
	if err != nil {
		return 0, err
	}
	return lease.MergeStates(reader.listAllStates()).Last.LSN, nil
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
