package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// requirementPageSize is the number of requirements in one wire.StoreRequirements.
const requirementPageSize = 1000

// Attempt is one run of a recovery. It exists only in the memory of the leading monitor, so an election aborts it.
type Attempt struct {
	// ID is a result of CreateAttemptID.
	ID      uint64
	Network transport.Network
	// GetMap returns the leader's current map.
	GetMap func() *placement.Map
	// ChangeMap stores the result of edit, which changes nothing if it fails, and returns the stored map.
	// From its first call until the end of the attempt, the leader changes no group's members.
	ChangeMap func(ctx context.Context, edit func(*placement.Editor) error) (*placement.Map, error)

	// baseMap has the processes that have answered. Any later registration aborts the attempt.
	baseMap *placement.Map
	plan    *plan
	// generation is the map version of plan.beginRecovery.
	generation uint64
}

// Run executes request. An error that wraps wire.StatusInvalid needs the operator, and after any other the request can be repeated.
func (a *Attempt) Run(ctx context.Context, request *wire.Recover) (*wire.RecoveryReport, error) {
	if version := findCommit(a.GetMap(), request); version > 0 {
		return a.reportCommit(ctx, version)
	}
	return a.runChecked(ctx, request, func(surveys) error { return nil })
}

// runChecked changes nothing unless checkPlan accepts a.plan and the surveys that it results from.
func (a *Attempt) runChecked(ctx context.Context, request *wire.Recover, checkPlan func(surveys) error) (*wire.RecoveryReport, error) {
	if err := validateRequest(a.GetMap(), request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, servertiming.RecoveryTimeout)
	defer cancel()
	disks, err := a.surveyRunningNodes(ctx)
	if err != nil {
		return nil, err
	}
	updatePlan := func(clusterMap *placement.Map) (err error) {
		if a.plan, err = createPlan(clusterMap, request, disks); err != nil {
			return err
		}
		return errors.Join(checkSameProcesses(a.baseMap, clusterMap), checkPlan(disks))
	}
	if err := updatePlan(a.baseMap); err != nil {
		return nil, err
	}
	if len(a.plan.affectedGroups) == 0 && !a.baseMap.HasLegacyLoss() {
		return &wire.RecoveryReport{IsFinished: true}, nil
	}
	if request.IsForced {
		if disks, err = a.prepareDisks(ctx, updatePlan); err != nil {
			return nil, err
		}
	}
	laterDisks, err := a.surveyParticipants(ctx)
	if err == nil && request.IsForced {
		err = a.commitRecovery(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &wire.RecoveryReport{
		IsFinished: true, IsNeeded: true, AffectedGroups: a.plan.affectedGroups, AbsentNodes: a.plan.absentNodes,
		DamagedNames: listDamagedNames(a.baseMap, disks, laterDisks),
	}, nil
}

func validateRequest(clusterMap *placement.Map, request *wire.Recover) error {
	if version := clusterMap.Settings.ClusterVersion; version < placement.HistoryVersion {
		return fmt.Errorf("%w: the cluster version is %d, expected %d; upgrade every server first", wire.StatusInvalid, version, placement.HistoryVersion)
	}
	for _, id := range slices.Concat(request.OldNodes, request.AbandonedNodes) {
		if node := clusterMap.GetNode(id); node == nil || node.Address == "" {
			return fmt.Errorf("%w: the cluster has no %s", wire.StatusInvalid, id.GetName())
		}
	}
	return nil
}

// prepareDisks takes every step before the commit, and returns the surveys that the stored requirements result from.
func (a *Attempt) prepareDisks(ctx context.Context, updatePlan func(*placement.Map) error) (disks surveys, err error) {
	a.baseMap, err = a.ChangeMap(ctx, func(editor *placement.Editor) error {
		// The planner may have changed members since the survey.
		err := updatePlan(editor.GetMap())
		if err == nil {
			a.plan.beginRecovery(editor)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	a.generation = a.baseMap.Version
	// Every participant then has the new generations, so no earlier owner writes during the survey.
	if err := a.mergeLogs(ctx, false); err != nil {
		return nil, fmt.Errorf("merge the logs: %w", err)
	}
	if disks, err = a.surveyParticipants(ctx); err != nil {
		return nil, err
	}
	laterDisks, err := a.surveyParticipants(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.storeRequirements(ctx, computeRequirements(a.baseMap, a.plan, disks, laterDisks)); err != nil {
		return nil, fmt.Errorf("store the required LSNs: %w", err)
	}
	return disks, nil
}

func (a *Attempt) mergeLogs(ctx context.Context, awaitsVotes bool) error {
	request := &wire.MergeLogs{
		Generation: a.generation, Groups: a.plan.affectedGroups, Participants: a.plan.participants, FormerHolders: a.plan.formerHolders, AwaitsVotes: awaitsVotes,
	}
	return a.callParticipants(ctx, func(node *placement.Node) error { return a.sendRequest(ctx, node, request) })
}

func (a *Attempt) storeRequirements(ctx context.Context, requirements []wire.Requirement) error {
	requirementsByNode := map[placement.NodeID][]wire.Requirement{}
	for _, requirement := range requirements {
		for _, node := range a.baseMap.Groups[a.baseMap.Layout.GetLockGroup(requirement.Name)].ListLogHolders() {
			requirementsByNode[node] = append(requirementsByNode[node], requirement)
		}
	}
	return a.callParticipants(ctx, func(node *placement.Node) error {
		for page := range slices.Chunk(requirementsByNode[node.ID], requirementPageSize) {
			if err := a.sendRequest(ctx, node, &wire.StoreRequirements{Generation: a.generation, Requirements: page}); err != nil {
				return err
			}
		}
		return a.sendRequest(ctx, node, &wire.StoreRequirements{Generation: a.generation, RecoveryID: a.ID})
	})
}

func (a *Attempt) commitRecovery(ctx context.Context) (err error) {
	a.baseMap, err = a.ChangeMap(ctx, func(editor *placement.Editor) error {
		err := checkSameProcesses(a.baseMap, editor.GetMap())
		if err == nil {
			a.plan.commitRecovery(editor, a.generation, a.ID)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("commit the recovery: %w", err)
	}
	// A member that restarts before it has seen the commit must catch up as usual, for which it may have too few sources.
	if err := a.mergeLogs(ctx, true); err != nil {
		return fmt.Errorf("the recovery is committed, but groups may still wait: %w", err)
	}
	return nil
}
