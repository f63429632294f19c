package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// The schedule knows only what the service has sent to the bucket. An audit compares that with what a restore would get from it.
const (
	// auditPause separates two rotations through the databases.
	auditPause = 10 * time.Second
	// maxAuditRate is the reads per second of each of the two kinds of audit.
	maxAuditRate  = 20
	maxAuditBurst = 1000
	// auditBatchSize is the number of databases that share one reading of the bundles' directories.
	auditBatchSize = 256
	// auditedSizePerSecond spaces the audits that read the content of a database by its size.
	auditedSizePerSecond    = 4 << 10
	maxContentAuditInterval = 24 * time.Hour
)

// claim is the state that a restore of an entry must reach, once the accepted records are stored.
type claim struct {
	entry *scheduleEntry
	name  string
	log   archive.StoredLog
	// passTime is that of entry. A later pass voids the claim.
	passTime time.Time
}

// checkAudit returns nil if audit confirms c.
func (c claim) checkAudit(audit archive.Audit) error {
	switch {
	case audit.DeletionTime.After(c.passTime):
		return nil // Another process has recorded the deletion.
	case audit.Damage != nil:
		return audit.Damage
	case audit.DeletionTime.IsZero() && (audit.Mark == c.log.Last || audit.Mark.LSN > c.log.Last.LSN):
		return nil
	}
	return fmt.Errorf("a restore would end at LSN %d, expected at least %d", audit.Mark.LSN, c.log.Last.LSN)
}

// listAuditedEntries returns the entries that are due for an audit.
func (s *schedule) listAuditedEntries(readsContent bool) (entries []*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		interval := time.Duration(min(entry.position.Size/auditedSizePerSecond, uint64(maxContentAuditInterval/time.Second))) * time.Second
		if !readsContent || time.Since(entry.contentAuditTime) >= interval {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (s *schedule) listClaims(entries []*scheduleEntry) (claims []claim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		if entry.hasSucceeded && !entry.isRunning && entry.passPosition.Exists && entry.name != "" {
			log := s.findLog(entry)
			stored := archive.StoredLog{Start: archive.GetMark(entry.passPosition), Last: log.last, LastTime: log.lastTime}
			claims = append(claims, claim{entry, entry.name, stored, entry.passTime})
		}
	}
	return claims
}

// finishAudit withdraws a claim that audit contradicts, so that the database gets a new point, and then returns the reason.
func (s *schedule) finishAudit(audited claim, audit archive.Audit, readsContent bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, err := audited.entry, audited.checkAudit(audit)
	if entry.auditedLog = audited.log; readsContent && err == nil {
		entry.contentAuditTime = time.Now()
	}
	// A later increment does not replace a damaged layer.
	if err == nil || entry.isRunning || !entry.passTime.Equal(audited.passTime) && !audit.NeedsBase {
		return nil
	}
	entry.hasSucceeded, entry.auditFailureTime, entry.hasDamagedPoint, entry.currentTime = false, time.Now(), entry.hasDamagedPoint || audit.NeedsBase, time.Time{}
	s.chains.forgetName(audited.name)
	return err
}

// setAuditError takes the error of AuditSeries, which may be nil.
func (s *schedule) setAuditError(entry *scheduleEntry, readsContent bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !errors.Is(err, archive.ErrConflict) {
		entry.auditErrs[readsContent] = err
	}
}

// checkRestorability fails from an audit that has not confirmed the entry until a new point or a later audit does.
func (e *scheduleEntry) checkRestorability() error {
	if !e.auditFailureTime.IsZero() {
		return fmt.Errorf("%v cannot be restored until it has a new point", catalog.ParseLockName(e.name))
	} else if err := cmp.Or(e.auditErrs[false], e.auditErrs[true]); err != nil {
		return fmt.Errorf("audit of %v: %w", catalog.ParseLockName(e.name), err)
	}
	return nil
}

func (s *Service) runAudits(ctx context.Context, readsContent bool) {
	limited := s.copier.Archive.LimitReads(rate.NewLimiter(maxAuditRate, maxAuditBurst).WaitN)
	for clock.Sleep(ctx, auditPause) == nil {
		for entries := range slices.Chunk(s.schedule.listAuditedEntries(readsContent), auditBatchSize) {
			claims := s.schedule.listClaims(entries)
			if s.collector.awaitUploads(ctx) != nil {
				return
			}
			logs := limited.NewLogReader()
			for _, audited := range claims {
				if s.schedule.getRoundError() != nil {
					break
				}
				audit, err := logs.AuditSeries(ctx, limited.GetSeries(audited.name), readsContent)
				message := "audit of the backup has failed"
				if s.schedule.setAuditError(audited.entry, readsContent, err); err == nil {
					message, err = "the bucket lacks what the service has stored, so the database gets a new point", s.schedule.finishAudit(audited, audit, readsContent)
				}
				if err != nil && !errors.Is(err, archive.ErrConflict) {
					s.reportFailure(ctx, message, fmt.Errorf("%v: %w", catalog.ParseLockName(audited.name), err))
				}
			}
		}
	}
}

// listAbsenceClaims returns the entries without a database that are claimed to have no live state, by the ID of the series.
func (s *schedule) listAbsenceClaims() (claims map[string]*scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claims = map[string]*scheduleEntry{}
	for _, entry := range s.entries {
		if entry.name == "" && entry.hasSucceeded && !entry.isRunning && !entry.isForeign {
			claims[entry.series.ID] = entry
		}
	}
	return claims
}

func (s *schedule) requirePass(entry *scheduleEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.hasSucceeded = false
}

// runAbsenceAudits finds the points that other processes have added for a name that has existed only between two listings.
func (s *Service) runAbsenceAudits(ctx context.Context) {
	limited := s.copier.Archive.LimitReads(rate.NewLimiter(maxAuditRate, maxAuditBurst).WaitN)
	for clock.Sleep(ctx, auditPause) == nil {
		for id, entry := range s.schedule.listAbsenceClaims() {
			if s.schedule.getRoundError() != nil {
				break
			}
			writer, err := limited.GetSeriesByID(id).OpenWriter(ctx)
			if s.reportFailure(ctx, "audit of the backup has failed", err); err == nil && writer.NewestIntact != nil && writer.NewestIntact.Position.Exists {
				s.schedule.requirePass(entry)
			}
		}
	}
}
