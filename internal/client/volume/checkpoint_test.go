package volume

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func setPartCheck(cluster *modelCluster, checkPart func(deltas []byte) error) {
	cluster.update(func() { cluster.checkPart = checkPart })
}

func TestIdleVolumeCheckpointsTouchedShardsOnce(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		time.Sleep(time.Hour)
		checkCalls(t, cluster, nil)
		commitBytes(t, v, generateBytes(1, 4*stripeSize), 0)
		time.Sleep(4 * timing.CheckpointIdleInterval)
		checkCalls(t, cluster, map[string]int{"Append": 1, "StartBatch": 4, "WritePart": 4, "SetCheckpoint": 1})

		before := v.GetStatus().CheckpointBytes
		for value := range byte(100) {
			commitBytes(t, v, []byte{value, value + 1}, stripeSize)
		}
		time.Sleep(time.Hour)
		checkCalls(t, cluster, map[string]int{"Append": 100, "StartBatch": 1, "WritePart": 1, "SetCheckpoint": 1})
		if status := v.GetStatus(); status.CheckpointBytes > before+20 || status.MemtableSize != 0 {
			t.Errorf("100 commits to 2 bytes took the checkpoint bytes from %d to the status %+v", before, status)
		}
	})
}

func TestSlowlyGrowingMemtableIsCheckpointed(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, _ *modelCluster, v *Volume) {
		for value := range byte(8 * timing.CheckpointIntervalCount) {
			commitBytes(t, v, []byte{value}, 0)
			time.Sleep(timing.CheckpointIdleInterval / 4)
		}
		if count := v.GetStatus().CheckpointCount; count == 0 || count > 3 {
			t.Errorf("%d checkpoints ran, expected 1 to 3", count)
		}
	})
}

func TestPauseDoesNotCheckpointSmallMemtable(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, []byte{1}, 0)
		time.Sleep(timing.CheckpointIntervalCount * timing.CheckpointIdleInterval / 4)
		checkCalls(t, cluster, map[string]int{"Append": 1})
		time.Sleep(3 * timing.CheckpointIntervalCount * timing.CheckpointIdleInterval)
		checkCalls(t, cluster, map[string]int{"StartBatch": 1, "WritePart": 1, "SetCheckpoint": 1})
	})
}

func TestAgeOfCheckpointedMemtableVariesWidely(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, _ *modelCluster, v *Volume) {
		const meanAge, checkpointCount = timing.CheckpointIntervalCount * timing.CheckpointIdleInterval, 60
		outlierCount, value := 0, byte(0)
		for index := range uint64(checkpointCount) {
			start := time.Now()
			for ; v.GetStatus().CheckpointCount == index; time.Sleep(timing.CheckpointIdleInterval / 4) {
				value++
				commitBytes(t, v, []byte{value}, 0)
			}
			if (time.Since(start) - meanAge).Abs() > meanAge/4 {
				outlierCount++
			}
		}
		if outlierCount < checkpointCount/4 {
			t.Errorf("%d of %d ages differ from %v by more than a quarter, expected about half", outlierCount, checkpointCount, meanAge)
		}
	})
}

// A replica can hold the middle value of X, Y, X, and bytes that a truncation removed.
func TestBatchCorrectsReplicaAtIntermediateVersion(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		original := generateBytes(1, 3*blockSize)
		commitBytes(t, v, original, 0)
		closeVolume(t, v)
		v = cluster.openVolume(v.manager)
		commitBytes(t, v, []byte("intermediate"), 0)
		if _, err := v.checkpointer.writeMemtable(t.Context()); err != nil {
			t.Fatal(err)
		}
		crashed := v
		v = takeOverVolume(t, cluster)
		checkError(t, crashed.Close(t.Context()), quorum.ErrFailed)

		commitBytes(t, v, original[:100], 0)
		for _, size := range []int64{blockSize + 1, 3 * blockSize} {
			transaction := v.Begin()
			checkError(t, errors.Join(transaction.Truncate(size), transaction.Commit()), nil)
		}
		closeVolume(t, v)
		clear(original[blockSize+1:])
		checkContent(t, takeOverVolume(t, cluster), original)
	})
}

