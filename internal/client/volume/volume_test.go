package volume

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const stripeSize = 16 * blockSize

var testLayout = placement.Layout{GroupCount: 1, StripeBlockCount: stripeSize / blockSize, ShardCount: 4}

func startManager(t testing.TB, limits Limits) *Manager {
	return startManagerWithDiskCache(t, limits, nil)
}

func startManagerWithDiskCache(t testing.TB, limits Limits, diskCache *diskcache.Cache) *Manager {
	manager := NewManager(nil, Options{Limits: limits, TemporaryDirectory: t.TempDir(), DiskCache: diskCache})
	t.Cleanup(manager.Close)
	return manager
}

// runWithVolume calls test in a synctest bubble, with an empty volume in a reliable model cluster.
func runWithVolume(t *testing.T, limits Limits, test func(t *testing.T, cluster *modelCluster, v *Volume)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newModelCluster(t, 0, testLayout)
		test(t, cluster, openTestVolume(t, cluster, startManager(t, limits)))
	})
}

func openTestVolume(t testing.TB, cluster *modelCluster, manager *Manager) *Volume {
	v := cluster.openVolume(manager)
	t.Cleanup(func() { _ = v.Close(context.Background()) }) // A test may have fenced it.
	return v
}

// takeOverVolume opens the database as another process does, with an empty cache.
func takeOverVolume(t testing.TB, cluster *modelCluster) *Volume {
	defer cluster.takeCallCounts()
	return openTestVolume(t, cluster, startManager(t, ComputeLimits(DefaultMemoryBudget)))
}

func closeVolume(t testing.TB, v *Volume) {
	t.Helper()
	if err := v.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func generateBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func writeAndCommit(v *Volume, data []byte, offset int64) error {
	transaction := v.Begin()
	defer transaction.Rollback()
	if _, err := transaction.WriteAt(data, offset); err != nil {
		return err
	}
	return transaction.Commit()
}

func commitBytes(t testing.TB, v *Volume, data []byte, offset int64) {
	t.Helper()
	if err := writeAndCommit(v, data, offset); err != nil {
		t.Fatal(err)
	}
}

// checkContent reads the volume one block at a time, as SQLite does.
func checkContent(t testing.TB, v *Volume, expected []byte) {
	t.Helper()
	if size := v.GetSize(); size != int64(len(expected)) {
		t.Fatalf("size is %d, expected %d", size, len(expected))
	}
	for part := range splitSegments(expected, 0) {
		actual := make([]byte, len(part.data))
		if _, err := v.ReadAt(actual, int64(part.block*blockSize)); err != nil || !bytes.Equal(actual, part.data) {
			t.Fatalf("block %d differs from the expected content, error %v", part.block, err)
		}
	}
}

func checkCalls(t *testing.T, cluster *modelCluster, expected map[string]int) {
	t.Helper()
	if actual := cluster.takeCallCounts(); !maps.Equal(actual, expected) {
		t.Errorf("calls are %v, expected %v", actual, expected)
	}
}

func checkError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("error is %v, expected %v", actual, expected)
	}
}

func TestCommitLogsOnlyChangedBytes(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 300*blockSize)
		commitBytes(t, v, content, 0)
		if counts := cluster.takeCallCounts(); counts["Append"] != 1 || counts["WriteChunk"] != 0 {
			t.Errorf("a commit of 300 blocks made the calls %v, expected one Append", counts)
		}
		before := v.GetStatus()
		commitBytes(t, v, content, 0)
		content[5000]++
		commitBytes(t, v, content, 0)
		const nonceSize = 30
		after := v.GetStatus()
		if after.CommitCount != before.CommitCount+1 || after.RecordBytes > before.RecordBytes+20+nonceSize {
			t.Errorf("an unchanged commit and a 1-byte commit changed the status from %+v to %+v", before, after)
		}
	})
}

func TestLargeCommitsUseChunksWhenMemtableMemoryIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := startManager(t, ComputeLimits(16<<20))
		content := generateBytes(1, 100*blockSize)
		var chunkBytes uint64
		for range 30 {
			cluster := newModelCluster(t, 0, testLayout)
			cluster.checkPart = func([]byte) error { return wire.StatusOverloaded }
			v := openTestVolume(t, cluster, manager)
			commitBytes(t, v, content, 0)
			chunkBytes += v.GetStatus().ChunkBytes
		}
		if size, limit := manager.memtableSize.Load(), manager.limits.TotalMemtableSize/largeRecordDivisor; size > limit || size < limit/3 || chunkBytes == 0 {
			t.Errorf("memtables take %d bytes with limit %d, and chunks %d", size, limit, chunkBytes)
		}
	})
}

