package shardstore_test

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	rowSize           = 200
	rowsPerBlock      = placement.BlockSize / rowSize
	rowsPerCommit     = 2
	benchmarkDataSize = benchmarkShardCount * benchmarkBlockCount * placement.BlockSize
	// maxRequestSize is the size at which a sequential transfer counts as another I/O.
	maxRequestSize = 128 << 10
)

// ioCounter counts the requests that a disk without a cache would get for one direction, in whole pages.
type ioCounter struct{ requestCount, size atomic.Int64 }

// addTransfer merges a transfer with the previous one of its file, which ended at previousEnd, if they are adjacent.
func (c *ioCounter) addTransfer(previousEnd *atomic.Int64, offset int64, size int) {
	last := offset + int64(size) - 1
	c.size.Add((last/disk.Alignment - offset/disk.Alignment + 1) * disk.Alignment)
	if previousEnd.Swap(last+1) == offset && offset > 0 {
		c.requestCount.Add(last/maxRequestSize - (offset-1)/maxRequestSize)
	} else {
		c.requestCount.Add(1 + int64(size-1)/maxRequestSize)
	}
}

type countingFileSystem struct {
	disk.FileSystem
	reads, writes ioCounter
	flushCount    atomic.Int64
}

func (f *countingFileSystem) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return &countingFile{File: file, fileSystem: f}, nil
}

func (f *countingFileSystem) SyncDirectory(path string) error {
	f.flushCount.Add(1)
	return f.FileSystem.SyncDirectory(path)
}

// reportUsage reports what run uses, per unit.
func (f *countingFileSystem) reportUsage(b *testing.B, unit string, unitCount int, run func()) {
	getTotals := func() map[string]int64 {
		return map[string]int64{
			"reads": f.reads.requestCount.Load(), "read-B": f.reads.size.Load(), "writes": f.writes.requestCount.Load(),
			"written-B": f.writes.size.Load(), "flushes": f.flushCount.Load(), "cpu-µs": clock.ReadCPUTime().Microseconds(),
		}
	}
	initial := getTotals()
	run()
	for name, total := range getTotals() {
		if total > initial[name] {
			b.ReportMetric(float64(total-initial[name])/float64(unitCount), name+"/"+unit)
		}
	}
}

type countingFile struct {
	disk.File
	fileSystem        *countingFileSystem
	readEnd, writeEnd atomic.Int64
}

// ReadAt omits the header of a shard file, which every operation reads and so stays cached.
func (f *countingFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset > 0 || len(data) >= disk.MinSectorSize {
		f.fileSystem.reads.addTransfer(&f.readEnd, offset, len(data))
	}
	return f.File.ReadAt(data, offset)
}

func (f *countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.writes.addTransfer(&f.writeEnd, offset, len(data))
	return f.File.WriteAt(data, offset)
}

func (f *countingFile) Sync() error {
	f.fileSystem.flushCount.Add(1)
	return f.File.Sync()
}

func (w *shardWriter) createRead(index uint64) *wire.ReadBlocks {
	return &wire.ReadBlocks{Route: wire.Route{Name: w.name}, FirstBlock: index, BlockCount: 1, MaxVersion: w.version}
}

