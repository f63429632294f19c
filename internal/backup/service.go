package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// A round lists all databases, and starts the passes of those whose commits the log lacks.
	minRoundInterval         = 5 * time.Second
	roundIntervalPerDatabase = time.Millisecond
	// maxPassRate is the passes per second of all services together, without those that add no point. A small pass uploads four objects.
	maxPassRate = 40
	// forwardTimeout is the time after which a committed record that has not arrived counts as missing.
	forwardTimeout = 5 * wire.ForwardInterval
)

// Service keeps a backup current, and prunes it. The services of one archive and prefix divide the databases.
// That only saves work: the archive stays correct if two of them copy the same database.
type Service struct {
	copier    Copier
	retention time.Duration
	startTime time.Time
	logger    *slog.Logger
	schedule  schedule
	receiver  Receiver
	collector *collector
	// announcements is notified after each that has succeeded.
	announcements chan struct{}
	// databaseCount and isFirstMember are from the latest round.
	databaseCount atomic.Int64
	isFirstMember atomic.Bool

	passSlots                   *semaphore.Weighted
	passLimiter, regroupLimiter *rate.Limiter
	tasks                       sync.WaitGroup
}

// NewService returns a service that keeps restore points for retention.
func NewService(copier Copier, receiver Receiver, retention time.Duration, logger *slog.Logger) *Service {
	s := &Service{
		copier: copier, receiver: receiver, announcements: make(chan struct{}, 1), retention: retention, startTime: time.Now(), logger: logger,
		schedule:  schedule{logStartTime: time.UnixMicro(0), roundErr: errors.New("the service has not listed the databases yet")},
		passSlots: semaphore.NewWeighted(parallelism), passLimiter: rate.NewLimiter(maxPassRate, maxPassRate), regroupLimiter: rate.NewLimiter(maxRegroupRate, 1),
	}
	s.collector = newCollector(&copier, copier.Catalog.GetHistory, func(err error) { s.reportFailure(context.Background(), "upload of the log has failed", err) })
	s.schedule.chains = &s.collector.chains
	return s
}

// Run outlasts outages of the cluster and the bucket. It returns once ctx has ended, or if the service may not take a lease.
func (s *Service) Run(ctx context.Context) error {
	group, err := newServiceGroup(&s.copier)
	if err != nil {
		return err
	}
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.tasks.Go(func() { s.runPrunes(ctx) })
	s.tasks.Go(func() { s.runRegroupings(ctx) })
	s.tasks.Go(func() { s.runHistoryRecords(ctx) })
	s.tasks.Go(func() { s.runReceiver(ctx) })
	s.tasks.Go(func() { s.runDeletionPasses(ctx) })
	s.tasks.Go(func() { s.runAudits(ctx, false) })
	s.tasks.Go(func() { s.runAudits(ctx, true) })
	s.tasks.Go(func() { s.runAbsenceAudits(ctx) })
	for {
		// With a wrong clock the service holds no lease and is not announced, so the others take its share.
		s.schedule.startRound()
		_, err := s.copier.confirmTime(ctx)
		if err == nil {
			err = group.runAsMember(ctx, func(member string, checkLease func() error) error {
				s.logger.Info("backup service is running", "lease", member, "retention", s.retention, "address", s.receiver.listener.Addr())
				return s.runRounds(ctx, group, member, checkLease)
			})
		}
		if errors.Is(err, wire.StatusDenied) || errors.Is(err, wire.ErrInvalidName) {
			return fmt.Errorf("the service needs a lease on a name that starts with --prefix: %w", err)
		}
		if s.finishRound(ctx, err); clock.Sleep(ctx, time.Second) != nil {
			return nil
		}
	}
}

