package transport

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// scratchSize is the size in bytes of the largest payload that is read without an allocation.
	scratchSize = 64 << 10
	// streamsPerHelper is the part of a batch that is worth the wake-up of another thread; see journal/transport.md.
	streamsPerHelper = 16
	// bytesPerHelper is the same for a few streams with many records, and takes about 0.3 ms.
	bytesPerHelper = 128 << 10
	// minRereadFrameCount frames take so long to handle that more have probably arrived meanwhile.
	minRereadFrameCount = 5
)

type readBuffers struct {
	ciphertext [maxTransferSize]byte
	scratch    [scratchSize]byte
}

// batchState is the part of a poller that only its goroutine and that goroutine's helpers access.
type batchState struct {
	batch []*stream
	// nextIndex is that of the first stream in batch that no goroutine has begun to read.
	nextIndex atomic.Int32
	// frameCount counts the frames that readBatch has handled.
	frameCount atomic.Int32
	// inputSize is the number of bytes of this batch so far. previousInputSize, that of the last batch, predicts its total.
	inputSize         atomic.Int64
	previousInputSize int
	// buffers has an element for the poller and for each helper.
	buffers []*readBuffers
	helpers sync.WaitGroup
}

// serveBatch reads the streams in p.batch, and then sends their replies.
func (p *poller) serveBatch() {
	if len(p.batch) == 0 {
		return
	}
	if p.startBatch != nil {
		p.startBatch()
	}
	p.readBatch(0, p.previousInputSize)
	if p.readsTwice && p.frameCount.Load() >= minRereadFrameCount {
		readCount := len(p.batch)
		p.handleEvents(p.epoll.getReadyEvents())
		p.readBatch(readCount, 0)
	}
	p.previousInputSize = int(p.inputSize.Swap(0))
	if p.finishBatch != nil {
		p.finishBatch()
	}
	remaining := p.batch
	for ; p.maxHelperCount > 0 && len(remaining) >= streamsPerHelper; remaining = remaining[streamsPerHelper:] {
		go p.flushStreams(slices.Clone(remaining[:streamsPerHelper]))
	}
	p.flushStreams(remaining)
	p.batch = slices.Delete(p.batch, 0, len(p.batch))
}

// readBatch reads the streams from firstIndex on, which have about expectedSize bytes. It shares a large batch with helpers.
func (p *poller) readBatch(firstIndex, expectedSize int) {
	streamCount := len(p.batch) - firstIndex
	helperCount := min(max(streamCount/streamsPerHelper, min(expectedSize/bytesPerHelper, streamCount-1)), p.maxHelperCount)
	for len(p.buffers) <= helperCount {
		p.buffers = append(p.buffers, new(readBuffers))
	}
	p.nextIndex.Store(int32(firstIndex))
	p.frameCount.Store(0)
	for _, buffers := range p.buffers[1 : 1+helperCount] {
		p.helpers.Go(func() { p.readStreams(buffers) })
	}
	p.readStreams(p.buffers[0])
	p.helpers.Wait()
}

func (p *poller) readStreams(buffers *readBuffers) {
	for index := p.nextIndex.Add(1) - 1; int(index) < len(p.batch); index = p.nextIndex.Add(1) - 1 {
		// The lock is held if the stream is borrowed, or is in the batch twice.
		if s := p.batch[index]; s.readMutex.TryLock() {
			s.awaitsBatchEnd.Store(p.maxHelperCount > 0)
			earlierSize := s.socket.receivedSize
			p.serveStream(s, func() { p.frameCount.Add(s.readFrames(buffers.ciphertext[:], buffers.scratch[:])) })
			p.inputSize.Add(s.socket.receivedSize - earlierSize)
			s.readMutex.Unlock()
		}
	}
}

func (p *poller) flushStreams(streams []*stream) {
	for _, s := range streams {
		s.awaitsBatchEnd.Store(false)
		p.serveStream(s, s.flushFrames)
	}
}
