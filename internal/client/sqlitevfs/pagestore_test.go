package sqlitevfs

import (
	"encoding/binary"
	"os"
	"testing"
)

func TestPageStoresShareBoundedMemory(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	const pagesPerStore = maxStoreChunkCount + 2
	stores := make([]pageStore, maxSharedChunkCount/maxStoreChunkCount+2)
	page := make([]byte, chunkSize)
	visitPages := func(visit func(store *pageStore, offset int64, value uint64) error) {
		for index := range len(stores) * pagesPerStore {
			if err := visit(&stores[index/pagesPerStore], int64(index%pagesPerStore)*chunkSize, uint64(index)); err != nil {
				t.Fatal(err)
			}
		}
	}
	visitPages(func(store *pageStore, offset int64, value uint64) error {
		binary.BigEndian.PutUint64(page[chunkSize-8:], value)
		return store.write(page, offset)
	})
	visitPages(func(store *pageStore, offset int64, expected uint64) error {
		err := store.read(page[:8], offset+chunkSize-8)
		if actual := binary.BigEndian.Uint64(page); actual != expected {
			t.Errorf("the page at offset %d holds %d, expected %d", offset, actual, expected)
		}
		return err
	})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected only unlinked files", entries, err)
	}

	chunkCount := 0
	for index := range stores {
		chunkCount += len(stores[index].chunks)
		stores[index].reset()
	}
	if expected := maxSharedChunkCount + len(stores); chunkCount != expected {
		t.Errorf("the stores held %d chunks, expected %d", chunkCount, expected)
	}
	if count := sharedChunkCount.Load(); count != 0 {
		t.Errorf("%d chunks are reserved after reset, expected 0", count)
	}
}
