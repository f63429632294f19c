package pagestore

import (
	"encoding/binary"
	"os"
	"testing"
)

func TestBuffersShareBoundedMemory(t *testing.T) {
	directory := t.TempDir()
	const pagesPerBuffer = maxBufferChunkCount + 2
	buffers := make([]*Buffer, maxSharedChunkCount/maxBufferChunkCount+2)
	for index := range buffers {
		buffers[index] = NewBuffer(func() string { return directory })
	}
	page := make([]byte, chunkSize)
	visitPages := func(visit func(buffer *Buffer, offset int64, value uint64) error) {
		for index := range len(buffers) * pagesPerBuffer {
			if err := visit(buffers[index/pagesPerBuffer], int64(index%pagesPerBuffer)*chunkSize, uint64(index)); err != nil {
				t.Fatal(err)
			}
		}
	}
	visitPages(func(buffer *Buffer, offset int64, value uint64) error {
		binary.BigEndian.PutUint64(page[chunkSize-8:], value)
		return buffer.WriteBytes(page, offset)
	})
	visitPages(func(buffer *Buffer, offset int64, expected uint64) error {
		err := buffer.ReadBytes(page[:8], offset+chunkSize-8)
		if actual := binary.BigEndian.Uint64(page); actual != expected {
			t.Errorf("the page at offset %d holds %d, expected %d", offset, actual, expected)
		}
		return err
	})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected only unlinked files", entries, err)
	}

	chunkCount := 0
	for index := range buffers {
		chunkCount += len(buffers[index].chunks)
		buffers[index].Reset()
	}
	if expected := maxSharedChunkCount + len(buffers); chunkCount != expected {
		t.Errorf("the buffers held %d chunks, expected %d", chunkCount, expected)
	}
	if count := sharedChunkCount.Load(); count != 0 {
		t.Errorf("%d chunks are reserved after reset, expected 0", count)
	}
}
