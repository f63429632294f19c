package blockcache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func createCache(t *testing.T, blockCount int64) *Cache {
	cache, err := New(blockCount*blockSize, 4*blockCount*blockSize)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cache.Close(); err != nil {
			t.Error(err)
		}
		putValue(cache, Key{}, 1, Written)
		cache.PrepareLookups(0, []uint64{0, 1}) // The index is unmapped.
		if cache.Contains(Key{}) {
			t.Error("a closed cache stored a block")
		}
	})
	return cache
}

func putValue(cache *Cache, key Key, value uint64, priority Priority) {
	var content [blockSize]byte
	binary.LittleEndian.PutUint64(content[blockSize-8:], value)
	cache.Put(key, content[:], priority)
}

func readValue(cache *Cache, key Key) (value uint64, isFound bool) {
	_, isFound = cache.Visit(key, func(content []byte) { value = binary.LittleEndian.Uint64(content[blockSize-8:]) })
	return value, isFound
}

func TestReadReturnsLatestContentOrNothing(t *testing.T) {
	for _, blockCount := range []int64{1, 3, 300} {
		cache := createCache(t, blockCount)
		var group sync.WaitGroup
		for namespace := range uint64(4) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(namespace, 0))
				expected := map[Key]uint64{}
				for range 20000 {
					key := Key{Namespace: namespace, Block: random.Uint64N(100)}
					switch random.IntN(5) {
					case 0:
						cache.Remove(key)
						delete(expected, key)
					case 1, 2:
						expected[key] = 1 | random.Uint64()
						putValue(cache, key, expected[key], Priority(random.IntN(3)-1))
					case 3:
						cache.PrepareLookups(namespace, []uint64{key.Block, random.Uint64()})
					}
					if actual, isFound := readValue(cache, key); isFound && actual != expected[key] {
						t.Errorf("key %v has value %d, expected %d", key, actual, expected[key])
					}
				}
			})
		}
		group.Wait()
	}
}

func TestScanKeepsWrittenAndRereadBlocks(t *testing.T) {
	const capacity, hotCount = 2048, 500
	cache := createCache(t, capacity)
	for block := range uint64(hotCount) {
		putValue(cache, Key{1, block}, 1, Written)
		putValue(cache, Key{2, block}, 1, UsedOnce)
		readValue(cache, Key{2, block})
	}
	window := uint64(cache.GetProbationBlockCount() / 4)
	for block := range uint64(20 * capacity) {
		putValue(cache, Key{3, block + window}, 1, Prefetched)
		if _, isFound := readValue(cache, Key{3, block}); !isFound && block >= window {
			t.Fatalf("block %d was evicted between its prefetch and its use", block)
		}
	}
	for block := range uint64(hotCount) {
		if !cache.Contains(Key{1, block}) || !cache.Contains(Key{2, block}) {
			t.Fatalf("the scan evicted hot block %d", block)
		}
	}
}

func TestBlocksWrittenOnceDoNotDisplaceReusedBlocks(t *testing.T) {
	const capacity, reusedCount = 2048, 1000
	cache := createCache(t, capacity)
	writeBlock := func(key Key) (isHit bool) {
		if _, isHit = readValue(cache, key); !isHit {
			putValue(cache, key, 1, UsedOnce)
		}
		cache.Inspect(key, func([]byte) {})
		cache.Update(key, func([]byte) {})
		return isHit
	}
	for index := range uint64(2 * reusedCount) {
		writeBlock(Key{1, index % reusedCount})
	}
	for block := range uint64(20 * capacity) {
		writeBlock(Key{2, block})
	}
	for block := range uint64(reusedCount) {
		if !cache.Contains(Key{1, block}) {
			t.Fatalf("reused block %d was evicted", block)
		}
	}
}

