package wal

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// variantFileSystem changes how a log writes, for the comparisons in journal/storage-engine.md.
type variantFileSystem struct {
	disk.FileSystem
	sectorSize int
	isBuffered bool
}

func (v variantFileSystem) GetSectorSize() int { return v.sectorSize }

func (v variantFileSystem) OpenFile(path string, flags disk.OpenFlags) (disk.File, error) {
	if !v.isBuffered {
		return v.FileSystem.OpenFile(path, flags)
	}
	file, err := v.FileSystem.OpenFile(path, flags&^disk.OpenDirect)
	return syncingFile{file}, err
}

type syncingFile struct{ disk.File }

func (f syncingFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.File.WriteAt(data, offset)
	if err == nil {
		err = f.Sync()
	}
	return size, err
}

// BenchmarkCommit measures closed-loop writers of 1,600-byte entries on the disk of TMPDIR.
func BenchmarkCommit(b *testing.B) {
	for _, writerCount := range []int{1, 64} {
		for _, variant := range []struct {
			name            string
			fileSystem      variantFileSystem
			isBulk, isGrown bool
		}{
			{name: "direct-4096", fileSystem: variantFileSystem{sectorSize: 4096}},
			{name: "direct-512", fileSystem: variantFileSystem{sectorSize: 512}},
			{name: "buffered-4096", fileSystem: variantFileSystem{sectorSize: 4096, isBuffered: true}},
			{name: "growing-zeroed", fileSystem: variantFileSystem{sectorSize: 4096}, isGrown: true},
			{name: "growing-allocated", fileSystem: variantFileSystem{sectorSize: 4096}, isGrown: true, isBulk: true},
		} {
			b.Run(fmt.Sprintf("writers=%d/%s", writerCount, variant.name), func(b *testing.B) {
				directory, err := disk.OpenDirectory(b.TempDir())
				require.NoError(b, err)
				b.Cleanup(func() { require.NoError(b, directory.Close()) })
				variant.fileSystem.FileSystem = directory
				log := openTable(b, variant.fileSystem, Options{SegmentSize: defaultSegmentSize, IsBulk: variant.isBulk})
				if !variant.isGrown {
					log.StartCompaction(func(uint64) error { return nil })
				}
				measureCommits(b, log.Log, writerCount)
			})
		}
	}
}

func measureCommits(b *testing.B, log *Log, writerCount int) {
	entry := createEntry(0, 0, 1600-8)
	latencies := make([]time.Duration, b.N)
	initialBytes, initialCPUTime := log.GetStatistics().WrittenBytes, clock.ReadCPUTime()
	b.ResetTimer()
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := writer; index < b.N; index += writerCount {
				startTime := time.Now()
				location, sequence, err := log.AppendBlocking(entry)
				if err == nil {
					err = log.WaitDurable(sequence)
				}
				if err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(startTime)
				log.Free(location)
			}
		})
	}
	writers.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((clock.ReadCPUTime()-initialCPUTime).Microseconds())/float64(b.N), "CPU-µs/op")
	b.ReportMetric(float64(log.GetStatistics().WrittenBytes-initialBytes)/float64(b.N), "disk-B/op")
}
