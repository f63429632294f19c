package diskcache

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

const (
	// A segment is the unit of a write.
	maxSegmentBlockCount = 256 << 10 / blockSize
	minSegmentCount      = 16
	// The write buffer has a quarter of the segments, up to maxBufferedSegmentCount.
	maxBufferedSegmentCount = 32
)

// blockLog numbers the appended blocks with positions. The file and the write buffer are both circular.
type blockLog struct {
	// capacity, in blocks, and the size of buffer are multiples of a segment.
	capacity, segmentBlockCount uint64
	hasSegment                  chan struct{}

	mutex sync.Mutex
	// buffer has the blocks from writtenEnd to end. Both change only under mutex.
	buffer          []byte
	writtenEnd, end atomic.Uint64
}

func (l *blockLog) initialize(maxBlockCount uint64) {
	l.segmentBlockCount = min(maxBlockCount/minSegmentCount, maxSegmentBlockCount)
	segmentCount := maxBlockCount / l.segmentBlockCount
	l.capacity, l.hasSegment = segmentCount*l.segmentBlockCount, make(chan struct{}, 1)
	l.buffer = disk.AllocateAligned(int(min(segmentCount/4, maxBufferedSegmentCount) * l.segmentBlockCount * blockSize))
}

func (l *blockLog) getFileOffset(position uint64) int64 {
	return int64(position % l.capacity * blockSize)
}

func (l *blockLog) getBuffer(position, blockCount uint64) []byte {
	return l.buffer[position*blockSize%uint64(len(l.buffer)):][:blockCount*blockSize]
}

// appendBlock fails if the write buffer is full.
func (l *blockLog) appendBlock(content []byte) (position uint64, isAppended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	position = l.end.Load()
	if (position-l.writtenEnd.Load())*blockSize == uint64(len(l.buffer)) {
		return 0, false
	}
	copy(l.getBuffer(position, 1), content)
	if l.end.Add(1)%l.segmentBlockCount == 0 {
		channels.Notify(l.hasSegment)
	}
	return position, true
}

// copyUnwritten fills content if the block at position is still in the write buffer.
func (l *blockLog) copyUnwritten(position uint64, content []byte) (isCopied bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isCopied = position >= l.writtenEnd.Load(); isCopied {
		copy(content, l.getBuffer(position, 1))
	}
	return isCopied
}

// waitForSegment returns true when the write buffer has a complete segment, and false at the end of ctx.
func (l *blockLog) waitForSegment(ctx context.Context) bool {
	for ctx.Err() == nil && l.end.Load()-l.writtenEnd.Load() < l.segmentBlockCount {
		select {
		case <-l.hasSegment:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// writeSegment frees the oldest segment of the write buffer, even if its write fails.
func (l *blockLog) writeSegment(file disk.File) error {
	position := l.writtenEnd.Load()
	_, err := file.WriteAt(l.getBuffer(position, l.segmentBlockCount), l.getFileOffset(position))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writtenEnd.Add(l.segmentBlockCount)
	return err
}
