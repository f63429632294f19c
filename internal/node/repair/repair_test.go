package repair_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func runWithCluster(t *testing.T, options repair.Options, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, startCluster(t, options)) })
}

func TestMissedCheckpointAndFenceAreRepairedIncrementally(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.commitTo(600, 0, 1, 2, 3)
		c.commitTo(600, 300, 1, 2)
		c.requireSuccess(c.nodes[1].store.Fence(testKey.Name, 0, 8))
		c.requireProgress(3, 1, 0)
		c.requireSuccess(c.VerifyCurrent(c.nodes[3].store))
		if size := c.getCounter(3, "repair_pulled_bytes"); size/placement.BlockSize != 1 {
			t.Errorf("repair pulled %d bytes, expected one block", size)
		}
		if state, _ := c.nodes[3].store.GetState(testKey); state.Epoch != 8 {
			t.Errorf("epoch = %d, expected 8", state.Epoch)
		}
	})
}

func TestOversizedListIsSplit(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(_ *testing.T, c *testCluster) {
		c.nodes[1].hasLongLists.Store(true)
		c.commitTo(10, 0, 1)
		c.requireProgress(3, 1, 0)
		c.requireSuccess(c.VerifyCurrent(c.nodes[3].store))
	})
}

func TestNewMapRepeatsOnlyTheChangedGroupsComparison(t *testing.T) {
	runWithCluster(t, repair.Options{Interval: time.Minute}, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		c.nodes[1].listedGroupCount.Store(0)
		editor := placement.NewEditor(c.clusterMap.Load())
		editor.SetGroup(*editor.GetMap().Groups[0])
		c.clusterMap.Store(editor.GetMap())
		c.nodes[2].NotifyMapChanged()
		time.Sleep(10 * time.Second)
		if count := c.nodes[1].listedGroupCount.Swap(0); count != 1 {
			t.Errorf("node 2 listed %d groups after one changed, expected 1", count)
		}
		time.Sleep(time.Minute)
		if count := c.nodes[1].listedGroupCount.Load(); count != 4 {
			t.Errorf("two peers listed %d groups in one interval, expected 2 each", count)
		}
	})
}

func TestCheckpointsInFlightAreNotRepaired(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		for range 200 {
			c.commitTo(4, 1, 1, 2)
			time.Sleep(70 * time.Millisecond)
			c.requireSuccess(c.WriteBatch(c.nodes[3].store, c.GetLSN()-1))
		}
		if size := c.getCounter(3, "repair_pulled_bytes"); size != 0 {
			t.Errorf("repair pulled %d bytes, expected 0", size)
		}
	})
}

func TestThrottledCopyCatchesUpWhileCheckpointsContinue(t *testing.T) {
	runWithCluster(t, repair.Options{RepairRate: 1 << 20}, func(t *testing.T, c *testCluster) {
		const blockCount = 2560
		c.commitTo(blockCount, 0, 1, 2, 3)
		generation, start := c.setGroup([]placement.NodeID{1, 2, 4}, 3), time.Now()
		for reported := uint64(0); reported != generation; reported, _ = c.nodes[4].GetProgress(c.clusterMap.Load(), testGroup) {
			if time.Since(start) > 15*time.Second {
				t.Fatal("the new replica has not caught up")
			}
			c.commitTo(blockCount, int(c.GetLSN()*97%blockCount), 1, 2, 3)
			if err := c.WriteBatch(c.nodes[4].store, c.GetLSN()-1); !errors.Is(err, wire.StatusShardBehind) {
				c.requireSuccess(err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		if elapsed := time.Since(start); elapsed < 5*time.Second {
			t.Errorf("10 MiB took %v of simulated time at 1 MiB/s", elapsed)
		}
		c.commitTo(blockCount, 5, 4)
		c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
	})
}

func TestRateLimitCountsBlocksOfZeros(t *testing.T) {
	runWithCluster(t, repair.Options{RepairRate: 1 << 20}, func(t *testing.T, c *testCluster) {
		const blockCount = 2560
		part, zeros := &wire.ShardPart{Target: 1, BlockCount: blockCount, IsLast: true}, make([]byte, placement.BlockSize)
		for index := range uint64(blockCount) {
			part.Deltas = delta.AppendWholeBlock(part.Deltas, index, delta.ComputeChecksum(delta.GetSeed(testKey.Name), index, zeros), zeros)
		}
		for id := range placement.NodeID(3) {
			c.requireSuccess(c.WriteParts(c.nodes[id+1].store, part))
		}
		c.setGroup([]placement.NodeID{1, 2, 4}, 3)
		time.Sleep(5 * time.Second)
		if state, _ := c.nodes[4].store.GetState(testKey); state.MaxWrittenLSN == 0 || state.AppliedLSN > 0 {
			t.Errorf("after 5 s at 1 MiB/s the copy of 10 MiB has state %+v, expected an unfinished transfer", state)
		}
	})
}

func TestSlowDiskLowersRateOnlyWhileNodeServesCommits(t *testing.T) {
	const pageCount, diskLatency = 16, 10 * time.Millisecond
	measureCopy := func(isServingCommits bool) (elapsed time.Duration) {
		runWithCluster(t, repair.Options{CoreCount: 8}, func(_ *testing.T, c *testCluster) {
			c.commitTo(pageCount*256, 0, 1, 2, 3)
			c.nodes[4].fileSystem.SetLatency(diskLatency)
			c.nodes[4].isServingCommits.Store(isServingCommits)
			c.setGroup([]placement.NodeID{1, 2, 4}, 3)
			for ; c.getCounter(4, "repair_transfers") == 0 && elapsed < time.Minute; time.Sleep(time.Millisecond) {
				if c.getCounter(4, "repair_pulled_bytes") > 0 {
					elapsed += time.Millisecond
				}
			}
			c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
		})
		return elapsed
	}
	if idle, serving := measureCopy(false), measureCopy(true); serving < 3*idle || serving > pageCount*time.Second/4 {
		t.Errorf("%d MiB took %v of simulated time on an idle node and %v beside commits, expected 3 times as long and at least 4 MiB/s",
			pageCount, idle, serving)
	}
}

func TestGenerationNeedsAnswersThatCoverEveryCheckpoint(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(_ *testing.T, c *testCluster) {
		members := []placement.NodeID{1, 2, 4}
		c.commitTo(10, 0, 1, 2, 3)
		c.nodes[1].isUnreachable.Store(true)
		c.setGroup(members, 3)
		c.requireProgress(4, 0, 0)

		c.nodes[2].isUnreachable.Store(true)
		c.setGroup(members, 3, 1, 2)
		c.requireProgress(4, 0, 0)

		c.nodes[2].hasOldMap.Store(true)
		c.nodes[2].isUnreachable.Store(false)
		c.nodes[3].isUnreachable.Store(true)
		generation := c.setGroup(members, 3, 1, 3)
		c.requireProgress(4, 0, 0)

		c.nodes[2].hasOldMap.Store(false)
		c.requireProgress(4, generation, 0)
	})
}

func TestFormerHolderKeepsShardUntilThreeReplicasHaveIt(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.commitTo(100, 0, 1, 2, 3)
		c.nodes[4].fileSystem.SetCapacity(1)
		generation := c.setGroup([]placement.NodeID{1, 2, 4}, 0)
		c.requireProgress(4, 0, 1)
		c.requireSuccess(c.VerifyCurrent(c.nodes[3].store))

		c.nodes[4].fileSystem.SetCapacity(1 << 30)
		c.requireProgress(4, generation, 0)
		c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
		if groups := c.nodes[3].store.ListGroups(); len(groups) > 0 {
			t.Errorf("the former holder still has shards in groups %v", groups)
		}
	})
}

