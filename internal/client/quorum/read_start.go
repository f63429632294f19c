package quorum

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// strictPinAttemptCount is the number of attempts that require two replicas of each shard. One is
	// enough to read, but a clone needs two, and a checkpoint may be about to reach the second.
	strictPinAttemptCount = 4
	// logOnlyAttemptCount is the number of attempts that do not try to start at a later checkpoint.
	logOnlyAttemptCount = 1
)

// readStart is the state that the attempts of one BeginRead share.
type readStart struct {
	*Reader
	known                         Recovery
	progress                      *logreader.Progress
	attemptCount, pinAttemptCount int
	// lsnBound is the first result of logreader.FindLSNBound, or 0.
	lsnBound uint64
	// hasComparedCheckpoint limits discardLostCheckpoint to one repeated read of the log.
	hasComparedCheckpoint bool
}

func (s *readStart) runAttempt(ctx context.Context, view *cluster.View) error {
	err := s.startAtLastRecord(ctx, view)
	if s.attemptCount++; errors.Is(err, ErrNotFound) || errors.Is(err, commitlog.ErrLostCommits) || errors.Is(err, ErrSuspended) {
		return cluster.MarkPermanent(err)
	} else if err != nil && s.attemptCount > logOnlyAttemptCount && s.tryStartAtCheckpoint(ctx) {
		return nil
	}
	return err
}

func (s *readStart) startAtLastRecord(ctx context.Context, view *cluster.View) (err error) {
	s.known, err = logreader.FollowLog(ctx, s.lease, s.known, s.progress)
	switch {
	case errors.Is(err, logreader.ErrAbandonedTakeover):
		return errors.Join(err, s.requestTakeover(ctx, view))
	case err != nil:
		return err
	case !s.known.GetLast().Exists:
		return ErrNotFound
	}
	replicaCount := 2
	if s.pinAttemptCount++; s.pinAttemptCount > strictPinAttemptCount {
		replicaCount = 1
	}
	if err = s.pinLog(ctx, s.known, replicaCount); errors.Is(err, errOtherVersion) {
		s.progress.ReportsEveryTakeover = true // The shards may be at a record that FollowLog has omitted.
	}
	if err != nil && replicaCount == 1 && !s.hasComparedCheckpoint {
		s.discardLostCheckpoint(ctx)
	}
	return err
}

// tryStartAtCheckpoint serves a reader whose attempts take longer than the owner's checkpoints. Any checkpoint at or above
// lsnBound is a valid state. The attempt succeeds if its requests arrive between two checkpoints, whatever their latency.
func (s *readStart) tryStartAtCheckpoint(ctx context.Context) bool {
	var err error
	if s.lsnBound == 0 {
		if s.lsnBound, err = logreader.FindLSNBound(ctx, s.lease, s.progress); err != nil {
			return false
		}
	}
	fetchCheckpoint := func() (checkpoint wire.Checkpoint, isValid bool) {
		checkpoint, err := logreader.FetchCheckpoint(ctx, s.lease, s.progress)
		return checkpoint, err == nil && checkpoint.Exists && checkpoint.LSN >= max(s.lsnBound, 1)
	}
	checkpoint, isValid := fetchCheckpoint()
	return isValid && s.tryPinCheckpoint(ctx, checkpoint.Origin, fetchCheckpoint)
}
