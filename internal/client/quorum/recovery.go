package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Recovery is the state of a database that a new owner finds.
type Recovery struct {
	Checkpoint wire.Checkpoint
	// Records holds every record above Checkpoint. The last one is the new owner's barrier.
	Records []wire.Record
	// NeedsCheckpoint obliges the owner to store a checkpoint even if it commits nothing: one lost disk may undo
	// Checkpoint, or a group other than the home group waits to free the barrier.
	NeedsCheckpoint bool
}

// listPositions returns the position of Checkpoint and of each record.
func (r *Recovery) listPositions() []wire.Position {
	positions := []wire.Position{r.Checkpoint.Position}
	for _, record := range r.Records {
		positions = append(positions, record.Position)
	}
	return positions
}

// recoverDatabase settles the end of the log and fences the shards. reader is the result of the session's
// Acquire, and prefetchedLog is the log that was read before it, or nil.
func (s *Session) recoverDatabase(ctx context.Context, reader *logReader, prefetchedLog *Recovery, options OpenOptions) (*Recovery, error) {
	// Until the end of the log is known, a refused epoch ends the attempt.
	s.isReacquiring.Store(true)
	s.startRenewals()
	recovery, err := s.sealLog(ctx, reader, prefetchedLog)
	if options.DeletesBrokenLog && errors.Is(err, commitlog.ErrBrokenChain) {
		recovery = s.replaceBrokenLog(reader)
	} else if err != nil {
		return nil, err
	}
	fences, fenceCtx := errgroup.WithContext(ctx)
	for shard := range s.countUsedShards(recovery) {
		fences.Go(func() (err error) {
			defer panics.Capture(&err)
			return s.fenceShard(fenceCtx, placement.ShardIndex(shard))
		})
	}
	err = s.appendBarrier(recovery, options.Creates && !options.DefersCreation)
	if fenceErr := fences.Wait(); err == nil {
		err = fenceErr
	}
	if err != nil {
		return nil, err
	}
	if barrier := s.getCommitted(); !barrier.Exists && !options.Creates {
		if len(recovery.Records) == 1 {
			// Without this trim, every failed open would lengthen the log. It is safe to skip.
			_ = s.SetCheckpoint(ctx, wire.Checkpoint{Position: barrier, ShardVersions: recovery.Checkpoint.ShardVersions})
		}
		return nil, ErrNotFound
	}
	s.isReacquiring.Store(false)
	return recovery, nil
}

func mergeStates(states []*wire.LockState) (merged wire.LockState) {
	for _, state := range states {
		merged = commitlog.MergeStates(merged, *state)
	}
	return merged
}

// maxSealAttemptCount allows for one attempt in each group of a long chain whose members' clocks are all unknown.
const maxSealAttemptCount = 64

// sealLog seals and reads each group of the log. If a group refuses the clock readings or has been trimmed
// further, it starts again at the home group, because the group may have forgotten the records after the old checkpoint.
func (s *Session) sealLog(ctx context.Context, reader *logReader, prefetchedLog *Recovery) (*Recovery, error) {
	var knownTrimLSN uint64
	for attemptCount, start := 1, time.Now(); ; attemptCount++ {
		recovery, err := reader.reuseLog(ctx, prefetchedLog)
		if recovery == nil && err == nil {
			recovery, err = reader.readLog(ctx, reader.sealEpoch)
		}
		trimmed, isTrimmed := errors.AsType[*commitlog.TrimmedError](err)
		switch {
		case err == nil:
			recovery.NeedsCheckpoint = recovery.Checkpoint.Next != placement.HomeGroup || !reader.isOnHomeMajority(recovery.Checkpoint)
			return recovery, nil
		case isTrimmed && trimmed.CheckpointLSN < knownTrimLSN:
			return nil, fmt.Errorf("%w: %w", commitlog.ErrBrokenChain, err)
		case !isTrimmed && !errors.Is(err, wire.StatusStaleReading), attemptCount == maxSealAttemptCount, time.Since(start) > operationTimeout:
			return nil, err
		case isTrimmed:
			knownTrimLSN = trimmed.TrimLSN
		}
		if reader, err = s.rereadHome(ctx, reader); err != nil {
			return nil, err
		}
	}
}

// rereadHome repeats the Acquire of reader, which confirms newer clock readings and returns the latest checkpoint.
func (s *Session) rereadHome(ctx context.Context, reader *logReader) (*logReader, error) {
	ctx, cancel := context.WithTimeout(ctx, logRequestTimeout)
	defer cancel()
	reader, err := s.acquireEpoch(ctx, s.client.view.Load(), reader.sealEpoch)
	if err == nil {
		s.extendLease(reader.term)
	}
	return reader, err
}

// appendBarrier gives the last record its quorum under the new epoch, in that record's group. It
// then commits an empty record, which outranks any record that recovery did not see, and moves the log home.
func (s *Session) appendBarrier(recovery *Recovery, creates bool) error {
	if err := s.rewriteLastRecord(recovery); err != nil {
		return fmt.Errorf("rewrite the last record: %w", err)
	}
	last := s.getCommitted()
	barrier := s.buildRecord(Commit{Size: last.Size, Exists: last.Exists || creates}, placement.HomeGroup)
	if err := s.writer.replicateRecord(barrier, operationTimeout); err != nil {
		return fmt.Errorf("write the barrier: %w", err)
	}
	recovery.Records = append(recovery.Records, barrier)
	return nil
}

// rewriteLastRecord is necessary even with three copies under an old epoch: merges
// can add copies after a higher epoch has put another record at that LSN.
func (s *Session) rewriteLastRecord(recovery *Recovery) error {
	recordCount := len(recovery.Records)
	for _, position := range recovery.listPositions()[:max(recordCount, 1)] {
		s.setCommitted(position, false)
	}
	if recordCount == 0 {
		return nil
	}
	return s.writer.replicateRecord(recovery.Records[recordCount-1], operationTimeout)
}

// countUsedShards returns how many shards an earlier owner can have written.
// Batches hold only blocks below a committed size, or that of a load's intent.
func (s *Session) countUsedShards(recovery *Recovery) int {
	size := recovery.Checkpoint.Size
	for _, record := range recovery.Records {
		size = max(size, record.Size, wire.DecodeLoadIntent(record.Payload))
	}
	count := s.layout.CountShards(size)
	for shard, version := range recovery.Checkpoint.ShardVersions {
		if version > 0 {
			count = max(count, shard+1)
		}
	}
	return count
}

// fenceShard returns once a majority of the shard's replicas reject earlier epochs.
func (s *Session) fenceShard(ctx context.Context, shard placement.ShardIndex) error {
	err := s.retryWithLease(ctx, func(ctx context.Context, view *clusterView) error {
		group := view.getShardGroup(s.name, shard)
		route := wire.Route{Name: s.name, Generation: group.Generation}
		request := &wire.FenceShard{Claim: wire.Claim{Route: route, Epoch: s.epoch.Load(), Token: s.owner.Token}, Shard: shard}
		return s.client.sendToNodes(view, group.ListShardHolders(), request).AwaitSuccesses(ctx, shardMajority)
	})
	if err != nil {
		return fmt.Errorf("fence shard %d: %w", shard, err)
	}
	return nil
}
