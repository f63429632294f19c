package quorum

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// recoverDatabase settles the end of the log and fences the shards. grant is the result of the session's
// Acquire, and progress holds what was read of the log before it.
func (s *Session) recoverDatabase(ctx context.Context, grant lease.Grant, progress *logreader.Progress, options OpenOptions) (*Recovery, error) {
	if options.DeletesBrokenLog && lease.MergeStates(lease.ListStates(grant.Responses)).Checkpoint.LSN > options.BrokenLogEnd {
		return nil, fmt.Errorf("%w: another process has deleted it during this delete", ErrNotFound)
	}
	s.lease.StartRenewals()
	recovery, err := logreader.SealLog(ctx, s.lease, grant, progress)
	if err == nil {
		err = checkLegacyLoss(s.lease.GetAcquisitionMap(), s.lease.Name, recovery)
	}
	if err == nil {
		err = s.lease.CheckNotSuspended(recovery.GetLast())
	}
	if err == nil {
		err = s.writer.SkipPurgedLSNs(ctx, recovery)
	}
	if options.DeletesBrokenLog && errors.Is(err, commitlog.ErrBrokenChain) {
		recovery = s.writer.ReplaceBrokenLog(grant)
	} else if err != nil {
		return nil, err
	}
	s.shards.SetOrigin(recovery.GetOrigin())
	s.cloneTime.Store(recovery.Checkpoint.CloneTime)
	fences, fenceCtx := errgroup.WithContext(ctx)
	for shard := range s.countUsedShards(recovery) {
		fences.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.shards.FenceShard(fenceCtx, placement.ShardIndex(shard))
		})
	}
	err = s.writer.AppendBarrier(recovery, options.Creates && !options.DefersCreation)
	if fenceErr := fences.Wait(); err == nil {
		err = fenceErr
	}
	if err != nil {
		return nil, err
	}
	if barrier, _ := s.writer.GetPositions(); !barrier.Exists && !options.Creates {
		if len(recovery.Records) == 1 {
			// Without this trim, every failed open would lengthen the log. It is safe to skip.
			_ = s.SetCheckpoint(ctx, wire.Checkpoint{Position: barrier, ShardVersions: recovery.Checkpoint.ShardVersions})
		}
		return nil, ErrNotFound
	}
	if err := s.recordCommand(recovery, options); err != nil {
		return nil, err
	}
	for _, state := range lease.ListStates(grant.Responses) {
		recovery.AbsentLSN = max(recovery.AbsentLSN, state.AbsentLSN)
	}
	s.lease.FinishAcquisition()
	return recovery, nil
}

// countUsedShards returns how many shards an earlier owner can have written.
// Batches hold only blocks below a committed size, or that of a bulk load's intent.
func (s *Session) countUsedShards(recovery *Recovery) int {
	size := recovery.Checkpoint.Size
	for _, record := range recovery.Records {
		size = max(size, record.Size, wire.DecodeBulkLoadIntent(record.Payload))
	}
	count := s.lease.Layout.CountShards(size)
	for shard, version := range recovery.Checkpoint.ShardVersions {
		if version > 0 {
			count = max(count, shard+1)
		}
	}
	return count
}