func TestCommitOfUncachedBlockReadsNothing(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(1, blockSize), 0)
		closeVolume(t, v)
		content := generateBytes(2, blockSize)
		commitBytes(t, takeOverVolume(t, cluster), content, 0)
		checkCalls(t, cluster, map[string]int{"Append": 1})
		checkContent(t, takeOverVolume(t, cluster), content)
		checkCalls(t, cluster, nil)
	})
}

func TestTakeoverFetchesChunksOnDemand(t *testing.T) {
	runWithVolume(t, ComputeLimits(1<<20), func(t *testing.T, cluster *modelCluster, v *Volume) {
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		content := generateBytes(1, 2000*blockSize)
		commitBytes(t, v, content, 0)
		if entries, err := os.ReadDir(v.manager.temporaryDirectory); err != nil || len(entries) > 0 {
			t.Errorf("temporary directory holds %v, error %v", entries, err)
		}
		successor := takeOverVolume(t, cluster)
		checkContent(t, successor, content)
		if status := successor.GetStatus(); status.FetchedBlockCount > 0 || status.MemtableSize < int64(len(content)) {
			t.Errorf("status is %+v, expected the whole content in the memtable", status)
		}
		if size := successor.manager.memtableSize.Load(); size > blockSize {
			t.Errorf("the memtable takes %d bytes of memory, expected only an index", size)
		}
	})
}

func TestReopenReusesCacheUnlessAnotherOwnerWrote(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 3*blockSize)
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		cluster.takeCallCounts()
		v = cluster.openVolume(v.manager)
		checkContent(t, v, content)
		closeVolume(t, v)
		checkCalls(t, cluster, map[string]int{"Close": 1})

		for _, isCheckpointed := range []bool{false, true} {
			content[0]++
			other := takeOverVolume(t, cluster)
			commitBytes(t, other, content, 0)
			if isCheckpointed {
				closeVolume(t, other)
			}
			v = cluster.openVolume(v.manager)
			checkContent(t, v, content)
			closeVolume(t, v)
		}
	})
}

func TestReadSkipsCorruptReplicas(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := generateBytes(1, 2*stripeSize)
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		const block = stripeSize/blockSize + 1
		replicas := &cluster.shards[1]
		delete(replicas[0].blocks, block)
		replicas[1].blocks[block] = replicas[1].blocks[block+1]
		v = takeOverVolume(t, cluster)
		checkContent(t, v, content)
		closeVolume(t, v)

		damaged := replicas[2].blocks[block]
		damaged.content[7]++
		replicas[2].blocks[block] = damaged
		_, err := takeOverVolume(t, cluster).ReadAt(make([]byte, 1), block*blockSize)
		if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "block 17 in stripe 1") {
			t.Errorf("error is %v, expected ErrCorrupt for block 17 in stripe 1", err)
		}
		checkCalls(t, cluster, map[string]int{"ReadBlocks": 1, "ReportCorruption": replicaCount})
	})
}

func TestOneCorruptCopyBesideLostPinsIsNoCorruption(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(1, stripeSize), 0)
		closeVolume(t, v)
		cluster.update(func() { cluster.readError = errors.Join(quorum.ErrPinLost, wire.StatusPinLost, wire.StatusCorrupt) })
		if _, err := takeOverVolume(t, cluster).ReadAt(make([]byte, 1), 0); !errors.Is(err, quorum.ErrPinLost) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v, expected ErrPinLost without ErrCorrupt", err)
		}
	})
}

func TestSlowReadDoesNotCacheStaleBlock(t *testing.T) {
	for name, scenario := range map[string]struct{ isChunked, isCheckpointed bool }{
		"inline": {}, "chunked": {isChunked: true}, "checkpointed": {isCheckpointed: true},
	} {
		t.Run(name, func(t *testing.T) {
			limits := ComputeLimits(DefaultMemoryBudget)
			if scenario.isChunked {
				limits.InlinePayloadSize = 1
			}
			runWithVolume(t, limits, func(t *testing.T, cluster *modelCluster, v *Volume) {
				previous, content := generateBytes(1, blockSize), generateBytes(2, blockSize)
				commitBytes(t, v, previous, 0)
				closeVolume(t, v)
				if cluster.replyLatency = time.Minute; !scenario.isCheckpointed {
					setPartCheck(cluster, func([]byte) error { return wire.StatusOverloaded })
				}
				v = openTestVolume(t, cluster, startManager(t, limits))
				var reader sync.WaitGroup
				reader.Go(func() { checkContent(t, v, previous) })
				synctest.Wait()
				commitBytes(t, v, content, 0)
				reader.Wait()
				checkContent(t, v, content)
			})
		})
	}
}

