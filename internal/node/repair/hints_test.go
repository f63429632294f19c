package repair_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Replica 3 has missed a change of a block that the other two then lose.
func TestLostBlockWaitsForSilentHolderOfHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, repair.Options{})
		c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0, 4)
		c.nodes[4].isUnreachable.Store(true)
		c.commitTo(100, 0, 1, 2, 3)
		synctest.Wait()
		c.commitTo(100, 7, 1, 2)
		for _, part := range c.CreateBatch(1, 100) {
			c.requireSuccess(c.nodes[4].hints.WriteHint(&wire.Hint{Name: testKey.Name, Epoch: 1, Part: *part}))
		}
		c.corruptBlock(1, 7)
		c.corruptBlock(2, 7)
		time.Sleep(time.Minute)
		c.nodes[4].isUnreachable.Store(false)
		c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0)
		time.Sleep(time.Minute)
		c.requireIntactReplicas()
	})
}

// writeHints gives node 4 the batch from version base to the latest.
func (c *testCluster) writeHints(base uint64) { c.writeHintsTo(4, base) }

func (c *testCluster) writeHintsTo(node placement.NodeID, base uint64) {
	for _, part := range c.CreateBatch(base, 30) {
		c.requireSuccess(c.nodes[node].hints.WriteHint(&wire.Hint{Name: testKey.Name, Epoch: 1, Part: *part}))
	}
}

// startWithHintOfLostBlock leaves replica 3 empty. The other two have lost block 7, and the unreachable node 4 has both versions as hints.
func startWithHintOfLostBlock(t *testing.T) *testCluster {
	c := startCluster(t, repair.Options{})
	c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0, 4)
	c.nodes[4].isUnreachable.Store(true)
	synctest.Wait()
	for base := range uint64(2) {
		c.commitTo(100, 7, 1, 2)
		c.writeHints(base)
	}
	c.corruptBlock(1, 7)
	c.corruptBlock(2, 7)
	return c
}

func (c *testCluster) requireRepairAfterHolderReturns() {
	c.nodes[4].isUnreachable.Store(false)
	c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0)
	time.Sleep(time.Minute)
	c.requireIntactReplicas()
}

func TestEmptyReplicaWaitsForSilentHolderOfHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWithHintOfLostBlock(t)
		time.Sleep(time.Minute)
		state, _ := c.nodes[3].store.GetState(testKey)
		require.Zero(t, state.AppliedLSN)
		c.requireRepairAfterHolderReturns()
	})
}

func TestHintsPatchABlockThatEveryReplicaHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWithHintOfLostBlock(t)
		withLostNode := *c.clusterMap.Load()
		withLostNode.Nodes = slices.Clone(withLostNode.Nodes)
		withLostNode.GetNode(4).State = placement.NodeLost
		c.clusterMap.Store(&withLostNode)
		time.Sleep(time.Minute)
		state, _ := c.nodes[3].store.GetState(testKey)
		require.Equal(t, c.GetLSN(), state.AppliedLSN, "an empty replica does not wait for a lost node")
		c.requireRepairAfterHolderReturns()
	})
}

// Replica 3 is down, and the standby has a copy in place of its hints.
func TestStandbyErasesItsCopyOfADeletedDatabase(t *testing.T) {
	for name, newBlockCount := range map[string]int{"deleted": 0, "created again": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, repair.Options{})
				c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0, 3)
				c.nodes[3].isUnreachable.Store(true)
				c.commitTo(100, 0, 1, 2, 3, 4)
				c.commitTo(100, 7, 1, 2, 4)
				time.Sleep(time.Minute)
				c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))

				c.commitTo(0, 0, 1, 2)
				if newBlockCount > 0 {
					c.commitTo(newBlockCount, 0, 1, 2)
					c.writeHints(0)
				}
				time.Sleep(time.Minute)
				state, _ := c.nodes[4].store.GetState(testKey)
				require.LessOrEqual(t, state.BlockCount, uint64(newBlockCount))
			})
		})
	}
}

// Replica 3 is down. Both standbys have every hint and a copy of the first version, and list each other before either drops anything.
func TestStandbysDoNotDropTheirCopiesForEachOthersHints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, repair.Options{})
		c.nodes[3].isUnreachable.Store(true)
		c.Commit(100)
		for _, standby := range []placement.NodeID{4, 5} {
			c.nodes[standby].hasSlowLists.Store(true)
			c.requireSuccess(c.WriteBatch(c.nodes[standby].store, 0))
			c.writeHintsTo(standby, 0)
		}
		c.Commit(100, 7)
		c.writeHintsTo(4, 1)
		c.writeHintsTo(5, 1)
		c.requireSuccess(errors.Join(c.WriteBatch(c.nodes[1].store, 0), c.WriteBatch(c.nodes[2].store, 0)))
		c.setGroup([]placement.NodeID{1, 2, 3, 4, 5}, 0, 3)
		time.Sleep(time.Minute)

		// Replica 3 is emptied too, because an unreachable node of this cluster still copies.
		for _, replica := range []placement.NodeID{1, 2, 3} {
			c.requireSuccess(c.nodes[replica].store.DropShard(testKey, c.GetLSN()))
		}
		c.nodes[3].isUnreachable.Store(false)
		c.setGroup([]placement.NodeID{1, 2, 3, 4, 5}, 0)
		time.Sleep(time.Minute)
		c.requireIntactReplicas()
	})
}

// Replica 3 has the state in which a copy beside a writer ends, and its peers have the latest version. The hints must save it a second copy.
func TestHintsFollowACopyBesideAWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, repair.Options{})
		c.Commit(40)
		c.CommitCollision(1, 0, 35)
		c.requireSuccess(c.WriteParts(c.nodes[3].store, c.CreateBatch(0, 200)...))
		base := c.GetLSN()
		for value := range uint16(3) {
			c.CommitCollision(2+value, 0, 35)
			c.writeHints(c.GetLSN() - 1)
		}
		c.requireSuccess(c.WriteParts(c.nodes[3].store, c.CreateBatch(base, 1)[0]))
		c.requireSuccess(errors.Join(c.WriteBatch(c.nodes[1].store, 0), c.WriteBatch(c.nodes[2].store, 0)))
		c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0)
		time.Sleep(time.Minute)
		c.requireIntactReplicas()
		require.NotZero(t, c.getCounter(3, "repair_replayed_hints"))
	})
}

// Replica 3 has copied the first blocks of the latest version when the other two lose their disks. Each commit has changed the same bytes.
func TestHintsFollowAnUnfinishedCopy(t *testing.T) {
	for _, blockCount := range []int{40, 9000} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, repair.Options{})
			c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0, 4)
			c.nodes[4].isUnreachable.Store(true)
			blocks := make([]int, blockCount)
			for index := range blocks {
				blocks[index] = index
			}
			c.Commit(blockCount)
			c.CommitCollision(1, blocks...)
			c.requireSuccess(c.WriteParts(c.nodes[3].store, c.CreateBatch(0, 200)...))
			base := c.GetLSN()
			for value := range uint16(3) {
				c.CommitCollision(2+value, blocks...)
				c.writeHints(c.GetLSN() - 1)
			}
			c.requireSuccess(c.WriteParts(c.nodes[3].store, c.CreateBatch(base, 30)[0]))
			c.nodes[4].isUnreachable.Store(false)
			c.setGroup([]placement.NodeID{1, 2, 3, 4}, 0)
			time.Sleep(10 * time.Minute)
			c.requireIntactReplicas()
		})
	}
}
