package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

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