func (s *Service) runRounds(ctx context.Context, group serviceGroup, member string, checkLease func() error) error {
	s.collector.member.Store(&member)
	memberCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.startAnnouncements(memberCtx, wire.BackupService{Group: group.namePrefix, Member: member, NamePrefix: s.copier.Prefix})
	var previous listing
	for {
		startTime := time.Now()
		s.schedule.startRound()
		targets, states, err := s.copier.listTargets(ctx)
		if err := checkLease(); errors.Is(err, quorum.ErrFailed) {
			return err
		}
		if err == nil {
			if _, err = s.copier.confirmTime(ctx); errors.Is(err, ErrWrongClock) {
				return err
			}
		}
		endTime := time.Now().Add(max(minRoundInterval, time.Duration(len(states))*roundIntervalPerDatabase))
		if s.finishRound(ctx, err); err == nil {
			if err := clock.Sleep(ctx, forwardTimeout); err != nil {
				return err
			}
			members := group.listMembers(states, member)
			s.passLimiter.SetLimit(maxPassRate / rate.Limit(len(members)))
			s.regroupLimiter.SetLimit(maxRegroupRate / rate.Limit(len(members)))
			s.databaseCount.Store(int64(len(targets)))
			s.isFirstMember.Store(member == slices.Min(members))
			previous = previous.setAbsenceTimes(targets, startTime)
			s.startPasses(ctx, s.schedule.updateTargets(selectShare(targets, members, member, s.schedule.hasLiveState), startTime), endTime)
		}
		_ = clock.Sleep(ctx, time.Until(endTime))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (s *Service) finishRound(ctx context.Context, err error) {
	if s.schedule.setRoundError(err); err != nil && ctx.Err() == nil {
		s.logger.Warn("backup service cannot use the cluster or the bucket", "error", err)
	}
}

// listing is the databases of the cluster at one time. The zero value stands for an unknown one.
type listing struct {
	startTime time.Time
	// isListed is indexed by the lock name.
	isListed map[string]bool
}

// setAbsenceTimes sets them for the targets that l lacks, and returns the listing of targets.
func (l listing) setAbsenceTimes(targets []target, startTime time.Time) listing {
	next := listing{startTime, make(map[string]bool, len(targets))}
	for index := range targets {
		name := targets[index].name
		if next.isListed[name] = true; name == "" || !l.isListed[name] {
			targets[index].absenceTime = l.startTime
		}
	}
	return next
}

// startPasses works until endTime, and leaves the remaining entries to the next round. A long pass spans rounds.
// The gaps that arriving records reveal meanwhile take turns with dueEntries, so that neither kind waits for all of the other.
func (s *Service) startPasses(ctx context.Context, dueEntries []*scheduleEntry, endTime time.Time) {
	roundCtx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	var gapEntries []*scheduleEntry
	listTime := time.Now()
	for gapListTime := (time.Time{}); roundCtx.Err() == nil; {
		if len(gapEntries) == 0 && time.Since(gapListTime) >= forwardTimeout/2 {
			gapEntries, gapListTime = s.schedule.listEntriesWithGaps(), time.Now()
		}
		if len(gapEntries) == 0 && len(dueEntries) == 0 {
			_ = clock.Sleep(roundCtx, forwardTimeout/2)
		}
		if len(gapEntries) > 0 {
			s.startPass(ctx, roundCtx, gapEntries[0], gapListTime)
			gapEntries = gapEntries[1:]
		}
		if len(dueEntries) > 0 {
			s.startPass(ctx, roundCtx, dueEntries[0], listTime)
			dueEntries = dueEntries[1:]
		}
	}
}

// startPass does nothing if roundCtx ends before its turn, or if entry has had a pass since dueTime.
func (s *Service) startPass(ctx, roundCtx context.Context, entry *scheduleEntry, dueTime time.Time) {
	if !s.schedule.canStartPass(entry, dueTime) || s.passSlots.Acquire(roundCtx, 1) != nil {
		return
	}
	// A pass is charged at its end, when it is known to have uploaded.
	if clock.Sleep(roundCtx, s.passLimiter.ReserveN(time.Now(), 0).Delay()) != nil {
		s.passSlots.Release(1)
		return
	}
	copied := s.schedule.startPass(entry)
	s.tasks.Go(func() {
		defer s.passSlots.Release(1)
		result := s.copier.runPass(ctx, copied)
		if result.Err != nil || result.Upload != archive.Unchanged {
			s.passLimiter.Reserve()
		}
		if s.schedule.finishPass(entry, result); result.Err != nil && ctx.Err() == nil {
			s.logger.Warn("backup has failed", "source", catalog.ParseLockName(result.Name), "error", result.Err)
		} else if !result.LossTime.IsZero() {
			s.logger.Warn(archive.DescribeLoss(result.LossTime), "source", catalog.ParseLockName(result.Name))
		}
	})
}

// runDeletionPasses records the reported deletions of snapshots with their own times, which a round would not know.
func (s *Service) runDeletionPasses(ctx context.Context) {
	for {
		select {
		case deleted := <-s.collector.deletions:
			deleted.history, deleted.logs = s.copier.Catalog.GetHistory(), deleted.series.NewLogReader()
			s.reportFailure(ctx, "backup of the deletion of a snapshot has failed", s.copier.runPass(ctx, deleted).Err)
		case <-ctx.Done():
			return
		}
	}
}

// reportFailure does nothing if err is nil or ctx has ended.
func (s *Service) reportFailure(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		s.schedule.countFailure()
		s.logger.Warn(message, "error", err)
	}
}
