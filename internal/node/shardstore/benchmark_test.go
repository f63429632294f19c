package shardstore_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The benchmarks use a real disk: 16 shards of 64 MiB, and commits that change 400 bytes in each of 3 blocks.
const (
	benchmarkShardCount = 16
	benchmarkBlockCount = 16384
	changedSize         = 400
	blocksPerCommit     = 3
	commitsPerPart      = 50
	// sparseBlockCount is that of a shard of 750 stripes.
	sparseBlockCount = 750 * 1024
)

var benchmarkLayout = placement.Layout{GroupCount: 64, StripeBlockCount: 1024, ShardCount: 1}

func openDiskStore(b *testing.B, path string, options shardstore.Options) (store *shardstore.Store, closeStore func()) {
	directory, err := disk.OpenDirectory(path)
	require.NoError(b, err)
	store, err = shardstore.Open(directory, "shards", options)
	require.NoError(b, err)
	return store, func() {
		require.NoError(b, store.Close())
		require.NoError(b, directory.Close())
	}
}

// shardWriter is the owner of one shard. A block's content depends only on the version that last changed it.
type shardWriter struct {
	name              string
	random            *rand.Rand
	version           uint64
	previous, content []byte
}

func newShardWriter(index int) *shardWriter {
	w := &shardWriter{name: fmt.Sprint("database-", index), random: rand.New(rand.NewPCG(uint64(index), 0))}
	w.previous = slices.Repeat([]byte{1}, placement.BlockSize)
	w.content = slices.Clone(w.previous)
	return w
}

// writeBlocks writes a batch of one part. Blocks from firstNew on are whole.
func (w *shardWriter) writeBlocks(store *shardstore.Store, blocks []uint64, firstNew, blockCount uint64) error {
	w.version++
	for offset := 0; offset < changedSize; offset += 8 {
		binary.LittleEndian.PutUint64(w.content[offset:], w.version<<32|0x0202020202020202)
	}
	part := &wire.ShardPart{Base: w.version - 1, Target: w.version, IsLast: true, BlockCount: blockCount}
	part.Deltas = make([]byte, 0, len(blocks)*(changedSize+32))
	for _, index := range blocks {
		if checksum := delta.ComputeChecksum(delta.GetSeed(w.name), index, w.content); index >= firstNew {
			part.Deltas = delta.AppendWholeBlock(part.Deltas, index, checksum, w.content)
		} else {
			part.Deltas = delta.AppendDifference(part.Deltas, index, checksum, w.previous, w.content)
		}
	}
	return store.WritePart(w.name, 0, 1, part)
}

func (w *shardWriter) loadBlocks(store *shardstore.Store, blockCount uint64) error {
	for first := uint64(0); first < blockCount; first += 256 {
		var blocks []uint64
		for index := first; index < min(first+256, blockCount); index++ {
			blocks = append(blocks, index)
		}
		if err := w.writeBlocks(store, blocks, first, first+uint64(len(blocks))); err != nil {
			return err
		}
	}
	return nil
}

func (w *shardWriter) writeCommits(store *shardstore.Store, commitCount int, isSkewed bool) error {
	zipf := rand.NewZipf(w.random, 1.1, 1, benchmarkBlockCount-1)
	for ; commitCount > 0; commitCount -= commitsPerPart {
		blocks := make([]uint64, commitsPerPart*blocksPerCommit)
		for index := range blocks {
			if blocks[index] = w.random.Uint64N(benchmarkBlockCount); isSkewed {
				blocks[index] = zipf.Uint64() * 7919 % benchmarkBlockCount
			}
		}
		slices.Sort(blocks)
		if err := w.writeBlocks(store, slices.Compact(blocks), benchmarkBlockCount, benchmarkBlockCount); err != nil {
			return err
		}
	}
	return nil
}

func runWriters(b *testing.B, writers []*shardWriter, run func(*shardWriter) error) {
	var goroutines errgroup.Group
	goroutines.SetLimit(benchmarkShardCount)
	for _, writer := range writers {
		goroutines.Go(func() error { return run(writer) })
	}
	require.NoError(b, goroutines.Wait())
}

