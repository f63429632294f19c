package sqlitevfs

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func createCache(t *testing.T, blockCount int64) *blockcache.Cache {
	t.Helper()
	cache, err := blockcache.New(blockCount*placement.BlockSize, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func buildBlock(key blockcache.Key, version byte) []byte {
	return bytes.Repeat([]byte{version, byte(key.Namespace), byte(key.Block), byte(key.Block >> 8)}, placement.BlockSize/4)
}

func TestGlueFindsEachCachedBlockAndCountsItsUse(t *testing.T) {
	cache, data := createCache(t, 4096), make([]byte, placement.BlockSize)
	for range 10_000 {
		key := blockcache.Key{Namespace: rand.Uint64(), Block: rand.Uint64N(1 << 40)}
		isFound, _ := readBlockInC(cache.GetSharedIndex(), key, data)
		require.False(t, isFound)
		cache.Put(key, buildBlock(key, 0), blockcache.Prefetched)
		isFound, isPrefetched := readBlockInC(cache.GetSharedIndex(), key, data)
		require.True(t, isFound && isPrefetched)
		require.Equal(t, buildBlock(key, 0), data)
		priority, _ := cache.Visit(key, func([]byte) {})
		require.Equal(t, blockcache.UsedOnce, priority)
	}
}

func TestGlueReadsWholeBlocksWhileTheCacheChanges(t *testing.T) {
	cache, data := createCache(t, 4), make([]byte, placement.BlockSize)
	drawKey := func() blockcache.Key { return blockcache.Key{Namespace: rand.Uint64N(2), Block: rand.Uint64N(4)} }
	var isDone atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isDone.Store(true)
	writer.Go(func() {
		for version := byte(0); !isDone.Load(); version++ {
			key := drawKey()
			cache.Put(key, buildBlock(key, version), blockcache.UsedOnce)
			updated := buildBlock(key, ^version)
			cache.Update(key, func(content []byte) { copy(content, updated) })
			cache.Remove(drawKey())
		}
	})
	for hitCount := 0; hitCount < 200_000; {
		key := drawKey()
		if isFound, _ := readBlockInC(cache.GetSharedIndex(), key, data); isFound {
			require.Equal(t, buildBlock(key, data[0]), data)
			hitCount++
		}
	}
}
