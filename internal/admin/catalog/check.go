package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Damage is a database that has lost data.
type Damage struct {
	Name string `json:"name"`
	// Snapshot is the label if the damage is in a snapshot of the database.
	Snapshot string `json:"snapshot,omitempty"`
	// LostShards hold blocks, and have no replica that is as recent as the database's checkpoint, or only such that lack the same block.
	LostShards []int `json:"lost_shards"`
	// UnusedLostShards are lost too, but the last commit has no block in them. Readers fail until the next checkpoint, which repairs them.
	UnusedLostShards []int `json:"unused_lost_shards,omitempty"`
	// HasBrokenLog means that the log lacks a commit whose successor, or whose data in a shard, still exists. An open fails.
	HasBrokenLog bool `json:"has_broken_log"`
	// ConflictingCommits, if the log is broken for that reason, are the IDs of last commits of which any can be the successful one.
	ConflictingCommits []string `json:"conflicting_commits,omitempty"`
}

// logCheckConcurrency is the number of logs that FindDamage reads at a time.
const logCheckConcurrency = 16

// FindDamage returns the damaged databases in name order. It takes no lease, and reads blocks only for conflicting commits.
func (c *Catalog) FindDamage(ctx context.Context) ([]Damage, error) {
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	// A running owner writes its log, then the shards, and then the checkpoint. Each is read before what it must not exceed.
	lockStates, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, err
	}
	shardLists, err := c.client.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	logs, err := c.verifyLogs(ctx, lockStates)
	if err != nil {
		return nil, err
	}
	finder := shardFinder{client: c.client, layout: clusterMap.Layout, versions: computeRestorableVersions(shardLists), isSearched: map[placement.GroupIndex]bool{}}
	damages := map[string]Damage{}
	for index, state := range lockStates {
		damage := Damage{HasBrokenLog: logs[index].isBroken, ConflictingCommits: c.listPossibleCommits(ctx, state.Name, logs[index].dispute)}
		lostShards, err := finder.findLostShards(ctx, &state, logs[index].checkpoint)
		if err != nil {
			return nil, err
		}
		for _, shard := range lostShards {
			if shard < clusterMap.Layout.CountShards(state.Last.Size) {
				damage.LostShards = append(damage.LostShards, shard)
			} else {
				damage.UnusedLostShards = append(damage.UnusedLostShards, shard)
			}
		}
		if len(lostShards) > 0 || damage.HasBrokenLog {
			damages[state.Name] = damage
		}
	}
	return sortDamages(damages), nil
}

type verifiedLog struct {
	isBroken bool
	dispute  *commitlog.DisputeError
	// checkpoint is the stored one, or the one that a bulk load in the log implies.
	checkpoint *wire.Checkpoint
}

func (c *Catalog) verifyLogs(ctx context.Context, states []wire.LockState) ([]verifiedLog, error) {
	logs := make([]verifiedLog, len(states))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(logCheckConcurrency)
	for index := range states {
		state, log := &states[index], &logs[index]
		if log.checkpoint = &state.Checkpoint; max(state.Last.LSN, state.RequiredLSN) <= state.Checkpoint.LSN {
			continue
		}
		readers.Go(func() error {
			bulkLoadCheckpoint, err := c.client.VerifyLog(ctx, state.Name, state.Last.LSN)
			// A later bulk load may have followed the listing of the shards.
			if bulkLoadCheckpoint != nil && bulkLoadCheckpoint.LSN <= state.Last.LSN {
				log.checkpoint = bulkLoadCheckpoint
			}
			if log.isBroken = errors.Is(err, commitlog.ErrBrokenChain); log.isBroken {
				log.dispute, _ = errors.AsType[*commitlog.DisputeError](err)
				return nil
			}
			return err
		})
	}
	return logs, readers.Wait()
}

func sortDamages(damagesByLockName map[string]Damage) []Damage {
	damages := []Damage{}
	for _, name := range slices.Sorted(maps.Keys(damagesByLockName)) {
		damage := damagesByLockName[name]
		damage.Name, damage.Snapshot, _ = placement.SplitSnapshotName(name)
		damages = append(damages, damage)
	}
	return damages
}