func loadShards(b *testing.B, store *shardstore.Store, shardCount int, blockCount uint64) (writers []*shardWriter) {
	for index := range shardCount {
		writers = append(writers, newShardWriter(index))
	}
	runWriters(b, writers, func(w *shardWriter) error { return w.loadBlocks(store, blockCount) })
	return writers
}

// getUsage returns the CPU time of the process and the bytes that store has written.
func getUsage(store *shardstore.Store) (cpuTime time.Duration, writtenSize uint64) {
	for _, counter := range store.GetCounters() {
		if strings.HasSuffix(counter.Name, "_written_bytes") {
			writtenSize += counter.Value
		}
	}
	return clock.ReadCPUTime(), writtenSize
}

// BenchmarkCheckpoint reports one replica's cost per commit in the steady state,
// then the latency of point reads. Run it with -benchtime 1000000x.
func BenchmarkCheckpoint(b *testing.B) {
	for _, keys := range []string{"uniform", "skewed"} {
		for _, budgetMiB := range []int64{1, 64, 256} {
			b.Run(fmt.Sprintf("%s/budget=%dMiB", keys, budgetMiB), func(b *testing.B) {
				store, closeStore := openDiskStore(b, b.TempDir(), shardstore.Options{Layout: benchmarkLayout, MemoryBudget: budgetMiB << 20})
				defer closeStore()
				writers := loadShards(b, store, benchmarkShardCount, benchmarkBlockCount)
				writeCommits := func(commitCount int) {
					runWriters(b, writers, func(w *shardWriter) error {
						return w.writeCommits(store, commitCount/len(writers), keys == "skewed")
					})
				}
				writeCommits(min(b.N, int(budgetMiB<<11)))
				startTime, startSize := getUsage(store)
				b.ResetTimer()
				writeCommits(b.N)
				b.StopTimer()
				endTime, endSize := getUsage(store)
				b.ReportMetric(float64((endTime-startTime).Microseconds())/float64(b.N), "cpu-µs/commit")
				b.ReportMetric(float64(endSize-startSize)/float64(b.N), "disk-B/commit")
				measureReads(b, store, writers)
			})
		}
	}
}

func measureReads(b *testing.B, store *shardstore.Store, writers []*shardWriter) {
	latencies := make([]time.Duration, 10000)
	for index := range latencies {
		w, start := writers[index%len(writers)], time.Now()
		result, err := store.ReadBlocks(&wire.ReadBlocks{
			Route: wire.Route{Name: w.name}, FirstBlock: w.random.Uint64N(benchmarkBlockCount), BlockCount: 1, MaxVersion: w.version,
		})
		latencies[index] = time.Since(start)
		if err != nil || result.Checksums[0] == 0 {
			b.Fatalf("ReadBlocks = %v, %v; expected an intact block", result, err)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "read-p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "read-p99-µs")
}

// BenchmarkPointRead reports the median time to read a random block, by the number of unfolded parts in its shard.
// A part changes 150 blocks. Between two reads the benchmark displaces the processor's private caches, as a sleep does.
func BenchmarkPointRead(b *testing.B) {
	store, closeStore := openDiskStore(b, b.TempDir(), shardstore.Options{Layout: benchmarkLayout, MemoryBudget: 4 << 30})
	defer closeStore()
	writers, otherData, writtenCount := loadShards(b, store, benchmarkShardCount, benchmarkBlockCount), make([]byte, 4<<20), 0
	for _, partCount := range []int{0, 15, 64, 256, 511} {
		runWriters(b, writers, func(w *shardWriter) error {
			return w.writeCommits(store, (partCount-writtenCount)*commitsPerPart, false)
		})
		writtenCount = partCount
		b.Run(fmt.Sprint("parts=", partCount), func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				copy(otherData, otherData[len(otherData)/2:])
				w := writers[len(latencies)%len(writers)]
				request := &wire.ReadBlocks{Route: wire.Route{Name: w.name}, FirstBlock: w.random.Uint64N(benchmarkBlockCount), BlockCount: 1, MaxVersion: w.version}
				start := time.Now()
				result := store.ReadPointBlocks(request)
				latencies = append(latencies, time.Since(start))
				require.NotNil(b, result)
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Nanoseconds()), "ns/op")
		})
	}
}

