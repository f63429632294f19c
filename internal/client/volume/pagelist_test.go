package volume

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// runWithScatteredPages gives test a cold volume with a list of pages in random order, and a function that verifies one page.
func runWithScatteredPages(t *testing.T, pageSize int, test func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32))) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		const blockCount, pageCount = 4096, 200
		content := generateBytes(1, blockCount*blockSize)
		commitBytes(t, v, content, 0)
		closeVolume(t, v)
		cluster.update(func() { cluster.maxLatency = 2 * time.Millisecond })
		var pages []uint32
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(content) / pageSize)[:pageCount] {
			pages = append(pages, uint32(index))
		}
		v = takeOverVolume(t, cluster)
		v.GetReadAhead().AddPageList(pageSize, func(indexes []uint32) []uint32 { return append(indexes, pages...) })
		test(t, v, pages, func(index uint32) {
			page, offset := make([]byte, pageSize), int(index)*pageSize
			if _, err := v.ReadAt(page, int64(offset)); err != nil || !bytes.Equal(page, content[offset:][:pageSize]) {
				t.Fatalf("page %d has the wrong content, or error %v", index, err)
			}
		})
	})
}

func TestScanOfPageListReadsAhead(t *testing.T) {
	for _, pageSize := range []int{512, blockSize, 2 * blockSize} {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprintf("pageSize=%d,isReversed=%v", pageSize, isReversed), func(t *testing.T) {
				runWithScatteredPages(t, pageSize, func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32)) {
					if isReversed {
						slices.Reverse(pages)
					}
					for _, index := range pages[50:] {
						readPage(index)
					}
					if count, limit := v.GetStatus().CacheMissCount, uint64(minScanReadCount*max(pageSize/blockSize, 1)); count > limit {
						t.Errorf("the scan has %d misses, expected at most %d", count, limit)
					}
				})
			})
		}
	}
}

func TestScanOfPageListRequestsEvictedWindowAgain(t *testing.T) {
	runWithScatteredPages(t, blockSize, func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32)) {
		for position, index := range pages {
			if position == len(pages)/2 {
				time.Sleep(time.Second)
				synctest.Wait()
				v.DropCache()
			}
			readPage(index)
		}
		if count := v.GetStatus().CacheMissCount; count != minScanReadCount+1 {
			t.Errorf("the scan has %d misses, expected %d", count, minScanReadCount+1)
		}
	})
}

func TestPointReadsInPageListDoNotReadAhead(t *testing.T) {
	runWithScatteredPages(t, blockSize, func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32)) {
		const readCount = 50
		disableNeighbors(v)
		for _, position := range rand.New(rand.NewPCG(2, 2)).Perm(len(pages))[:readCount] {
			readPage(pages[position])
		}
		if count := v.GetStatus().FetchedBlockCount; count != readCount {
			t.Errorf("%d point reads fetched %d blocks", readCount, count)
		}
	})
}

// Every step within a short list is small enough to continue a scan.
func TestLookupsThatRereadTheirParentDoNotReadAhead(t *testing.T) {
	runWithScatteredPages(t, blockSize, func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32)) {
		const lookupCount, childCount = 200, 14
		random := rand.New(rand.NewPCG(2, 2))
		for range lookupCount {
			v.DropCache()
			v.GetReadAhead().AddPageList(blockSize, func(indexes []uint32) []uint32 { return append(indexes, pages[:childCount]...) })
			readPage(pages[random.IntN(childCount)])
		}
		if count := v.GetStatus().FetchedBlockCount; count != lookupCount {
			t.Errorf("%d lookups fetched %d blocks", lookupCount, count)
		}
	})
}

func TestPageListMayExceedVolume(t *testing.T) {
	runWithScatteredPages(t, 2*blockSize, func(t *testing.T, v *Volume, pages []uint32, readPage func(uint32)) {
		valid := pages[:minScanReadCount]
		v.GetReadAhead().AddPageList(2*blockSize, func(indexes []uint32) []uint32 { return append(append(indexes, valid...), 1<<20, 1<<32-1) })
		for _, index := range valid {
			readPage(index)
		}
		time.Sleep(time.Second)
		if count := v.GetStatus().FetchedBlockCount; count != 2*minScanReadCount {
			t.Errorf("%d pages of 2 blocks fetched %d blocks", len(valid), count)
		}
	})
}