func TestPrefaultKeepsContent(t *testing.T) {
	const blockCount = 3 * smallPagesSize / blockSize
	cache := createCache(t, blockCount+1)
	for block := range uint64(blockCount / 2) {
		putValue(cache, Key{1, block}, block, Written)
	}
	cache.memory.prefaults.Wait()
	if end := cache.memory.prefaultedEnd.Load(); end < blockCount/2*blockSize {
		t.Errorf("prefaultedEnd is %d after %d blocks", end, blockCount/2)
	}
	for block := range uint64(blockCount / 2) {
		if value, isFound := readValue(cache, Key{1, block}); !isFound || value != block {
			t.Fatalf("block %d has value %d, isFound %v", block, value, isFound)
		}
	}
}

func TestGrowKeepsBlocksAndStopsAtMaxSize(t *testing.T) {
	const initialCount = 10
	cache := createCache(t, initialCount)
	for namespace, step := range []struct{ factor, expectedCount int64 }{{0, initialCount}, {2, 2 * initialCount}, {1, 2 * initialCount}, {9, 4 * initialCount}} {
		cache.Grow(step.factor * initialCount * blockSize)
		if value, isFound := readValue(cache, Key{uint64(namespace) - 1, 99}); namespace > 0 && (!isFound || value != 99) {
			t.Errorf("step %d: the latest block has value %d, isFound %v", namespace, value, isFound)
		}
		for block := range uint64(100) {
			putValue(cache, Key{uint64(namespace), block}, block, UsedOnce)
		}
		if count := int64(len(cache.partitions[0].entries) - 1); count != step.expectedCount {
			t.Errorf("step %d: the cache holds %d blocks, expected %d", namespace, count, step.expectedCount)
		}
	}
}

// A limit on the address space, or strict overcommit, can refuse maxSize and allow size.
func TestUnmappableMaxSizeLeavesCacheAtSize(t *testing.T) {
	cache, err := New(blockSize, 1<<60)
	if err != nil {
		t.Fatal(err)
	}
	cache.Grow(2 * blockSize)
	if count := cache.CountUnprotectedBlocks(); count != 1 {
		t.Errorf("the cache has room for %d blocks, expected 1", count)
	}
	if err := cache.Close(); err != nil {
		t.Error(err)
	}
}

func TestShrinkKeepsOnlyCurrentBlocksAndFreesMemory(t *testing.T) {
	for _, create := range []func(size, maxSize int64) (*Cache, error){New, NewShared} {
		const maxBlockCount = 1024
		cache, err := create(maxBlockCount/4*blockSize, maxBlockCount*blockSize)
		require.NoError(t, err)
		random, expected := rand.New(rand.NewPCG(1, 1)), map[Key]uint64{}
		for range 30 {
			cache.Grow(maxBlockCount * blockSize)
			for range 2 * maxBlockCount {
				key := Key{1, random.Uint64N(2 * maxBlockCount)}
				if actual, isFound := readValue(cache, key); isFound {
					require.Equal(t, expected[key], actual)
				}
				if expected[key] = 1 | random.Uint64(); random.IntN(8) == 0 {
					cache.Remove(key)
				} else {
					putValue(cache, key, expected[key], Priority(random.IntN(3)-1))
				}
			}
			size := random.Int64N(maxBlockCount/16)*16*blockSize + 16*blockSize
			require.NoError(t, cache.Shrink(size))
			require.GreaterOrEqual(t, cache.CountFreeBlocks(), 0)
			freed := cache.memory.bytes[size:]
			require.Len(t, freed, bytes.Count(freed, []byte{0}))
		}
		require.NoError(t, cache.Close())
	}
}

// Each step reads a block of a set that just fits, and one that is never read again.
func TestBlocksReadOnceLeaveMostRoomToReusedBlocks(t *testing.T) {
	const capacity, reusedCount, stepCount = 4096, 3500, 100000
	cache, random, missCount := createCache(t, capacity), rand.New(rand.NewPCG(1, 1)), 0
	for step := range uint64(stepCount) {
		key := Key{1, random.Uint64N(reusedCount)}
		if _, isFound := readValue(cache, key); !isFound {
			cache.Put(key, nil, UsedOnce)
			missCount += int(2 * step / stepCount)
		}
		cache.Put(Key{2, step}, nil, UsedOnce)
	}
	require.Less(t, missCount, stepCount/2/100, "misses in the second half")
}