func TestLastCopyOnFormerHolderIsRecovered(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.setGroup([]placement.NodeID{1, 2, 4}, 0)
		c.commitTo(100, 0, 3)
		time.Sleep(20 * time.Second)
		for _, id := range []placement.NodeID{1, 2, 4} {
			c.requireSuccess(c.VerifyCurrent(c.nodes[id].store))
		}
		if groups := c.nodes[3].store.ListGroups(); len(groups) > 0 {
			t.Errorf("the former holder still has shards in groups %v", groups)
		}
	})
}

// The shard of a retired node can have lost commits.
func TestRetiredFormerHolderIsNoSource(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.setGroup([]placement.NodeID{1, 2, 4}, 0)
		next := *c.clusterMap.Load()
		next.Nodes = slices.Clone(next.Nodes)
		next.GetNode(3).State = placement.NodeRetired
		c.clusterMap.Store(&next)
		c.commitTo(100, 0, 3)
		time.Sleep(20 * time.Second)
		for _, id := range []placement.NodeID{1, 2, 4} {
			if groups := c.nodes[id].store.ListGroups(); len(groups) > 0 {
				t.Errorf("node %d has shards in groups %v, expected none", id, groups)
			}
		}
	})
}

func TestScrubberRepairsEachReplicaFromTheOthers(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(_ *testing.T, c *testCluster) {
		c.commitTo(300, 0, 1, 2, 3)
		c.corruptBlock(1, 7)
		c.corruptBlock(2, 7)
		c.corruptBlock(3, 200)
		time.Sleep(time.Minute)
		for id := placement.NodeID(1); id <= 3; id++ {
			c.requireSuccess(c.VerifyCurrent(c.nodes[id].store))
			c.requireProgress(id, 1, 0)
		}
	})
}

func TestBlockLostEverywhereIsReportedButDoesNotStopAMove(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.commitTo(100, 0, 1, 2, 3)
		for id := placement.NodeID(1); id <= 3; id++ {
			c.corruptBlock(id, 7)
		}
		c.requireProgress(4, c.setGroup([]placement.NodeID{1, 2, 4}, 3), 1)
		if lostBlocks, err := c.VerifyReplica(c.nodes[4].store); err != nil || len(lostBlocks) != 1 {
			t.Errorf("lost blocks = %v, %v; expected [7]", lostBlocks, err)
		}
	})
}

func TestReportedBlockIsPatched(t *testing.T) {
	runWithCluster(t, repair.Options{ScrubPause: time.Hour}, func(_ *testing.T, c *testCluster) {
		c.commitTo(100, 0, 1, 2, 3)
		c.corruptBlock(2, 7)
		c.nodes[2].store.ReportCorruption(testKey.Name, 7)
		time.Sleep(time.Second)
		c.requireSuccess(c.VerifyCurrent(c.nodes[2].store))
	})
}

func TestIdleNodeDoesNotWrite(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.commitTo(100, 0, 1, 2, 3)
		time.Sleep(time.Second)
		c.nodes[1].fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind != memdisk.OperationOpen && operation.Kind != memdisk.OperationRead {
				t.Errorf("an idle node performs %+v", operation)
			}
			return nil
		})
		time.Sleep(20 * time.Minute)
		c.nodes[1].fileSystem.SetFaultHook(nil)
	})
}
