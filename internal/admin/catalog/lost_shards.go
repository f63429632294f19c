package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// shardFinder calls a shard lost only after it has asked every node for it, because the operator then deletes the database.
type shardFinder struct {
	client     *quorum.Client
	layout     placement.Layout
	versions   map[shardKey]uint64
	isSearched map[placement.GroupIndex]bool
}

// findLostShards returns the shards of state that repair cannot bring to their version in checkpoint. It covers every shard
// that checkpoint uses, as the audit of the status does, and as the pins of a reader do.
func (f *shardFinder) findLostShards(ctx context.Context, state *wire.LockState, checkpoint *wire.Checkpoint) (shards []int, err error) {
	for shard := range placement.ShardIndex(f.layout.CountShards(checkpoint.Size)) {
		key, version := shardKey{checkpoint.GetShardName(state.Name), shard}, checkpoint.GetShardVersion(shard)
		if f.versions[key] < version {
			if err := f.searchGroup(ctx, f.layout.GetShardGroup(key.name, shard)); err != nil {
				return nil, err
			}
		}
		if f.versions[key] < version {
			shards = append(shards, int(shard))
		}
	}
	if len(shards) == 0 {
		return nil, nil
	}
	return f.removeReplacedShards(ctx, state.Name, checkpoint, shards)
}

// removeReplacedShards returns those of shards whose version in checkpoint the database still needs. A version falls
// only after a later checkpoint, when a deleted name is purged or becomes a clone.
func (f *shardFinder) removeReplacedShards(ctx context.Context, name string, checkpoint *wire.Checkpoint, shards []int) ([]int, error) {
	current, err := f.client.DescribeDatabase(ctx, name)
	if err != nil && !errors.Is(err, quorum.ErrNotFound) {
		return nil, err
	}
	if current.Last.LSN > 0 && current.Checkpoint.LSN <= checkpoint.LSN {
		return shards, nil
	}
	return slices.DeleteFunc(shards, func(shard int) bool {
		index := placement.ShardIndex(shard)
		return current.Checkpoint.GetShardVersion(index) != checkpoint.GetShardVersion(index)
	}), nil
}

func (f *shardFinder) searchGroup(ctx context.Context, group placement.GroupIndex) error {
	if f.isSearched[group] {
		return nil
	}
	f.isSearched[group] = true
	lists, err := f.client.SearchShards(ctx, group)
	for key, version := range computeRestorableVersions(lists) {
		f.versions[key] = max(f.versions[key], version)
	}
	return err
}

type shardKey struct {
	name  string
	index placement.ShardIndex
}

// computeRestorableVersions returns the highest version of each shard that repair can build from the replicas and the hints in lists.
func computeRestorableVersions(lists []*wire.ShardList) map[shardKey]uint64 {
	versions, hints := map[shardKey]uint64{}, map[shardKey][]wire.HintRange{}
	for _, list := range lists {
		isUnpatchable := map[shardKey]bool{}
		for _, state := range list.UnpatchableShards {
			isUnpatchable[shardKey{state.Name, state.Shard}] = true
		}
		for _, state := range list.Shards {
			if key := (shardKey{state.Name, state.Shard}); !isUnpatchable[key] {
				versions[key] = max(versions[key], state.AppliedLSN)
			}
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
