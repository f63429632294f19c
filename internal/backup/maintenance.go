package backup

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	maxPruneInterval      = time.Hour
	historyRecordInterval = 2 * time.Second
	// A regrouping writes a segment and its marker for each database that has changed. These intervals allow 40 a second for all services.
	minRegroupInterval         = 5 * time.Minute
	regroupIntervalPerDatabase = 25 * time.Millisecond
	// maxRegroupRate is the databases per second of all services together, while they regroup.
	maxRegroupRate = 50
	// orphanAge, after the regrouping interval, is the age at which the first service regroups the bundles of any other. The others wait three times as long.
	orphanAge = time.Hour
)

// RegroupBundles is archive.Archive.Regroup with a spool in the temporary directory.
func RegroupBundles(ctx context.Context, backups *archive.Archive, options archive.Regrouping) (err error) {
	if options.SpoolSize, err = measureTemporarySpace(); err != nil {
		return err
	}
	if options.Spool, err = createTemporaryFile(); err != nil {
		return err
	}
	defer func() { _ = options.Spool.Close() }()
	return backups.Regroup(ctx, options)
}

// fetchCutoff returns the start of the retention. It ignores a forward step of the clock since the start of the service, which would expire the backup.
func (s *Service) fetchCutoff(ctx context.Context) (time.Time, error) {
	cutoff, err := FindCutoff(ctx, s.copier.Archive, s.copier.Catalog.FetchNodeTimes, s.retention)
	return time.UnixMicro(min(cutoff.UnixMicro(), removeClockSteps(time.Now(), s.startTime).Add(-s.retention).UnixMicro())), err
}

func (s *Service) regroupBundles(ctx context.Context, writer string, cutoff time.Time) {
	expiryTime, err := s.fetchCutoff(ctx)
	if err == nil || errors.Is(err, ErrUnconfirmedClock) {
		err = RegroupBundles(ctx, s.copier.Archive, archive.Regrouping{
			Writer: writer, Cutoff: cutoff, ExpiryTime: expiryTime, AwaitTurn: s.regroupLimiter.Wait, ReportDamage: s.schedule.requirePoints,
		})
	}
	s.reportFailure(ctx, "regrouping of the log has failed", err)
}

func (s *Service) runRegroupings(ctx context.Context) {
	for startTime := time.Now(); clock.Sleep(ctx, minRoundInterval) == nil; {
		interval := max(minRegroupInterval, time.Duration(s.databaseCount.Load())*regroupIntervalPerDatabase)
		if time.Since(startTime) < interval || s.schedule.getRoundError() != nil {
			continue
		}
		age := interval + orphanAge
		if startTime = time.Now(); !s.isFirstMember.Load() {
			age *= 3
		}
		s.regroupBundles(ctx, *s.collector.member.Load(), startTime.Add(-age))
	}
}

// runHistoryRecords stores the evidence by which a later pass finds a restore of disks.
func (s *Service) runHistoryRecords(ctx context.Context) {
	var recorded placement.HistoryPosition
	for clock.Sleep(ctx, historyRecordInterval) == nil {
		// GetHistory needs the cluster map, which only a successful round guarantees.
		if s.schedule.getRoundError() != nil {
			continue
		}
		history := s.copier.Catalog.GetHistory()
		if history.GetPosition() == recorded {
			continue
		}
		err := s.copier.Archive.RecordHistory(ctx, history)
		if s.reportFailure(ctx, "upload of the cluster's history position has failed", err); err == nil {
			recorded = history.GetPosition()
		}
	}
}

func (s *Service) runPrunes(ctx context.Context) {
	for delay := minRoundInterval; clock.Sleep(ctx, delay) == nil; delay = min(max(s.retention/8, minRoundInterval), maxPruneInterval) {
		// A service that has refused the cluster or the backup changes nothing.
		if s.schedule.getRoundError() != nil {
			continue
		}
		cutoff, err := s.fetchCutoff(ctx)
		if err != nil {
			s.reportFailure(ctx, "prune has failed", err)
			continue
		}
		s.regroupBundles(ctx, "", cutoff)
		MapInParallel(s.schedule.listTargets(), func(pruned target) error {
			result, err := pruned.series.Prune(ctx, cutoff, s.copier.Prefix)
			if err == nil && pruned.name == "" && result.Name == "" {
				err = pruned.series.PruneUnusedLog(ctx, time.UnixMicro(min(cutoff.UnixMicro(), pruned.listTime.UnixMicro())))
			}
			s.reportFailure(ctx, "prune has failed", err)
			return err
		})
	}
}
