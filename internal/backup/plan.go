package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
)

// State is the state that has been selected for a database or snapshot.
type State struct {
	series archive.Series
	// Err says why no point could be selected. The other fields are then unset.
	Err error
	*archive.State
	Source, Destination catalog.Reference
}

// Plan is a state, followed by those of the snapshots that are restored after it.
type Plan []State

func findState(ctx context.Context, logs *archive.LogReader, series archive.Series, limit *time.Time) State {
	state := State{series: series}
	if state.State, state.Err = logs.FindState(ctx, series, limit); state.Err == nil {
		state.Source = catalog.ParseLockName(state.Name)
		state.Destination = state.Source
	}
	return state
}

// FindState selects the last state of source at or before limit. If limit is nil, it selects the newest state, also of a deleted database.
func FindState(ctx context.Context, backups *archive.Archive, source catalog.Reference, limit *time.Time) (State, error) {
	series := backups.GetSeries(source.GetLockName())
	state := findState(ctx, series.NewLogReader(), series, limit)
	if state.Err == nil && limit != nil && !state.DeletionTime.IsZero() {
		return state, fmt.Errorf("%v had been deleted by %s; an earlier time restores it", source, archive.FormatTime(state.DeletionTime))
	} else if state.Err != nil {
		return state, fmt.Errorf("%v: %w", source, state.Err)
	}
	return state, nil
}

// PlanWithSnapshots adds the snapshots that a database had at limit, if it is restored under its own name.
func PlanWithSnapshots(ctx context.Context, backups *archive.Archive, database State, limit *time.Time) (Plan, error) {
	if database.Destination != database.Source {
		return Plan{database}, nil
	}
	all, err := backups.ListSeries(ctx)
	snapshots := slices.DeleteFunc(all, func(series archive.Series) bool { return !series.IsSnapshotOf(database.series) })
	states, _ := findExistingStates(ctx, database.series.NewLogReader(), snapshots, limit)
	return append(Plan{database}, states...), err
}

// PlanAll selects every database and snapshot that existed at limit, or at the newest point if limit is nil.
// deletedCount is the number of those that had been deleted by then.
func PlanAll(ctx context.Context, backups *archive.Archive, limit *time.Time) (plans []Plan, deletedCount int, err error) {
	all, err := backups.ListSeries(ctx)
	if err != nil {
		return nil, 0, err
	}
	// In this order, snapshots follow their database.
	slices.SortFunc(all, func(a, b archive.Series) int { return strings.Compare(a.ID, b.ID) })
	states, deletedCount := findExistingStates(ctx, backups.NewLogReader(), all, limit)
	for _, state := range states {
		if last := len(plans) - 1; last >= 0 && state.series.IsSnapshotOf(plans[last][0].series) {
			plans[last] = append(plans[last], state)
		} else if state.Source.Label == "" {
			plans = append(plans, Plan{state})
		}
	}
	if len(plans) == 0 {
		return nil, deletedCount, fmt.Errorf("%w: no database of the backup existed at that time; see `picket backup list`, and set --at", archive.ErrNoPoint)
	}
	return plans, deletedCount, nil
}

// findExistingStates keeps the states whose selection has failed.
func findExistingStates(ctx context.Context, logs *archive.LogReader, all []archive.Series, limit *time.Time) (states []State, deletedCount int) {
	for _, state := range MapInParallel(all, func(series archive.Series) State { return findState(ctx, logs, series, limit) }) {
		if state.Err == nil && !state.DeletionTime.IsZero() {
			deletedCount++
		} else if !errors.Is(state.Err, archive.ErrNoPoint) {
			states = append(states, state)
		}
	}
	return states, deletedCount
}
