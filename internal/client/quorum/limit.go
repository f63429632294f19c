package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// CheckGrowth wraps wire.StatusSizeLimit if the database may not grow to size bytes.
func (s *Session) CheckGrowth(ctx context.Context, size uint64) error {
	client, name := s.lease.Client, s.lease.Name
	view := client.GetView()
	if wire.CheckSizeLimit(&view.Limits, name, size) == nil {
		return nil
	}
	// An operator may just have raised the limit.
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	_ = client.PingNodes(view, placement.ListNodes(view.GetLockGroup(name).Members)).AwaitSuccesses(ctx, 1) // Without an answer, the known limit holds.
	return wire.CheckSizeLimit(&client.GetView().Limits, name, size)
}

// settleRefusedCommit follows an Append that a member has refused with wire.StatusSizeLimit, and whose
// outcome appendErr reports as unknown. It succeeds if a member with another map has stored the record.
func (s *Session) settleRefusedCommit(appendErr error) (position wire.Position, err error) {
	shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](appendErr)
	err = s.writer.SettleCommit(s.lease.Client.GetContext(), func(record wire.Record) error {
		position = record.Position
		return nil
	})
	if position.LSN > 0 {
		return position, nil
	}
	if err != nil || !isShortfall {
		return position, errors.Join(appendErr, err)
	}
	refusal := shortfall.Failures[slices.IndexFunc(shortfall.Failures, func(failure fanout.Response) bool { return errors.Is(failure.Err, wire.StatusSizeLimit) })]
	return position, fmt.Errorf("%s: %w", refusal.Node.GetName(), refusal.Err)
}

var errWriteCanceled = fmt.Errorf("%w: the database was closed during a wait for its write rate", ErrFailed)

// writeLimiter is the token bucket of placement.Limit.MaxWriteRate. It holds one second of that
// rate. It starts empty, so that a database gains nothing by being opened again.
type writeLimiter struct {
	// lock guards bucket, and is held during a wait.
	lock   *semaphore.Weighted
	bucket *rate.Limiter
	// isCanceled is set by Session.CancelDelayedWrites.
	isCanceled atomic.Bool
	// waiverCount counts the running calls of Session.WaiveWriteRate.
	waiverCount atomic.Int32
}

// takeTokens requires a size of at most maxWriteRate.
func (l *writeLimiter) takeTokens(ctx context.Context, maxWriteRate, size int) error {
	if err := l.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.lock.Release(1)
	if l.isCanceled.Load() {
		return errWriteCanceled
	}
	if l.bucket == nil || l.bucket.Burst() != maxWriteRate {
		l.bucket = rate.NewLimiter(rate.Limit(maxWriteRate), maxWriteRate)
		l.bucket.AllowN(time.Now(), maxWriteRate)
	}
	return l.bucket.WaitN(ctx, size)
}

// DelayWrite returns when the database's write rate allows size more bytes. Each second it checks
// the lease and reads the limit again. The caller must hold nothing that other databases wait for.
func (s *Session) DelayWrite(ctx context.Context, size int) (err error) {
	for size > 0 && err == nil {
		maxWriteRate := int(min(s.lease.Client.FindLimit(ctx, s.lease.Name).MaxWriteRate, math.MaxInt))
		if maxWriteRate == 0 || s.writeLimiter.waiverCount.Load() > 0 {
			break
		}
		if err = s.writeLimiter.takeTokens(ctx, maxWriteRate, min(size, maxWriteRate)); err == nil {
			err = s.lease.CheckLease()
		}
		size -= maxWriteRate
	}
	return err
}

// CancelDelayedWrites ends each call of DelayWrite within a second. Later calls fail if the database has a write rate.
func (s *Session) CancelDelayedWrites() { s.writeLimiter.isCanceled.Store(true) }

// WaiveWriteRate makes each call of DelayWrite succeed within a second, until ended is closed. It returns then.
func (s *Session) WaiveWriteRate(ended <-chan struct{}) {
	s.writeLimiter.waiverCount.Add(1)
	defer s.writeLimiter.waiverCount.Add(-1)
	<-ended
}
