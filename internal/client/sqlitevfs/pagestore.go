package sqlitevfs

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

const (
	// chunkSize is a multiple of every page size.
	chunkSize = 64 << 10
	// maxStoreChunkCount holds the 1,000 pages of 4 KiB after which SQLite checkpoints, twice.
	maxStoreChunkCount = 128
	// maxSharedChunkCount limits the chunks of the whole process, not counting each store's first.
	maxSharedChunkCount = 1024
)

type chunk [chunkSize]byte

var (
	chunkPool        = sync.Pool{New: func() any { return new(chunk) }}
	sharedChunkCount atomic.Int32
)

func findSpillDirectory() string {
	return cmp.Or(getHostVariable("TMPDIR"), volume.FindTemporaryDirectory())
}

// pageStore is a byte array whose start is in memory and whose remainder is in
// an unlinked temporary file. No access may cross a multiple of chunkSize.
type pageStore struct {
	chunks []*chunk
	spill  *spillfile.File
}

func (s *pageStore) write(data []byte, offset int64) error {
	index := int(offset / chunkSize)
	if index == len(s.chunks) && s.spill == nil && s.reserveChunk() {
		s.chunks = append(s.chunks, chunkPool.Get().(*chunk))
	}
	if index < len(s.chunks) {
		copy(s.chunks[index][offset%chunkSize:], data)
		return nil
	}
	if s.spill == nil {
		spill, err := spillfile.Create(findSpillDirectory())
		if err != nil {
			return fmt.Errorf("spill WAL pages: %w", err)
		}
		s.spill = spill
	}
	_, err := s.spill.WriteAt(data, offset)
	return err
}

func (s *pageStore) reserveChunk() bool {
	if len(s.chunks) == 0 {
		return true
	}
	if len(s.chunks) == maxStoreChunkCount {
		return false
	}
	if sharedChunkCount.Add(1) > maxSharedChunkCount {
		sharedChunkCount.Add(-1)
		return false
	}
	return true
}

// read fills data with bytes that have been written.
func (s *pageStore) read(data []byte, offset int64) error {
	if index := int(offset / chunkSize); index < len(s.chunks) {
		copy(data, s.chunks[index][offset%chunkSize:])
		return nil
	}
	if _, err := s.spill.ReadAt(data, offset); err != nil {
		// A committed page would stay unreadable while this WAL is open. A new connection finds it in the volume.
		return fmt.Errorf("%w: read %d spilled WAL bytes: %w", quorum.ErrFailed, len(data), err)
	}
	return nil
}

// viewBytes is read without a copy if the bytes are in memory. The result has the length of scratch, and may be scratch.
func (s *pageStore) viewBytes(scratch []byte, offset int64) ([]byte, error) {
	if index := int(offset / chunkSize); index < len(s.chunks) {
		return s.chunks[index][offset%chunkSize:][:len(scratch)], nil
	}
	return scratch, s.read(scratch, offset)
}

// reset empties s. It keeps the first chunk, so small transactions touch no process-wide state.
func (s *pageStore) reset() {
	for len(s.chunks) > 1 {
		last := len(s.chunks) - 1
		chunkPool.Put(s.chunks[last])
		s.chunks[last] = nil
		s.chunks = s.chunks[:last]
		sharedChunkCount.Add(-1)
	}
	if s.spill != nil {
		s.spill.Close()
		s.spill = nil
	}
}
