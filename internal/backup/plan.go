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
	// Err says why the state cannot be restored. The other fields can then be unset.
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

// PlanWithSnapshots adds the snapshots that a database had at limit, or else at its last state, if it is restored under its own name.
func PlanWithSnapshots(ctx context.Context, backups *archive.Archive, database State, limit *time.Time) (Plan, error) {
	if database.Destination != database.Source || database.Source.Label != "" {
		return Plan{database}, nil
	}
	all, err := backups.ListSeries(ctx)
	if err != nil {
		return nil, err
	}
	// A snapshot counts unless its deletion has been recorded by stateTime.
	stateTime := limit
	if !database.DeletionTime.IsZero() {
		last := *database.State
		if err := last.FollowDirectories(ctx); err != nil {
			return nil, err
		}
		stateTime, limit = &last.Time, &database.DeletionTime
	}
	plan, logs := Plan{database}, database.series.NewLogReader()
	snapshots := slices.DeleteFunc(all, func(series archive.Series) bool { return !series.IsSnapshotOf(database.series) })
	for _, state := range findStates(ctx, logs, snapshots, limit) {
		if !state.isDeleted() || stateTime != nil && state.DeletionTime.After(*stateTime) {
			plan = append(plan, state)
		}
	}
	// The last state of a deleted database can be much older than the retention, which counts from its deletion.
	if limit != nil && database.DeletionTime.IsZero() {
		if err := database.series.CheckSnapshotErasures(ctx, *limit); err != nil {
			plan = append(plan, State{Err: err, Source: database.Source})
		}
	}
	return plan, nil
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
	states := findStates(ctx, backups.NewLogReader(), all, limit)
	if limit != nil {
		if err := backups.CheckErasures(ctx, *limit); err != nil {
			return nil, 0, fmt.Errorf("%w; set a later --at, or restore each database by its name", err)
		}
	}
	var database *State
	for _, state := range states {
		switch hasDatabase := database != nil && state.series.IsSnapshotOf(database.series); {
		case state.isDeleted() || hasDatabase && database.isDeleted():
			deletedCount++
		case hasDatabase:
			plans[len(plans)-1] = append(plans[len(plans)-1], state)
		case state.Source.Label != "":
			state.Err = errors.New("the backup has no state of its database at that time; restore it with --snapshot and --to")
			fallthrough
		default:
			plans = append(plans, Plan{state})
		}
		if !state.series.IsSnapshot() {
			database = &state
		}
	}
	if len(plans) == 0 {
		return nil, deletedCount, fmt.Errorf("%w: no database of the backup existed at that time; see `picket backup list`, and set --at", archive.ErrNoPoint)
	}
	return plans, deletedCount, nil
}

func (s State) isDeleted() bool { return s.Err == nil && !s.DeletionTime.IsZero() }

// findStates omits the series that had no state yet, and keeps those whose selection has failed.
func findStates(ctx context.Context, logs *archive.LogReader, all []archive.Series, limit *time.Time) []State {
	states := MapInParallel(all, func(series archive.Series) State { return findState(ctx, logs, series, limit) })
	return slices.DeleteFunc(states, func(state State) bool { return errors.Is(state.Err, archive.ErrNoPoint) })
}