func TestScanReadsAheadAndPointReadsDoNot(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		const blockCount = 1024
		content := generateBytes(1, blockCount*blockSize)
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		cluster.update(func() { cluster.maxLatency = 2 * time.Millisecond })

		v = takeOverVolume(t, cluster)
		checkContent(t, v, content)
		if status := v.GetStatus(); status.CacheMissCount > minScanReadCount || status.FetchedBlockCount != blockCount {
			t.Errorf("after a scan of %d blocks the status is %+v", blockCount, status)
		}

		readBlock := func(block int) {
			if _, err := v.ReadAt(make([]byte, blockSize), int64(block*blockSize)); err != nil {
				t.Fatal(err)
			}
		}
		v = takeOverVolume(t, cluster)
		for block := blockCount - 1; block >= 0; block-- {
			readBlock(block)
		}
		if status := v.GetStatus(); status.CacheMissCount > minScanReadCount || status.FetchedBlockCount != blockCount {
			t.Errorf("after a descending scan of %d blocks the status is %+v", blockCount, status)
		}

		v = takeOverVolume(t, cluster)
		const interiorPageDistance = 100
		for block := range blockCount {
			if block > 0 && block%interiorPageDistance == 0 {
				readBlock(min(block+interiorPageDistance, blockCount-1))
			}
			readBlock(block)
		}
		if count := v.GetStatus().FetchedBlockCount; count != blockCount {
			t.Errorf("a B-tree scan of %d blocks fetched %d", blockCount, count)
		}

		v = takeOverVolume(t, cluster)
		disableNeighbors(v)
		for _, block := range rand.New(rand.NewPCG(1, 1)).Perm(blockCount)[:50] {
			readBlock(block)
		}
		checkCalls(t, cluster, map[string]int{"ReadBlocks": 50})
	})
}

func TestInvalidUseReturnsErrors(t *testing.T) {
	runWithVolume(t, ComputeLimits(0), func(t *testing.T, _ *modelCluster, v *Volume) {
		checkError(t, writeAndCommit(v, []byte{1}, MaxSize), ErrTooLarge)
		checkError(t, writeAndCommit(v, []byte{1}, MaxTransactionSize), ErrTooLarge)
		if _, err := v.ReadAt([]byte{0}, -1); err == nil || writeAndCommit(v, []byte{1}, -1) == nil {
			t.Error("offset -1 is accepted")
		}
		v.manager.temporaryDirectory = filepath.Join(t.TempDir(), "missing")
		checkError(t, writeAndCommit(v, make([]byte, 1<<20), 0), os.ErrNotExist)
		commitBytes(t, v, []byte{1}, 0)

		replaced, open := v.Begin(), v.Begin()
		checkError(t, replaced.Commit(), ErrClosed)
		checkError(t, v.CheckLease(), nil)
		closeVolume(t, v)
		_, readErr := v.ReadAt([]byte{0}, 0)
		for _, err := range []error{readErr, open.Commit(), v.CheckLease(), v.Delete(t.Context())} {
			checkError(t, err, ErrClosed)
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	cluster := newModelCluster(f, 0, testLayout)
	cluster.checkPart = func([]byte) error { return wire.StatusOverloaded }
	v := openTestVolume(f, cluster, startManager(f, ComputeLimits(0)))
	commitBytes(f, v, []byte("inline"), 0)
	commitBytes(f, v, generateBytes(1, 2*stripeSize), 0)
	for _, record := range cluster.records {
		f.Add(record.Payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		content, err := decodePayload(payload, testLayout, nil)
		if err != nil {
			return
		}
		target := wire.Position{LSN: 1, Size: MaxSize}
		decoded := memtable{pools: &slabPools{}}
		decoded.addRecord(target, content)
		plans := planBatches(testLayout, decoded.sealLayers(), make([]uint64, testLayout.ShardCount), target)
		hasValidBlock := slices.ContainsFunc(content.changes, func(c change) bool { return c.Index < MaxSize/blockSize })
		if hasValidBlock && len(plans) == 0 {
			t.Errorf("payload %x has changes, but needs no batch", payload)
		}
	})
}
