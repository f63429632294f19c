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

// State is the restore point that has been selected for a database or snapshot.
type State struct {
	series archive.Series
	// Err says why no point could be selected. The other fields are then unset.
	Err                 error
	Manifest            *archive.Manifest
	Source, Destination catalog.Reference
	// DeletionTime is zero unless this is the last state before a deletion.
	DeletionTime time.Time
}

// Plan is a state, followed by those of the snapshots that are restored after it.
type Plan []State

func findState(ctx context.Context, series archive.Series, limit *time.Time) State {
	state := State{series: series}
	if state.Manifest, state.DeletionTime, state.Err = series.FindState(ctx, limit); state.Err == nil {
		state.Source = catalog.ParseLockName(state.Manifest.Name)
		state.Destination = state.Source
	}
	return state
}

// FindState selects the last point of source at or before limit. If limit is nil, it selects the newest state, also of a deleted database.
func FindState(ctx context.Context, backups *archive.Archive, source catalog.Reference, limit *time.Time) (State, error) {
	state := findState(ctx, backups.GetSeries(source.GetLockName()), limit)
	if state.Err == nil && limit != nil && !state.DeletionTime.IsZero() {
		return state, fmt.Errorf("%v had been deleted by %s; its last earlier restore point is %s",
			source, archive.FormatTime(state.DeletionTime), archive.FormatTime(state.Manifest.Time))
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
	states, _ := findExistingStates(ctx, snapshots, limit)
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
	states, deletedCount := findExistingStates(ctx, all, limit)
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
func findExistingStates(ctx context.Context, all []archive.Series, limit *time.Time) (states []State, deletedCount int) {
	for _, state := range MapInParallel(all, func(series archive.Series) State { return findState(ctx, series, limit) }) {
		if state.Err == nil && !state.DeletionTime.IsZero() {
			deletedCount++
		} else if !errors.Is(state.Err, archive.ErrNoPoint) {
			states = append(states, state)
		}
	}
	return states, deletedCount
}
