package monitor

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/monitor/recovery"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxRecoveryJobCount bounds the results that the leader keeps for the senders of wire.Recover.
const maxRecoveryJobCount = 64

// recoveryJob is the attempt for one wire.Recover. Monitor.mutex guards it.
type recoveryJob struct {
	request wire.Recover
	report  wire.RecoveryReport
	err     error
}

func (j *recoveryJob) isRunning() bool { return !j.report.IsFinished && j.err == nil }

// mapEdit is a step of a recovery that waits for the next map version.
type mapEdit struct {
	apply func(*placement.Editor) error
	// stored receives the map with the edit, after err is set.
	stored chan *placement.Map
	err    error
}

// recoveryQueue is the leader's state for recoveries. Monitor.mutex guards it.
type recoveryQueue struct {
	// jobs has the latest first. No other can be running.
	jobs   []*recoveryJob
	signal chan struct{}
	edit   *mapEdit
	// suspendsPlanner is set from an attempt's first edit to its end.
	suspendsPlanner bool
}

// pollJob returns the state of the job for request, which it starts if necessary.
func (q *recoveryQueue) pollJob(request *wire.Recover) (wire.Message, error) {
	for _, job := range q.jobs {
		if job.request.Token == request.Token {
			return new(job.report), job.err
		}
	}
	if q.getRunningJob() != nil {
		return nil, fmt.Errorf("%w: another recovery is running; repeat the command when it has ended", wire.StatusAborted)
	}
	job := &recoveryJob{request: *request}
	q.jobs = append([]*recoveryJob{job}, q.jobs[:min(len(q.jobs), maxRecoveryJobCount-1)]...)
	channels.Notify(q.signal)
	return &wire.RecoveryReport{}, nil
}

func (q *recoveryQueue) getRunningJob() *recoveryJob {
	if len(q.jobs) == 0 || !q.jobs[0].isRunning() {
		return nil
	}
	return q.jobs[0]
}

// runRecoveries runs one attempt at a time until ctx ends.
func (m *Monitor) runRecoveries(ctx context.Context, l *leader) {
	for ; ctx.Err() == nil; waitForTimeout(ctx, servertiming.LossMigrationInterval, l.recoveries.signal) {
		m.mutex.Lock()
		job, current := l.recoveries.getRunningJob(), l.current
		m.mutex.Unlock()
		var report *wire.RecoveryReport
		var err error
		if job != nil {
			report, err = m.newAttempt(l, &job.request).Run(ctx, &job.request)
			m.logRecovery(&job.request, report, err)
		} else if request := recovery.CreateMigrationRequest(current); request != nil {
			report, err = m.newAttempt(l, request).MigrateLosses(ctx, request)
			m.logRecovery(request, report, err)
		}
		m.mutex.Lock()
		l.recoveries.suspendsPlanner = false
		switch {
		case job == nil || ctx.Err() != nil:
		case err == nil:
			job.report = *report
		case errors.Is(err, wire.StatusInvalid):
			job.err = err
		default:
			job.err = fmt.Errorf("%w: %s; repeat the command", wire.StatusAborted, err.Error())
		}
		m.mutex.Unlock()
	}
}

func (m *Monitor) logRecovery(request *wire.Recover, report *wire.RecoveryReport, err error) {
	switch logger := m.options.Logger.With("old_nodes", placement.JoinNodeNames(request.OldNodes), "abandoned_nodes", placement.JoinNodeNames(request.AbandonedNodes)); {
	case !request.IsForced:
	case err != nil:
		logger.Warn("a recovery has failed", "error", err)
	case report.IsNeeded:
		logger.Warn("a recovery is committed; commits may be lost", "affected_groups", report.AffectedGroups,
			"absent_nodes", placement.JoinNodeNames(report.AbsentNodes), "damaged_database_count", len(report.DamagedNames))
	}
}

func (m *Monitor) newAttempt(l *leader, request *wire.Recover) *recovery.Attempt {
	getMap := func() *placement.Map {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return l.current
	}
	changeMap := func(ctx context.Context, apply func(*placement.Editor) error) (*placement.Map, error) {
		edit := &mapEdit{apply: apply, err: errFrozen, stored: make(chan *placement.Map, 1)}
		m.mutex.Lock()
		l.recoveries.edit, l.recoveries.suspendsPlanner, l.needsPlan = edit, true, true
		m.mutex.Unlock()
		channels.Notify(m.wake)
		select {
		case stored := <-edit.stored:
			return stored, edit.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &recovery.Attempt{ID: recovery.CreateAttemptID(request, m.generateTimelineID()), Network: l.network, GetMap: getMap, ChangeMap: changeMap}
}
