package volume

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// runWithChunks passes to run a successor whose whole content is in chunks, and the first block of each chunk of shard 0.
func runWithChunks(t *testing.T, run func(t *testing.T, successor *Volume, scattered blockset.Set)) {
	runWithVolume(t, ComputeLimits(1<<20), func(t *testing.T, cluster *modelCluster, v *Volume) {
		cluster.update(func() { cluster.checkPart = func([]byte) error { return wire.StatusOverloaded } })
		commitBytes(t, v, generateBytes(1, 4000*blockSize), 0)
		successor := takeOverVolume(t, cluster)
		var list []uint64
		successor.reader.state.mutex.Lock()
		layers := successor.reader.state.memtable.sealedLayers
		successor.reader.state.mutex.Unlock()
		for _, reference := range layers[slices.IndexFunc(layers, func(l *layer) bool { return l.chunks != nil })].chunks.ChunksByShard[0] {
			list = append(list, reference.FirstBlock)
		}
		require.Greater(t, len(list), 2)
		run(t, successor, blockset.WrapList(list))
	})
}

// countChunkReads returns the number of chunks that read leaves in the shared cache, which it empties.
func countChunkReads(t *testing.T, successor *Volume, read func() error) (count int) {
	t.Helper()
	require.NoError(t, read())
	for index := range successor.manager.recentChunks {
		if successor.manager.recentChunks[index].Swap(nil) != nil {
			count++
		}
	}
	return count
}

func TestScatteredPrefetchDownloadsNoChunk(t *testing.T) {
	runWithChunks(t, func(t *testing.T, successor *Volume, scattered blockset.Set) {
		require.Zero(t, countChunkReads(t, successor, func() error { return successor.reader.PrefetchBlocks(scattered) }))
	})
}

func TestOnlyReadOnDemandDownloadsChunkWithoutSlot(t *testing.T) {
	runWithChunks(t, func(t *testing.T, successor *Volume, _ blockset.Set) {
		manager := successor.manager
		require.NoError(t, manager.chunkReadSlots.Acquire(t.Context(), manager.limits.TransferCount))
		defer manager.chunkReadSlots.Release(manager.limits.TransferCount)
		require.Zero(t, countChunkReads(t, successor, func() error {
			return successor.reader.PrefetchBlocks(blockset.Set{Range: blockset.Range{First: 0, End: 8}})
		}))
		require.Equal(t, 1, countChunkReads(t, successor, func() error { return successor.reader.readUncached(make([]byte, blockSize), 0) }))
	})
}

func TestFetchHoldsOneChunkAtATime(t *testing.T) {
	runWithChunks(t, func(t *testing.T, successor *Volume, scattered blockset.Set) {
		var chunks []weak.Pointer[change]
		require.NoError(t, successor.reader.fetchBlocks(scattered, blockset.Range{}, fetchUncached, func(uint64, []byte) {
			for index := range successor.manager.recentChunks {
				if loaded := successor.manager.recentChunks[index].Swap(nil); loaded != nil {
					chunks = append(chunks, weak.Make(&loaded.changes[0]))
				}
			}
			runtime.GC()
			require.Len(t, slices.DeleteFunc(slices.Clone(chunks), func(chunk weak.Pointer[change]) bool { return chunk.Value() == nil }), 1)
		}))
		require.Len(t, chunks, len(scattered.List))
	})
}