// BenchmarkTransfer copies four shards at once between two stores, without a network or a throttle.
func BenchmarkTransfer(b *testing.B) {
	options := shardstore.Options{Layout: benchmarkLayout}
	source, closeSource := openDiskStore(b, b.TempDir(), options)
	defer closeSource()
	target, closeTarget := openDiskStore(b, b.TempDir(), options)
	defer closeTarget()
	writers := loadShards(b, source, 4, 4*benchmarkBlockCount)
	b.SetBytes(16 * benchmarkBlockCount * placement.BlockSize)
	for b.Loop() {
		runWriters(b, writers, func(w *shardWriter) error {
			key := shardstore.Key{Name: w.name}
			if err := target.DropShard(key, w.version); err != nil {
				return err
			}
			_, err := transferFrom(source, target.StartTransfer(key), benchmarkBlockCount)
			return err
		})
	}
}

var sparseOptions = shardstore.Options{Layout: benchmarkLayout, MemoryBudget: 4 << 30, BulkBlockCount: 1}

// loadSparseShards writes only the first and last block of each shard, which neither a restart nor an index can tell.
func loadSparseShards(b *testing.B, store *shardstore.Store, shardCount int) []*shardWriter {
	writers := loadShards(b, store, shardCount, 1)
	runWriters(b, writers, func(w *shardWriter) error {
		return w.writeBlocks(store, []uint64{sparseBlockCount - 1}, 0, sparseBlockCount)
	})
	return writers
}

// changeSparseShards changes every step-th block from first on.
func changeSparseShards(b *testing.B, store *shardstore.Store, writers []*shardWriter, first, step uint64) {
	var blocks []uint64
	for index := first; index < sparseBlockCount; index += step {
		blocks = append(blocks, index)
	}
	runWriters(b, writers, func(w *shardWriter) error { return w.writeBlocks(store, blocks, sparseBlockCount, sparseBlockCount) })
}

func measureHeapSize() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// BenchmarkRestart replays a write buffer of 2 GB for 8,000 shards of 750 stripes.
func BenchmarkRestart(b *testing.B) {
	const shardCount, partCount, partBlockCount = 8000, 12, 50
	path, options := b.TempDir(), sparseOptions
	store, closeStore := openDiskStore(b, path, options)
	writers := loadSparseShards(b, store, shardCount)
	for part := range uint64(partCount) {
		changeSparseShards(b, store, writers, part, sparseBlockCount/partBlockCount)
	}
	b.SetBytes(int64((&replica{Store: store}).getCounter("shard_unfolded_bytes")))
	closeStore()
	for b.Loop() {
		_, closeStore = openDiskStore(b, path, options)
		b.StopTimer()
		b.ReportMetric(measureHeapSize()/1e6, "heap-MB")
		closeStore()
		b.StartTimer()
	}
}

// BenchmarkIndexMemory measures 1 TB of shards with a delta in each window of both run files. Run it with -benchtime 1x.
func BenchmarkIndexMemory(b *testing.B) {
	const shardCount = 1_000_000_000_000 / (sparseBlockCount * placement.BlockSize)
	store, closeStore := openDiskStore(b, b.TempDir(), sparseOptions)
	defer closeStore()
	writers := loadSparseShards(b, store, shardCount)
	initialSize := measureHeapSize()
	for level := range uint64(2) {
		changeSparseShards(b, store, writers, level, 1<<20/placement.BlockSize)
		require.NoError(b, store.FoldAll())
	}
	b.ReportMetric((measureHeapSize()-initialSize)/1e6, "heap-MB/TB")
	require.Len(b, store.ListRunPaths(shardstore.Key{Name: writers[0].name}), 2)
}
