package repair_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// damageInode fails every operation on the only shard file of each node, including its removal.
func (c *testCluster) damageInode(nodes ...placement.NodeID) {
	for _, id := range nodes {
		names, err := c.nodes[id].fileSystem.ListDirectory("shards/files")
		c.requireSuccess(err)
		c.nodes[id].fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Path == "shards/files/"+names[0] {
				return syscall.EUCLEAN
			}
			return nil
		})
		_, err = c.VerifyReplica(c.nodes[id].store)
		require.ErrorIs(c.t, err, syscall.EUCLEAN)
	}
}

func (c *testCluster) requireIntactReplicas() {
	c.t.Helper()
	for id := placement.NodeID(1); id <= 3; id++ {
		c.requireSuccess(c.VerifyCurrent(c.nodes[id].store))
		require.Equal(c.t, wire.ShardIntact, c.nodes[id].SummarizeShards(testGroup)[0].Condition)
	}
}

func TestUnopenableFileIsReplacedFromPeers(t *testing.T) {
	for _, nodes := range [][]placement.NodeID{{1}, {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, repair.Options{})
			c.commitTo(100, 0, 1, 2, 3)
			c.damageInode(nodes...)
			require.Equal(t, wire.ShardDamaged, c.nodes[1].SummarizeShards(testGroup)[0].Condition)
			time.Sleep(time.Minute)
			// The recovery of the second disk gives the first replica two sources.
			c.nodes[2].fileSystem.SetFaultHook(nil)
			time.Sleep(2 * time.Minute)
			c.requireIntactReplicas()
		})
	}
}

func TestUnreadableReplicasStayWithoutTwoReadablePeers(t *testing.T) {
	for _, nodes := range [][]placement.NodeID{{1, 2}, {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, repair.Options{})
			c.commitTo(100, 0, 1, 2, 3)
			c.damageInode(nodes...)
			time.Sleep(time.Hour)
			for _, id := range nodes {
				c.nodes[id].fileSystem.SetFaultHook(nil)
			}
			time.Sleep(time.Minute)
			c.requireIntactReplicas()
			for _, id := range nodes {
				require.Zero(t, c.getCounter(id, "repair_transfers"))
			}
		})
	}
}

// Nothing has read the damaged block of the replicas 1 and 2 when the move from node 3 to node 4 begins.
func TestMoveSurvivesUnknownDamageOfTheOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, repair.Options{ScrubPause: time.Hour})
		c.commitTo(100, 0, 1, 2, 3)
		time.Sleep(time.Minute)
		c.corruptBlock(1, 7)
		c.corruptBlock(2, 7)
		c.setGroup([]placement.NodeID{1, 2, 4}, 3)
		time.Sleep(time.Minute)
		c.setGroup([]placement.NodeID{1, 2, 4}, 0)
		time.Sleep(time.Minute)
		c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
	})
}
