package catalog

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/placement"
)

// Damage is a database that has lost shards.
type Damage struct {
	Name string `json:"name"`
	// LostShards have no replica that is as recent as the database's checkpoint.
	LostShards []int `json:"lost_shards"`
}

// FindDamage returns the databases that have lost shards, in name order. It reads no block and takes no lease.
func (c *Catalog) FindDamage(ctx context.Context) ([]Damage, error) {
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
		highestVersions[key] = max(highestVersions[key], state.Version)
	}
	damages := []Damage{}
	for _, state := range lockStates {
		damage := Damage{Name: state.Name}
		for index, version := range state.Checkpoint.ShardVersions {
			if state.Last.Exists && highestVersions[shardKey{state.Name, placement.ShardIndex(index)}] < version {
				damage.LostShards = append(damage.LostShards, index)
			}
		}
		if len(damage.LostShards) > 0 {
			damages = append(damages, damage)
		}
	}
	return damages, nil
}