// updateRows commits random values to random rows of blocks, the owner's copy of the shard.
func (w *shardWriter) updateRows(store *shardstore.Store, blocks [][]byte, commitCount int, isSkewed bool) error {
	const rowCount = benchmarkBlockCount * rowsPerBlock
	zipf := rand.NewZipf(w.random, 1.01, 1, rowCount-1)
	for rows := make([]uint64, commitsPerPart*rowsPerCommit); commitCount > 0; commitCount -= commitsPerPart {
		for index := range rows {
			if rows[index] = w.random.Uint64N(rowCount); isSkewed {
				rows[index] = zipf.Uint64() * 7919 % rowCount
			}
		}
		slices.Sort(rows)
		w.version++
		part := &wire.ShardPart{Base: w.version - 1, Target: w.version, IsLast: true, BlockCount: benchmarkBlockCount}
		part.Deltas = make([]byte, 0, len(rows)*(rowSize+32))
		for remaining := rows; len(remaining) > 0; {
			index := remaining[0] / rowsPerBlock
			copy(w.previous, blocks[index])
			for ; len(remaining) > 0 && remaining[0]/rowsPerBlock == index; remaining = remaining[1:] {
				for word := range slices.Chunk(blocks[index][remaining[0]%rowsPerBlock*rowSize:][:rowSize], 8) {
					binary.LittleEndian.PutUint64(word, w.random.Uint64())
				}
			}
			checksum := delta.ComputeChecksum(delta.GetSeed(w.name), index, blocks[index])
			part.Deltas = delta.AppendDifference(part.Deltas, index, checksum, w.previous, blocks[index])
		}
		if err := store.WritePart(w.name, 0, 1, part); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkSteadyState compares the fold modes on one replica whose write buffer is 0.13% of its data.
// The CPU time includes the owners' encoding. Run it with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	for _, keys := range []string{"uniform", "zipf"} {
		b.Run(keys+"/in-place", func(b *testing.B) { measureSteadyState(b, shardstore.FoldInPlace, keys == "zipf", 80_000) })
		// With uniform keys, that many commits write each window back about twice.
		b.Run(keys+"/eager", func(b *testing.B) { measureSteadyState(b, shardstore.FoldEagerly, keys == "zipf", 1_200_000) })
		b.Run(keys+"/lazy", func(b *testing.B) { measureSteadyState(b, shardstore.FoldByCost, keys == "zipf", 1_200_000) })
	}
}

// measureSteadyState measures commitCount commits after as many others, and then reads and verifies every block.
func measureSteadyState(b *testing.B, mode shardstore.FoldMode, isSkewed bool, commitCount int) {
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, directory.Close()) }()
	fileSystem := &countingFileSystem{FileSystem: directory}
	store, err := shardstore.Open(fileSystem, "shards", shardstore.Options{
		Layout: benchmarkLayout, MemoryBudget: benchmarkDataSize * 13 / 10000, FoldMode: mode,
	})
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	contents := make(map[*shardWriter][][]byte)
	for _, w := range loadShards(b, store, benchmarkShardCount, benchmarkBlockCount) {
		for index := range uint64(benchmarkBlockCount) {
			result, err := store.ReadBlocks(w.createRead(index))
			require.NoError(b, err)
			contents[w] = append(contents[w], result.Data)
		}
	}
	writeCommits := func() {
		start := time.Now()
		runWriters(b, slices.Collect(maps.Keys(contents)), func(w *shardWriter) error {
			return w.updateRows(store, contents[w], commitCount/len(contents), isSkewed)
		})
		b.ReportMetric(float64(commitCount)/time.Since(start).Seconds(), "commits/s")
	}
	writeCommits()
	fileSystem.reportUsage(b, "commit", commitCount, writeCommits)
	time.Sleep(time.Second) // The running folds end.
	b.ReportMetric(float64(getRunFilesSize(b, directory))/benchmarkDataSize, "run-B/data-B")
	readBlocks := func(unit string, readCount int) {
		fileSystem.reportUsage(b, unit, benchmarkShardCount*readCount, func() {
			for w, blocks := range contents {
				for step := range readCount {
					index := step * 7919 % len(blocks)
					request := w.createRead(uint64(index))
					result := store.ReadPointBlocks(request)
					if result == nil { // A fold has ended during the read.
						result, err = store.ReadBlocks(request)
						require.NoError(b, err)
					}
					if string(result.Data) != string(blocks[index]) {
						b.Fatalf("block %d of %s differs from its last commit", index, w.name)
					}
				}
			}
		})
	}
	// The first reads after a failover find an empty cache, and precede the merge that they cause.
	readBlocks("first-miss", 250)
	readBlocks("miss", benchmarkBlockCount)
}

func listRunFiles(t testing.TB, fileSystem disk.FileSystem) (paths []string) {
	names, err := fileSystem.ListDirectory("shards/files")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".run") {
			paths = append(paths, "shards/files/"+name)
		}
	}
	return paths
}

func getFileSize(t testing.TB, fileSystem disk.FileSystem, path string) (size int64) {
	useFile(t, fileSystem, path, func(file disk.File) (err error) {
		size, err = file.GetSize()
		return err
	})
	return size
}

func getRunFilesSize(t testing.TB, fileSystem disk.FileSystem) (size int64) {
	for _, path := range listRunFiles(t, fileSystem) {
		size += getFileSize(t, fileSystem, path)
	}
	return size
}
