package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Summary is the state of a database, read without its lease.
type Summary struct {
	Name          string `json:"name"`
	Size          uint64 `json:"size_bytes"`
	Epoch         uint64 `json:"epoch"`
	LSN           uint64 `json:"lsn"`
	CheckpointLSN uint64 `json:"checkpoint_lsn"`
	Lease         Lease  `json:"lease"`
	IsSuspended   bool   `json:"suspended"`
	// UndecidedCause, unless it is empty, says why the outcome of a commit after LSN is unknown. That commit may create or delete the database.
	UndecidedCause string `json:"undecided_cause,omitempty"`
}

// LeaseState says whether a process owns a database.
type LeaseState string

// The states of a lease.
const (
	LeaseHeld     LeaseState = "held"
	LeaseReleased LeaseState = "released"
	// LeaseExpired means that the owner stopped renewing without closing the database.
	LeaseExpired LeaseState = "expired"
)

// Lease describes the current owner, or the last one if State is not LeaseHeld.
type Lease struct {
	State            LeaseState `json:"state"`
	Host             string     `json:"host"`
	ProcessID        int        `json:"process_id"`
	Address          string     `json:"address"`
	RemainingSeconds float64    `json:"remaining_seconds"`
}

// Details is a Summary with the placement.
type Details struct {
	Summary
	// Lock holds the lease and the checkpoint.
	Lock Placement `json:"lock"`
	// Log will store the next commit.
	Log Placement `json:"log"`
	// Shards has one element for each shard that holds blocks.
	Shards        []Placement `json:"shards"`
	SnapshotCount int         `json:"snapshot_count"`
	// SnapshotSize is the space that deleting all snapshots would free, in bytes of one copy.
	SnapshotSize uint64 `json:"snapshot_bytes"`
}

// Placement is a group and the nodes that store a part of a database for it.
type Placement struct {
	Group    placement.GroupIndex `json:"group"`
	Replicas []placement.NodeID   `json:"replica_ids"`
	Standbys []placement.NodeID   `json:"standby_ids,omitempty"`
}

// ListDatabases returns the databases whose names start with prefix, in name order. interruptedNames
// have no database, but keep the space of a killed import or delete until RunReclaimer or their next owner frees it.
func (c *Catalog) ListDatabases(ctx context.Context, prefix string) (summaries []Summary, interruptedNames []string, err error) {
	states, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, nil, err
	}
	decided, err := c.client.DecideLastCommits(ctx, slices.DeleteFunc(states, func(state wire.LockState) bool {
		return !strings.HasPrefix(state.Name, prefix) || ParseLockName(state.Name).Label != ""
	}))
	summaries = make([]Summary, 0, len(decided))
	for _, state := range decided {
		switch {
		case state.MayExist:
			summaries = append(summaries, summarizeState(state))
		case isInterrupted(state.LockState):
			interruptedNames = append(interruptedNames, state.Name)
		}
	}
	return summaries, interruptedNames, err
}

// isIncomplete reports whether an import of a new database, or a delete, is running or was interrupted.
func isIncomplete(state wire.LockState) bool {
	return !state.Last.Exists && state.Last.LSN > state.Checkpoint.LSN
}

// DescribeDatabase wraps quorum.ErrNotFound if there is no database called name.
func (c *Catalog) DescribeDatabase(ctx context.Context, name string) (*Details, error) {
	snapshots, _, err := c.listDecidedSnapshots(ctx, name)
	if err != nil {
		return nil, err
	}
	state, err := c.fetchDecidedState(ctx, name)
	if err != nil {
		return nil, err
	}
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	layout := clusterMap.Layout
	details := &Details{Summary: summarizeState(state), Lock: getPlacement(clusterMap, layout.GetLockGroup(name)), Shards: []Placement{}}
	details.Log = getPlacement(clusterMap, layout.ResolveLogGroup(name, state.Last.Next))
	for shard := range layout.CountShards(state.Last.Size) {
		shardPlacement := getPlacement(clusterMap, layout.GetShardGroup(state.Checkpoint.GetShardName(name), placement.ShardIndex(shard)))
		shardPlacement.Standbys = nil // They store no shards.
		details.Shards = append(details.Shards, shardPlacement)
	}
	details.SnapshotCount = len(summarizeSnapshots(snapshots))
	details.SnapshotSize, err = c.client.MeasureSnapshots(ctx, snapshots)
	return details, err
}

func (c *Catalog) fetchDecidedState(ctx context.Context, name string) (quorum.DecidedState, error) {
	state, err := c.client.DescribeDatabase(ctx, name)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return quorum.DecidedState{}, err
	}
	decided, err := c.client.DecideLastCommits(ctx, []wire.LockState{state})
	if err != nil {
		return quorum.DecidedState{}, err
	} else if !decided[0].MayExist {
		err = fmt.Errorf("describe %q: %w", name, quorum.ErrNotFound)
	}
	return decided[0], err
}

func summarizeState(state quorum.DecidedState) Summary {
	owner := state.Lock.Owner
	lease := Lease{State: LeaseExpired, Host: owner.Host, ProcessID: owner.ProcessID, Address: owner.Address}
	if state.Lock.IsReleased {
		lease.State = LeaseReleased
	} else if state.RemainingLease > 0 {
		lease.State, lease.RemainingSeconds = LeaseHeld, state.RemainingLease.Seconds()
	}
	summary := Summary{
		Name: state.Name, Size: state.Last.Size, Epoch: state.Lock.Epoch,
		LSN: state.Last.LSN, CheckpointLSN: state.Checkpoint.LSN, Lease: lease, IsSuspended: state.Last.IsSuspended,
	}
	if state.UndecidedErr != nil {
		summary.UndecidedCause = state.UndecidedErr.Error()
	}
	return summary
}

func getPlacement(clusterMap *placement.Map, group placement.GroupIndex) Placement {
	nodes := placement.ListNodes(clusterMap.Groups[group].Members)
	return Placement{Group: group, Replicas: nodes[:placement.ReplicaCount], Standbys: nodes[placement.ReplicaCount:]}
}
