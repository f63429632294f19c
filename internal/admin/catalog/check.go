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
	// LostShards hold blocks, and have no replica that is as recent as the database's checkpoint.
	LostShards []int `json:"lost_shards"`
	// HasBrokenLog means that the log lacks a commit whose successor, or whose data in a shard, still exists. An open fails.
	HasBrokenLog bool `json:"has_broken_log"`
}

// logCheckConcurrency is the number of logs that FindDamage reads at a time.
const logCheckConcurrency = 16

// FindDamage returns the damaged databases in name order. It reads no block and takes no lease.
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
	damages, err := c.findLostLogEnds(ctx, shardLists)
	if err != nil {
		return nil, err
	}
	highestVersions := computeRestorableVersions(shardLists)
	findLostShards := func(state *wire.LockState, checkpoint *wire.Checkpoint) (shards []int) {
		for shard := range placement.ShardIndex(clusterMap.Layout.CountShards(min(checkpoint.Size, state.Last.Size))) {
			if highestVersions[shardKey{checkpoint.GetShardName(state.Name), shard}] < checkpoint.GetShardVersion(shard) {
				shards = append(shards, int(shard))
			}
		}
		return shards
	}
	results := make([]Damage, len(lockStates))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(logCheckConcurrency)
	for index, state := range lockStates {
		damage := &results[index]
		damage.LostShards = findLostShards(&state, &state.Checkpoint)
		if state.Last.LSN > state.Checkpoint.LSN {
			readers.Go(func() error {
				bulkLoadCheckpoint, err := c.client.VerifyLog(ctx, state.Name, state.Last.LSN)
				// A later bulk load may have followed the listing of the shards.
				if bulkLoadCheckpoint != nil && bulkLoadCheckpoint.LSN <= state.Last.LSN {
					damage.LostShards = findLostShards(&state, bulkLoadCheckpoint)
				}
				if damage.HasBrokenLog = errors.Is(err, commitlog.ErrBrokenChain); damage.HasBrokenLog {
					return nil
				}
				return err
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for index, damage := range results {
		if name := lockStates[index].Name; len(damage.LostShards) > 0 || damage.HasBrokenLog {
			damage.HasBrokenLog = damage.HasBrokenLog || damages[name].HasBrokenLog
			damages[name] = damage
		}
	}
	return sortDamages(damages), nil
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

// findLostLogEnds returns, by lock name, the databases with a shard in shardLists that is ahead of the log. It includes those without a lock object.
func (c *Catalog) findLostLogEnds(ctx context.Context, shardLists []*wire.ShardList) (map[string]Damage, error) {
	damages := map[string]Damage{}
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil || clusterMap.CountLosses() == 0 {
		return damages, err
	}
	states, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, err
	}
	lastPositions := map[string]wire.Position{}
	for _, state := range states {
		lastPositions[state.Name] = state.Last
	}
	for _, list := range shardLists {
		for _, shard := range list.ListStates() {
			name := placement.GetLockName(shard.Name)
			if last := lastPositions[name]; shard.IsAheadOf(last) && wire.CanHaveLostCommits(clusterMap, name, last) {
				damages[name] = Damage{HasBrokenLog: true}
			}
		}
	}
	return damages, nil
}

type shardKey struct {
	name  string
	index placement.ShardIndex
}

// computeRestorableVersions returns the highest version of each shard that repair can build from the replicas and the hints in lists.
func computeRestorableVersions(lists []*wire.ShardList) map[shardKey]uint64 {
	versions, hints := map[shardKey]uint64{}, map[shardKey][]wire.HintRange{}
	for _, list := range lists {
		for _, state := range list.Shards {
			key := shardKey{state.Name, state.Shard}
			versions[key] = max(versions[key], state.AppliedLSN)
		}
		for _, hint := range list.Hints {
			key := shardKey{hint.Name, hint.Shard}
			hints[key] = append(hints[key], hint)
		}
	}
	for key, ranges := range hints {
		versions[key] = wire.ComputeReachableVersion(versions[key], ranges)
	}
	return versions
}
