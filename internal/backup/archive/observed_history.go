package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A run names its timeline, but no tick, so the log cannot tell a restore of disks from an election. A service therefore stores
// the latest position of the cluster's history, as the key of an empty object. A cluster that lacks this position has been restored.
const (
	observationDirectory = "history"
	// observationNameFormat has the fields of observation.
	observationNameFormat = "%016x-%016x-%016x"
)

type observation struct {
	position placement.HistoryPosition
	// time is in microseconds since the Unix epoch.
	time int64
}

func (o observation) getKey() string {
	return path.Join(observationDirectory, fmt.Sprintf(observationNameFormat, o.position.TimelineID, o.position.Tick, o.time))
}

func (a *Archive) listObservations(ctx context.Context) (observations []observation, err error) {
	names, err := a.listNames(ctx, observationDirectory)
	for _, name := range names {
		var parsed observation
		if _, err := fmt.Sscanf(name, observationNameFormat, &parsed.position.TimelineID, &parsed.position.Tick, &parsed.time); err == nil {
			observations = append(observations, parsed)
		}
	}
	return observations, err
}

// RecordHistory stores the position of history, and deletes those from which it descends.
func (a *Archive) RecordHistory(ctx context.Context, history *placement.History) error {
	if err := a.CheckHistory(history); err != nil {
		return err
	}
	position := history.GetPosition()
	observations, err := a.listObservations(ctx)
	if err == nil && !slices.ContainsFunc(observations, func(stored observation) bool { return stored.position == position }) {
		err = ignoreExisting(a.writeObject(ctx, observation{position, time.Now().UnixMicro()}.getKey(), nil))
	}
	for _, stored := range observations {
		if err == nil && stored.position != position && history.CoversPosition(stored.position) {
			_, err = a.deleteObjects(ctx, []string{stored.getKey()})
		}
	}
	return err
}

// getObservations returns the positions that a service has stored from minTime on. It lists them once for all series.
func (r *LogReader) getObservations(ctx context.Context, minTime int64) (positions []placement.HistoryPosition, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.observations == nil {
		observations, err := r.archive.listObservations(ctx)
		if err != nil {
			return nil, err
		}
		r.observations = &observations
	}
	for _, stored := range *r.observations {
		if stored.time >= minTime {
			positions = append(positions, stored.position)
		}
	}
	return positions, nil
}
