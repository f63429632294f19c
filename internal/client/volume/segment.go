package volume

import (
	"fmt"
	"io"
	"iter"
)

// segment is the part of a caller's buffer that lies in one block.
type segment struct {
	block uint64
	// offset is the position of data in the block.
	offset int
	data   []byte
}

// copyFrom fills the segment from the content of its block.
func (s segment) copyFrom(content []byte) { copy(s.data, content[s.offset:]) }

// splitSegments divides p, which starts at offset in the volume, at block boundaries.
func splitSegments(p []byte, offset int64) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		for len(p) > 0 {
			offsetInBlock := int(offset % blockSize)
			size := min(len(p), blockSize-offsetInBlock)
			if !yield(segment{block: uint64(offset / blockSize), offset: offsetInBlock, data: p[:size]}) {
				return
			}
			p, offset = p[size:], offset+int64(size)
		}
	}
}

// readBelowSize implements io.ReaderAt for size bytes that read can fill.
func readBelowSize(p []byte, offset, size int64, read func(p []byte, offset int64) error) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at negative offset %d", offset)
	}
	count := int(max(min(int64(len(p)), size-offset), 0))
	if err := read(p[:count], offset); err != nil {
		return 0, err
	}
	if count < len(p) {
		return count, io.EOF
	}
	return count, nil
}
