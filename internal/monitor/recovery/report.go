package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// tokenShift is the number of random bits below the request's token in Attempt.ID.
const tokenShift = 32

// CreateAttemptID returns an Attempt.ID that is never 0. The map keeps the ID of a committed attempt, so any later leader can tell the request's result.
func CreateAttemptID(request *wire.Recover, random uint64) uint64 {
	return request.Token<<tokenShift | random>>(64-tokenShift) | 1
}

// findCommit returns the map version that has committed an attempt for request, or 0.
func findCommit(clusterMap *placement.Map, request *wire.Recover) uint64 {
	index := slices.IndexFunc(clusterMap.History.Timelines, func(timeline placement.Timeline) bool {
		return timeline.IsRecovery && timeline.ID>>tokenShift<<tokenShift == request.Token<<tokenShift
	})
	if index < 0 {
		return 0
	}
	return clusterMap.History.Timelines[index].FirstTick
}

// reportCommit returns the report of the attempt that an earlier leader has committed at version.
func (a *Attempt) reportCommit(ctx context.Context, version uint64) (*wire.RecoveryReport, error) {
	var disks [2]surveys
	for index := range disks {
		var err error
		if disks[index], err = a.surveyRunningNodes(ctx); err != nil {
			return nil, fmt.Errorf("the recovery is committed, but its damage is unknown until `picket db check`: %w", err)
		}
	}
	report := &wire.RecoveryReport{IsFinished: true, IsNeeded: true, DamagedNames: listDamagedNames(a.baseMap, disks[0], disks[1])}
	for _, group := range a.baseMap.Groups {
		if group.LossVersion >= version {
			report.AffectedGroups = append(report.AffectedGroups, group.Index)
		}
	}
	for _, node := range a.baseMap.Nodes {
		if node.IsGivenUp() && node.BootVersion >= version {
			report.AbsentNodes = append(report.AbsentNodes, node.ID)
		}
	}
	return report, nil
}
