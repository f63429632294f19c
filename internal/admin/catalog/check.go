package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Damage is a database that has lost data.
type Damage struct {
	Name string `json:"name"`
	// Snapshot is the label if the damage is in a snapshot of the database.
	Snapshot string `json:"snapshot,omitempty"`
	// LostShards hold blocks, and have no replica that is as recent as the database's checkpoint.
	LostShards []int `json:"lost_shards"`
	// HasBrokenLog means that a commit is missing from the middle of the log. An open fails, or lacks all commits from that one on.
	HasBrokenLog bool `json:"has_broken_log"`
}

// logCheckConcurrency is the number of logs that FindDamage reads at a time.
const logCheckConcurrency = 16

// FindDamage returns the damaged databases in name order. It reads no block and takes no lease.
// If a log has an owner, it waits for one lease to tell whether that owner is alive.
func (c *Catalog) FindDamage(ctx context.Context) ([]Damage, error) {
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	expiry := time.Now().Add(clusterMap.LeaseDuration + 2*transport.RenewalBatchDelay)
	// The checkpoints are read first, because a running owner raises them after the replicas' versions.
	lockStates, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, err
	}
	shardStates, err := c.client.ListShardStates(ctx)
	if err != nil {
		return nil, err
	}
	type shardKey struct {
		name  string
		index placement.ShardIndex
	}
	highestVersions := map[shardKey]uint64{}
	for _, state := range shardStates {
		key := shardKey{state.Name, state.Shard}
		highestVersions[key] = max(highestVersions[key], state.AppliedLSN)
	}
	findLostShards := func(state *wire.LockState, checkpoint *wire.Checkpoint) (shards []int) {
		for shard := range placement.ShardIndex(clusterMap.Layout.CountShards(min(checkpoint.Size, state.Last.Size))) {
			if highestVersions[shardKey{checkpoint.GetShardName(state.Name), shard}] < checkpoint.GetShardVersion(shard) {
				shards = append(shards, int(shard))
			}
		}
		return shards
	}
	damages := make([]Damage, len(lockStates))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(logCheckConcurrency)
	for index, state := range lockStates {
		damage := &damages[index]
		damage.Name, damage.Snapshot, _ = placement.SplitSnapshotName(state.Name)
		damage.LostShards = findLostShards(&state, &state.Checkpoint)
		if state.Last.LSN > state.Checkpoint.LSN {
			readers.Go(func() error {
				if state.RemainingLease > 0 {
					_ = clock.Sleep(ctx, time.Until(expiry)) // VerifyLog reports the end of ctx.
				}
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
	return slices.DeleteFunc(damages, func(damage Damage) bool { return len(damage.LostShards) == 0 && !damage.HasBrokenLog }), nil
}
