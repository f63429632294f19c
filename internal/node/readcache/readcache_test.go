package readcache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const testSetCount = 40

func createCache(t *testing.T, setCount int64) *Cache {
	c, err := New(setCount * setSize)
	require.NoError(t, err)
	return c
}

// createPages returns count pages that are filled with their keys.
func createPages(first Key, count int) (pages []byte) {
	for index := range count {
		pages = append(pages, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, uint64(first)+uint64(index)), PageSize/8)...)
	}
	return pages
}

// hasPages also fails the test if the cache returns wrong content.
func hasPages(t *testing.T, c *Cache, first Key, count int) bool {
	pages := make([]byte, count*PageSize)
	isFound := c.LoadPages(first, pages)
	if isFound && !bytes.Equal(pages, createPages(first, count)) {
		t.Errorf("the %d pages from key %d have other content", count, first)
	}
	return isFound
}

func TestRangeIsFoundOnlyWhole(t *testing.T) {
	c := createCache(t, testSetCount)
	c.StorePages(0, createPages(0, 1), HighPriority)
	require.False(t, hasPages(t, c, 0, 1), "key 0 matches an empty way")
	c.StorePages(10, createPages(10, 3), LowPriority)
	require.True(t, hasPages(t, c, 10, 3))
	c.DropPages(11, 1)
	require.False(t, hasPages(t, c, 10, 3))
	require.True(t, hasPages(t, c, 12, 1))

	var absent *Cache
	absent.StorePages(10, createPages(10, 1), LowPriority)
	require.False(t, hasPages(t, absent, 10, 1))
}

func TestScanDisplacesOnlyUnusedPages(t *testing.T) {
	const pageCount, used, unused, scanned = testSetCount * wayCount, 1 << 20, 2 << 20, 3 << 20
	c := createCache(t, testSetCount)
	c.StorePages(used, createPages(used, pageCount/2), HighPriority)
	c.StorePages(unused, createPages(unused, pageCount/2), HighPriority)
	for round := range Key(2 * HighPriority) {
		c.StorePages(scanned+round*pageCount, createPages(scanned+round*pageCount, pageCount), LowPriority)
		require.True(t, hasPages(t, c, used, pageCount/2), "round %d", round)
	}
	require.False(t, hasPages(t, c, unused, 1))
}

func TestMovePagesDuringUse(t *testing.T) {
	const pageCount, kept = testSetCount * wayCount, 1 << 20
	source, target := createCache(t, testSetCount), createCache(t, 3*testSetCount)
	source.StorePages(1, createPages(1, pageCount-testSetCount), LowPriority)
	source.StorePages(kept, createPages(kept, testSetCount), HighPriority)
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for range 500 {
				key := 1 + rand.N(Key(pageCount-testSetCount-1))
				hasPages(t, source, key, 2)
				source.DropPages(key, 1)
				source.StorePages(key, createPages(key, 1), LowPriority)
			}
		})
	}
	source.MovePages(target)
	users.Wait()
	require.False(t, hasPages(t, source, kept, 1))
	require.True(t, hasPages(t, target, kept, testSetCount))
	for key := range Key(pageCount) {
		hasPages(t, target, key, 1)
	}
}
