package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Only node 3 still has the shard. The others have dropped it, and have the fence of a new database that keeps the version of the deletion.
func TestShardOfDeletedDatabaseDoesNotSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, repair.Options{})
		c.homeState.Store(&wire.LockState{
			Name: testKey.Name, Lock: wire.Lock{Epoch: 9}, Checkpoint: wire.Checkpoint{Position: wire.Position{LSN: 7}, ShardVersions: []uint64{5}},
		})
		c.commitTo(4, 0, 3)
		c.requireSuccess(c.nodes[1].store.Fence(testKey.Name, testKey.Shard, 9))
		time.Sleep(time.Minute)
		for id, node := range c.nodes {
			state, _ := node.store.GetState(testKey)
			require.Zero(t, state.BlockCount, "blocks on node %d", id)
			require.Zero(t, c.getCounter(id, "repair_pulled_bytes"), "copied bytes on node %d", id)
		}
	})
}

// The replicas have version 1 and a part of version 3 of a shard that the checkpoint does not use. Node 4 then replaces node 3.
// Either all replicas keep the shard or none does, and the move finishes in both cases.
func TestNodesAgreeWhetherPartlyWrittenShardIsObsolete(t *testing.T) {
	for name, test := range map[string]struct{ checkpointLSN, expectedVersion uint64 }{
		"checkpoint below the written version": {2, 1},
		"checkpoint above the written version": {4, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, repair.Options{})
				c.commitTo(4, 0, 1, 2, 3)
				c.Commit(4, 1)
				c.Commit(4, 2)
				for id := placement.NodeID(1); id <= 3; id++ {
					c.requireSuccess(c.WriteParts(c.nodes[id].store, c.CreateBatch(1, 1)[0]))
				}
				c.homeState.Store(&wire.LockState{
					Name: testKey.Name, Lock: wire.Lock{Epoch: 2}, Checkpoint: wire.Checkpoint{Position: wire.Position{LSN: test.checkpointLSN}},
				})
				generation := c.setGroup([]placement.NodeID{1, 2, 4}, 3)
				time.Sleep(time.Minute)
				c.requireProgress(4, generation, 0)

				c.setGroup([]placement.NodeID{1, 2, 4}, 0)
				time.Sleep(time.Minute)
				for id, expected := range map[placement.NodeID]uint64{1: test.expectedVersion, 2: test.expectedVersion, 3: 0, 4: test.expectedVersion} {
					state, _ := c.nodes[id].store.GetState(testKey)
					require.Equal(t, expected, state.AppliedLSN, "version on node %d", id)
				}
			})
		})
	}
}
