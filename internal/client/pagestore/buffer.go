// Package pagestore holds the pages of a database that its volume does not have: those of an
// uncommitted WAL transaction, and those that commits have replaced beside older snapshots.
// All stores of a process share a bounded amount of memory, and spill the remainder.
package pagestore

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
)

const (
	// chunkSize is a multiple of every page size.
	chunkSize = 64 << 10
	// maxBufferChunkCount gives one Buffer 8 MiB.
	maxBufferChunkCount = 128
	// maxSharedChunkCount limits the chunks of the whole process, not counting each Buffer's first.
	maxSharedChunkCount = 1024
)

type chunk [chunkSize]byte

var (
	chunkPool        = sync.Pool{New: func() any { return new(chunk) }}
	sharedChunkCount atomic.Int32
)

// Buffer is a byte array whose start is in memory and whose remainder is in an unlinked temporary file.
// No access may cross a multiple of 64 KiB. It is not safe for concurrent use.
type Buffer struct {
	findSpillDirectory func() string
	chunks             []*chunk
	spill              *spillfile.File
}

// NewBuffer returns an empty Buffer. It calls findSpillDirectory whenever it starts to spill.
func NewBuffer(findSpillDirectory func() string) *Buffer {
	return &Buffer{findSpillDirectory: findSpillDirectory}
}

// WriteBytes stores data at offset.
func (b *Buffer) WriteBytes(data []byte, offset int64) error {
	index := int(offset / chunkSize)
	if index == len(b.chunks) && b.spill == nil && b.reserveChunk() {
		b.chunks = append(b.chunks, chunkPool.Get().(*chunk))
	}
	if b.isInMemory(offset) {
		copy(b.chunks[index][offset%chunkSize:], data)
		return nil
	}
	if b.spill == nil {
		spill, err := spillfile.Create(b.findSpillDirectory())
		if err != nil {
			return fmt.Errorf("spill WAL pages: %w", err)
		}
		b.spill = spill
	}
	_, err := b.spill.WriteAt(data, offset)
	return err
}

func (b *Buffer) isInMemory(offset int64) bool { return int(offset/chunkSize) < len(b.chunks) }

func (b *Buffer) reserveChunk() bool {
	if len(b.chunks) == 0 {
		return true
	}
	if len(b.chunks) == maxBufferChunkCount {
		return false
	}
	if sharedChunkCount.Add(1) > maxSharedChunkCount {
		sharedChunkCount.Add(-1)
		return false
	}
	return true
}

// ReadBytes fills data with bytes that have been written.
func (b *Buffer) ReadBytes(data []byte, offset int64) error {
	if b.isInMemory(offset) {
		copy(data, b.chunks[offset/chunkSize][offset%chunkSize:])
	} else if _, err := b.spill.ReadAt(data, offset); err != nil {
		return fmt.Errorf("read %d spilled WAL bytes: %w", len(data), err)
	}
	return nil
}

// ViewBytes is ReadBytes without a copy if the bytes are in memory. The result has the length of scratch, and may be scratch.
func (b *Buffer) ViewBytes(scratch []byte, offset int64) ([]byte, error) {
	if b.isInMemory(offset) {
		return b.chunks[offset/chunkSize][offset%chunkSize:][:len(scratch)], nil
	}
	return scratch, b.ReadBytes(scratch, offset)
}

// Reset empties b, and frees its memory and its file.
func (b *Buffer) Reset() {
	if len(b.chunks) > 1 {
		sharedChunkCount.Add(1 - int32(len(b.chunks)))
	}
	for _, unused := range b.chunks {
		chunkPool.Put(unused)
	}
	clear(b.chunks)
	b.chunks = b.chunks[:0]
	b.closeSpill()
}

func (b *Buffer) closeSpill() {
	if b.spill != nil {
		b.spill.Close()
		b.spill = nil
	}
}
