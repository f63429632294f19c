package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const sourceBlockCount = 64

// copyToNode4 gives node 4 the role of node 3, which has missed a change of changedBlock.
func (c *testCluster) copyToNode4(changedBlock int) {
	// A round in which node 3 still has its role would copy the change.
	c.setGroup([]placement.NodeID{1, 2, 4}, 0)
	time.Sleep(10 * time.Second)
	c.commitTo(sourceBlockCount, changedBlock, 1, 2)
	c.requireSuccess(c.nodes[4].store.DropShard(testKey, c.GetLSN()))
	c.setGroup([]placement.NodeID{1, 2, 4}, 0)
	time.Sleep(10 * time.Second)
	c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
}

// checkOneBlockPulled verifies the replica of node 3, and fails unless its repair_pulled_bytes is one block above previousSize.
func (c *testCluster) checkOneBlockPulled(previousSize uint64) error {
	c.requireSuccess(c.VerifyCurrent(c.nodes[3].store))
	if size := c.getCounter(3, "repair_pulled_bytes") - previousSize; size != placement.BlockSize {
		return fmt.Errorf("node 3 pulled %d bytes, expected %d", size, placement.BlockSize)
	}
	return nil
}

// The repetitions cover the random order of the sources.
func TestReturningReplicaAvoidsItsSuccessor(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(_ *testing.T, c *testCluster) {
		c.commitTo(sourceBlockCount, 0, 1, 2, 3)
		for changedBlock := range 20 {
			// Node 3 keeps its shard while it has a pin.
			_, err := c.nodes[3].store.CreatePin(testKey, uint64(changedBlock+1), "reader", time.Minute)
			c.requireSuccess(err)
			c.copyToNode4(changedBlock)
			previousSize := c.getCounter(3, "repair_pulled_bytes")
			c.requireProgress(3, c.setGroup([]placement.NodeID{1, 2, 3}, 4), 0)
			c.requireSuccess(c.checkOneBlockPulled(previousSize))
		}
	})
}

func TestCatchUpFromRebuiltReplicaCopiesOnlyChanges(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(_ *testing.T, c *testCluster) {
		c.commitTo(sourceBlockCount, 0, 1, 2, 3)
		_, err := c.nodes[3].store.CreatePin(testKey, 1, "reader", time.Minute)
		c.requireSuccess(err)
		c.copyToNode4(1)
		c.nodes[1].isUnreachable.Store(true)
		c.nodes[2].isUnreachable.Store(true)
		c.setGroup([]placement.NodeID{1, 3, 4}, 0)
		time.Sleep(10 * time.Second)
		c.requireSuccess(c.checkOneBlockPulled(0))
	})
}
