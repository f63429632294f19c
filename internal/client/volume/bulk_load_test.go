package volume

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type uncachedReader struct{ *Volume }

func (r uncachedReader) ReadAt(p []byte, offset int64) (int, error) { return r.ReadUncached(p, offset) }

func stageBulkLoad(t *testing.T, v *Volume, content []byte) *BulkLoad {
	t.Helper()
	load, err := v.StageBulkLoad(t.Context(), bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	return load
}

func checkStoredBlockCount(t *testing.T, cluster *modelCluster, expected int) {
	t.Helper()
	if count := cluster.countStoredBlocks(); count != expected {
		t.Errorf("the shards hold %d blocks, expected %d", count, expected)
	}
}

func TestBulkLoadWritesEachBlockOnce(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 9*stripeSize+100)
		checkError(t, stageBulkLoad(t, v, content).Commit(), nil)
		time.Sleep(time.Second)
		checkCalls(t, cluster, map[string]int{"Append": 2, "StartBatch": 4, "WritePart": 4, "SetCheckpoint": 2})
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestNextOwnerStoresTheCheckpointOfABulkLoad(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		load := stageBulkLoad(t, v, generateBytes(1, stripeSize))
		_, err := v.session.Append(quorum.Commit{Size: stripeSize, Exists: true, Payload: wire.EncodeBulkLoadCommit()})
		checkError(t, err, nil)
		takeOverVolume(t, cluster)
		time.Sleep(time.Second)
		cluster.update(func() {
			if version := cluster.checkpoint.GetShardVersion(0); version != load.target.LSN {
				t.Errorf("the stored checkpoint has version %d of shard 0, expected %d", version, load.target.LSN)
			}
		})
	})
}

// The memtable is empty by then, so no timer would repeat it.
func TestFailedCheckpointOfABulkLoadIsRepeated(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		checkError(t, v.committer.appendRecord(quorum.Commit{Exists: true}), nil)
		cluster.update(func() { cluster.failureRate = 1 })
		_, err := v.StageBulkLoad(t.Context(), bytes.NewReader(make([]byte, blockSize)), blockSize)
		checkError(t, err, quorum.ErrUnavailable)
		cluster.update(func() { cluster.failureRate = 0 })
		time.Sleep(5 * time.Minute)
		cluster.update(func() {
			if count := len(cluster.records); count > 0 {
				t.Errorf("the log has %d records, expected none", count)
			}
		})
	})
}

func TestAbandonedBulkLoadIsRemoved(t *testing.T) {
	followers := map[string]func(*testing.T, *modelCluster, *Volume) (blockCount int){
		"takeover": func(t *testing.T, cluster *modelCluster, _ *Volume) int {
			closeVolume(t, takeOverVolume(t, cluster))
			return 0
		},
		"commit": func(t *testing.T, _ *modelCluster, v *Volume) int {
			commitBytes(t, v, []byte("new"), 0)
			return 1
		},
		"smaller bulk load": func(t *testing.T, _ *modelCluster, v *Volume) int {
			checkError(t, stageBulkLoad(t, v, generateBytes(2, 2*blockSize)).Commit(), nil)
			return 2
		},
	}
	for name, follow := range followers {
		t.Run(name, func(t *testing.T) {
			runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
				abandoned := stageBulkLoad(t, v, generateBytes(1, 4*stripeSize))
				checkStoredBlockCount(t, cluster, 4*stripeSize/blockSize)
				blockCount := follow(t, cluster, v)
				if abandoned.Commit() == nil {
					t.Error("the abandoned bulk load has committed")
				}
				time.Sleep(5 * time.Minute)
				checkStoredBlockCount(t, cluster, blockCount)
			})
		})
	}
}

// The memtable of a closed volume does not receive the commit, and so still says that the blocks are surplus.
func TestCloseDuringTheCommitKeepsABulkLoad(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 2*stripeSize)
		load := stageBulkLoad(t, v, content)
		cluster.update(func() { cluster.maxLatency = time.Second })
		result := make(chan error)
		go func() { result <- load.Commit() }()
		time.Sleep(time.Nanosecond)
		closeVolume(t, v)
		checkError(t, <-result, nil)
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}

func TestBulkLoadRepeatsOnlyABatchThatHasProgressed(t *testing.T) {
	limits := ComputeLimits(0)
	limits.TransferBlockCount = 4
	runWithVolume(t, limits, func(t *testing.T, cluster *modelCluster, v *Volume) {
		var partCount, firstFailure, lastFailure atomic.Int64
		cluster.checkPart = func(deltas []byte) error {
			if len(deltas) == 0 {
				return nil
			}
			if index := partCount.Add(1); firstFailure.Load() <= index && index <= lastFailure.Load() {
				return quorum.ErrUnavailable
			}
			return nil
		}
		content := generateBytes(1, stripeSize)
		firstFailure.Store(2)
		lastFailure.Store(3)
		_, err := v.StageBulkLoad(t.Context(), bytes.NewReader(content), stripeSize)
		checkError(t, err, quorum.ErrUnavailable)

		partCount.Store(0)
		lastFailure.Store(2)
		checkError(t, stageBulkLoad(t, v, content).Commit(), nil)
		checkContent(t, v, content)
	})
}

func TestBulkLoadRefusesInvalidInput(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, _ *modelCluster, v *Volume) {
		source := bytes.NewReader(generateBytes(1, blockSize))
		_, err := v.StageBulkLoad(t.Context(), source, MaxSize+1)
		checkError(t, err, ErrTooLarge)
		_, err = v.StageBulkLoad(t.Context(), source, blockSize+1)
		checkError(t, err, io.EOF)
		commitBytes(t, v, []byte("old"), 0)
		if _, err := v.StageBulkLoad(t.Context(), source, blockSize); err == nil {
			t.Error("a bulk load into a volume with content has no error")
		}
		checkContent(t, v, []byte("old"))
	})
}