func TestFullMemtableFailsCommitsButNotDelete(t *testing.T) {
	limits := ComputeLimits(1 << 20)
	runWithVolume(t, limits, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(0, 8*stripeSize), 0)
		time.Sleep(4 * timing.CheckpointIdleInterval)
		setPartCheck(cluster, func(deltas []byte) error {
			if len(deltas) > 0 {
				return wire.StatusDiskFull
			}
			return nil
		})
		var err error
		start := time.Now()
		for seed := uint64(1); err == nil && seed < 1000; seed++ {
			err = writeAndCommit(v, generateBytes(seed, blockSize), 0)
		}
		checkError(t, err, quorum.ErrUnavailable)
		checkError(t, err, wire.StatusDiskFull)
		if status := v.GetStatus(); time.Since(start) != timing.BackPressureTimeout || status.MemtableSize > limits.MemtableSize+2*blockSize {
			t.Errorf("commits failed after %v with the status %+v", time.Since(start), status)
		}
		if count := cluster.takeCallCounts()["StartBatch"]; count > 20 {
			t.Errorf("%d batches started, expected a back-off", count)
		}

		checkError(t, v.Delete(t.Context()), nil)
		if count := cluster.countStoredBlocks(); count > 0 || cluster.checkpoint.Exists || len(cluster.records) > 0 {
			t.Errorf("after Delete, %d blocks and %d records remain at %+v", count, len(cluster.records), cluster.checkpoint)
		}
	})
}

func TestCommitsWaitForSlowCheckpoint(t *testing.T) {
	limits := ComputeLimits(1 << 20)
	limits.ChunkedBlockCount = 100
	runWithVolume(t, limits, func(t *testing.T, cluster *modelCluster, v *Volume) {
		const partLatency = 3 * timing.BackPressureTimeout
		setPartCheck(cluster, func([]byte) error {
			time.Sleep(partLatency)
			return nil
		})
		start := time.Now()
		commitBytes(t, v, generateBytes(1, 200*blockSize), 0)
		commitBytes(t, v, []byte("a small commit follows at once"), 0)
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("a large and a small commit waited %v", elapsed)
		}
		content := generateBytes(2, 200*blockSize)
		commitBytes(t, v, content, 0)
		if elapsed := time.Since(start); elapsed < partLatency || v.GetStatus().ThrottledCommitCount != 1 {
			t.Errorf("the second large commit waited %v, expected it to wait for the checkpoint of the first", elapsed)
		}
		closeVolume(t, v)
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestShrinkingFreesBlocksInEveryShard(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(1, 7*stripeSize), 0)
		time.Sleep(4 * timing.CheckpointIdleInterval)
		cluster.takeCallCounts()
		transaction := v.Begin()
		checkError(t, errors.Join(transaction.Truncate(5*stripeSize), transaction.Commit()), nil)
		closeVolume(t, v)
		checkCalls(t, cluster, map[string]int{"Append": 1, "StartBatch": 2, "WritePart": 2, "Close": 1})
		if actual, expected := cluster.countStoredBlocks(), 5*stripeSize/blockSize; actual != expected {
			t.Errorf("%d blocks are stored, expected %d", actual, expected)
		}
	})
}

func TestCloseWithEndedContextReleasesLeaseAndLosesNothing(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, blockSize)
		commitBytes(t, v, content, 0)
		setPartCheck(cluster, func([]byte) error {
			<-v.ctx.Done()
			return v.ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		checkError(t, v.Close(ctx), context.Canceled)
		checkCalls(t, cluster, map[string]int{"Append": 1, "StartBatch": 1, "Close": 1})
		setPartCheck(cluster, nil)
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestPanicInCheckpointIsReportedAndRetried(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		setPartCheck(cluster, func([]byte) error { panic("injected panic") })
		commitBytes(t, v, generateBytes(1, 2*stripeSize), 0)
		time.Sleep(4 * timing.CheckpointIdleInterval)
		if status := v.GetStatus(); !strings.Contains(status.CheckpointError, "injected panic") {
			t.Errorf("status is %+v, expected the panic as the checkpoint error", status)
		}
		setPartCheck(cluster, nil)
		time.Sleep(2 * timing.MaxCheckpointRetryDelay)
		if status := v.GetStatus(); status.CheckpointError != "" || status.CheckpointLSN != status.LSN {
			t.Errorf("status is %+v, expected a complete checkpoint", status)
		}
	})
}
