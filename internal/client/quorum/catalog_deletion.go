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
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// hasUndecidedExistence reports whether the last record of state may delete or create the database, and only a minority may have it.
// A creation counts only without an owner, because a new database has no checkpoint for up to a minute.
func hasUndecidedExistence(state *wire.LockState) bool {
	return state.Last.LSN > state.Checkpoint.LSN && (!state.Last.Exists || !state.Checkpoint.Exists && state.RemainingLease == 0)
}

// DecideExistence replaces each last position of states whose Exists a takeover could reverse by the one that a reader finds.
// It takes no lease, and keeps the state of a damaged log.
func (c *Client) DecideExistence(ctx context.Context, states []wire.LockState) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(listConcurrency)
	for index := range states {
		if state := &states[index]; hasUndecidedExistence(state) {
			readers.Go(func() error { return c.awaitLastPosition(ctx, state) })
		}
	}
	return readers.Wait()
}

// awaitLastPosition is decideLastPosition that outlasts the lease of an opener that has died during its takeover.
func (c *Client) awaitLastPosition(ctx context.Context, state *wire.LockState) error {
	leaseEnd := time.Now().Add(c.cluster.GetView().LeaseDuration)
	for {
		isLastAttempt := time.Now().After(leaseEnd)
		err := c.decideLastPosition(ctx, state)
		if !isUnfinishedTakeover(err) || isLastAttempt {
			return err
		}
		if err := clock.Sleep(ctx, timing.MaxRetryDelay); err != nil {
			return err
		}
	}
}

func (c *Client) decideLastPosition(ctx context.Context, state *wire.LockState) error {
	r, progress := c.newReader(state.Name), c.logLoader.NewProgress(state.Name)
	err := c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		log, err := logreader.FollowLog(ctx, r.lease, Recovery{}, progress)
		switch {
		case err == nil:
			if last := log.GetLast(); last.Exists != state.Last.Exists {
				state.Last = last
			}
		case state.Last.Exists && log.GetLast().Exists && log.GetLast().LSN+1 >= state.Last.LSN:
			// The log has only commits, so the database exists with or without its last record.
		case errors.Is(err, logreader.ErrAbandonedTakeover):
			return errors.Join(err, r.requestTakeover(ctx, view))
		case !isDamagedLog(err):
			return err
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("find the last commit of %q: %w", state.Name, err)
	}
	return nil
}
