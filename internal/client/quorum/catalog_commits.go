package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// minDecisionAttemptCount is the number of attempts that each name gets. Beside an owner, one read can find a gap in an intact log.
const minDecisionAttemptCount = 2

// DecidedState is a lock state whose Last is the position of a commit, which no takeover can discard.
type DecidedState struct {
	wire.LockState
	// UndecidedErr, unless it is nil, is the reason why the outcome of a later record is unknown.
	UndecidedErr error
	// MayExist says that the database exists at Last, or after that record.
	MayExist bool
}

// DecideLastCommits returns the decided form of each of states. It takes no lease, and fails only if a home group has no majority.
// It waits for the lease of an opener that has died during its takeover, once for all names.
func (c *Client) DecideLastCommits(ctx context.Context, states []wire.LockState) ([]DecidedState, error) {
	decided := make([]DecidedState, len(states))
	retryEnd := time.Now().Add(c.cluster.GetView().LeaseDuration + timing.OperationTimeout)
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(listConcurrency)
	for index, state := range states {
		if decided[index] = (DecidedState{LockState: state, MayExist: state.Last.Exists}); state.Last.LSN > state.Checkpoint.LSN {
			readers.Go(func() error { return c.decideLastCommit(readerCtx, &decided[index], retryEnd) })
		}
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return decided, ctx.Err()
}

// decideLastCommit reads the log only if no majority confirms the last record of state.
func (c *Client) decideLastCommit(ctx context.Context, state *DecidedState, retryEnd time.Time) error {
	r, progress := c.newReader(state.Name), c.logLoader.NewProgress(state.Name)
	listed, committed, attemptCount := state.Last, state.Checkpoint.Position, 0
	attempt := func(ctx context.Context, view *cluster.View) error {
		confirmed, isCommitted, err := logreader.ConfirmPosition(ctx, r.lease, progress, listed, state.LastEpoch)
		if err != nil {
			return err
		}
		if attemptCount++; isCommitted {
			committed = confirmed
			return nil
		}
		log, err := logreader.FollowLog(ctx, r.lease, Recovery{}, progress)
		if err == nil || log.GetLast().LSN > committed.LSN {
			committed = log.GetLast()
		}
		if errors.Is(err, logreader.ErrAbandonedTakeover) {
			err = errors.Join(err, r.requestTakeover(ctx, view))
		}
		isFinal := isDamagedLog(err) || errors.Is(err, wire.StatusDiskFull) || time.Now().After(retryEnd)
		if err != nil && isFinal && attemptCount >= minDecisionAttemptCount {
			return cluster.MarkPermanent(err)
		}
		return err
	}
	err := c.cluster.RetryOperation(ctx, attempt)
	for isUnfinishedTakeover(err) && time.Now().Before(retryEnd) && clock.Sleep(ctx, timing.MaxRetryDelay) == nil {
		err = c.cluster.RetryOperation(ctx, attempt)
	}
	if state.Last, state.MayExist = committed, committed.Exists || err != nil && listed.Exists; err != nil {
		state.UndecidedErr = fmt.Errorf("find the last commit of %q: %w", state.Name, err)
	}
	if attemptCount == 0 {
		return state.UndecidedErr
	}
	return nil
}

func isUnfinishedTakeover(err error) bool {
	return errors.Is(err, logreader.ErrRunningTakeover) || errors.Is(err, logreader.ErrAbandonedTakeover)
}

func isDamagedLog(err error) bool {
	return errors.Is(err, commitlog.ErrBrokenChain) || errors.Is(err, commitlog.ErrLostCommits) || commitlog.IsBadCopy(err)
}
