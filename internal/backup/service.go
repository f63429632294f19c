package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// A round lists all databases, and starts the passes of those that have changed.
	minRoundInterval         = 5 * time.Second
	roundIntervalPerDatabase = time.Millisecond
	// maxPassRate is the passes per second of all services together. A small pass uploads four objects.
	maxPassRate      = 40
	maxPruneInterval = time.Hour
)

// Service keeps a backup current, and prunes it. The services of one archive and prefix divide the databases.
// That only saves work: the archive stays correct if two of them copy the same database.
type Service struct {
	copier    Copier
	retention time.Duration
	logger    *slog.Logger
	schedule  schedule

	passSlots   *semaphore.Weighted
	passLimiter *rate.Limiter
	tasks       sync.WaitGroup
}

// NewService returns a service that keeps restore points for retention.
func NewService(copier Copier, retention time.Duration, logger *slog.Logger) *Service {
	return &Service{
		copier: copier, retention: retention, logger: logger,
		schedule:  schedule{listTime: time.Now(), roundErr: errors.New("the service has not listed the databases yet")},
		passSlots: semaphore.NewWeighted(parallelism), passLimiter: rate.NewLimiter(maxPassRate, maxPassRate),
	}
}

// Run outlasts outages of the cluster and the bucket. It returns once ctx has ended, or if the service may not take a lease.
func (s *Service) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.tasks.Go(func() { s.runPrunes(ctx) })
	group := newServiceGroup(&s.copier)
	for {
		err := group.runAsMember(ctx, func(member string, checkLease func() error) error {
			s.logger.Info("backup service is running", "lease", member, "retention", s.retention)
			return s.runRounds(ctx, group, member, checkLease)
		})
		if errors.Is(err, wire.StatusDenied) || errors.Is(err, wire.ErrInvalidName) {
			return fmt.Errorf("the service needs a lease on a name that starts with --prefix: %w", err)
		}
		if s.finishRound(ctx, err); clock.Sleep(ctx, time.Second) != nil {
			return nil
		}
	}
}

func (s *Service) runRounds(ctx context.Context, group serviceGroup, member string, checkLease func() error) error {
	for {
		startTime := time.Now()
		targets, states, err := s.copier.listTargets(ctx)
		if err == nil {
			// Objects below a removed descriptor, as on an unmounted file system, could never be restored.
			err = s.copier.Archive.CheckDescriptor(ctx)
		}
		if err := checkLease(); errors.Is(err, quorum.ErrFailed) {
			return err
		}
		endTime := time.Now().Add(max(minRoundInterval, time.Duration(len(states))*roundIntervalPerDatabase))
		if s.finishRound(ctx, err); err == nil {
			members := group.listMembers(states, member)
			s.passLimiter.SetLimit(maxPassRate / rate.Limit(len(members)))
			s.startPasses(ctx, s.schedule.updateTargets(selectShare(targets, members, member), startTime), endTime)
		}
		if err := clock.Sleep(ctx, time.Until(endTime)); err != nil {
			return err
		}
	}
}

func (s *Service) finishRound(ctx context.Context, err error) {
	if s.schedule.setRoundError(err); err != nil && ctx.Err() == nil {
		s.logger.Warn("backup service cannot use the cluster or the bucket", "error", err)
	}
}

// startPasses leaves the entries that it has not reached by endTime to the next round. A long pass spans rounds.
func (s *Service) startPasses(ctx context.Context, dueEntries []*scheduleEntry, endTime time.Time) {
	roundCtx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	for _, entry := range dueEntries {
		if s.passLimiter.Wait(roundCtx) != nil || s.passSlots.Acquire(roundCtx, 1) != nil {
			return
		}
		copied := s.schedule.startPass(entry)
		s.tasks.Go(func() {
			defer s.passSlots.Release(1)
			result := s.copier.runPass(ctx, copied)
			if s.schedule.finishPass(entry, result); result.Err != nil && ctx.Err() == nil {
				s.logger.Warn("backup has failed", "source", catalog.ParseLockName(result.Name), "error", result.Err)
			}
		})
	}
}

func (s *Service) runPrunes(ctx context.Context) {
	for delay := minRoundInterval; clock.Sleep(ctx, delay) == nil; delay = min(max(s.retention/8, minRoundInterval), maxPruneInterval) {
		MapInParallel(s.schedule.listTargets(), func(pruned target) error {
			_, err := pruned.series.Prune(ctx, time.Now().Add(-s.retention), s.copier.Prefix)
			if err != nil && ctx.Err() == nil {
				s.schedule.countFailure()
				s.logger.Warn("prune has failed", "error", err)
			}
			return err
		})
	}
}
