package shardstore

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxRunningPointReadSize bounds the memory of the reads that one PointReader has given to the disk, which may be stalled.
const maxRunningPointReadSize = 4 << 20

// PointReceiver receives the result of a point read.
type PointReceiver interface {
	// FinishPointRead is called exactly once. blocks is valid only during the call. It is nil if the request is
	// large, a block is not valid, or the read would have to wait for a lock or for the opening of a file.
	FinishPointRead(blocks *wire.BlockRange)
}

// PointReader runs many small reads on one goroutine, which never waits. It is not safe for concurrent use.
type PointReader struct {
	store *Store
	queue disk.ReadQueue
	// mayWait lets the reader open files and wait for locks.
	mayWait bool
	// runningSize is the memory of the reads in queue.
	runningSize int
	finished    []*disk.Read
}

// OpenPointReader passes notify to disk.FileSystem.OpenReadQueue.
func (s *Store) OpenPointReader(notify func()) *PointReader {
	return &PointReader{store: s, queue: s.fileSystem.OpenReadQueue(notify)}
}

// IsFull reports whether further calls of StartRead should wait for Poll.
func (p *PointReader) IsFull() bool { return p.runningSize >= maxRunningPointReadSize }

// StartRead reads a range or a list of blocks. It calls receiver at once if it needs no disk read, and else leaves that to Poll.
func (p *PointReader) StartRead(request *wire.ReadBlocks, receiver PointReceiver) {
	r := p.store.pointReads.Get().(*pointRead)
	r.receiver = receiver
	isValid := r.resolveRequest(request)
	if isValid && p.mayWait {
		p.store.preparePointFiles(r.shard, r.spans)
	}
	if isValid = isValid && p.lockShard(r.shard); isValid {
		isValid = r.canAnswer() && r.planLoads()
		r.shard.mutex.RUnlock()
	}
	if isValid && r.hasLeftPageCache() {
		r.retireFiles()
		isValid = false
	}
	if isValid {
		p.store.countRead(r.shard)
		r.startLoads(p.queue)
	}
	if r.runningCount == 0 {
		if p.finishRead(r, isValid) {
			p.store.counters.cachedReads.Add(1)
		}
		return
	}
	p.runningSize += len(r.memory)
	p.store.counters.fileReads.Add(uint64(r.runningCount))
}

func (p *PointReader) lockShard(shard *shard) (isLocked bool) {
	if p.mayWait {
		shard.mutex.RLock()
	}
	return p.mayWait || shard.mutex.TryRLock()
}

// finishRead reports whether the receiver has got blocks.
func (p *PointReader) finishRead(r *pointRead, isLoaded bool) bool {
	var blocks *wire.BlockRange
	if isLoaded && p.lockShard(r.shard) {
		if r.assembleBlocks() {
			blocks = &r.result
		}
		r.shard.mutex.RUnlock()
	}
	r.receiver.FinishPointRead(blocks)
	r.recycleRead()
	return blocks != nil
}

// Poll starts the disk reads of all new requests, and finishes the requests whose pages have arrived. It reports whether any remains.
func (p *PointReader) Poll() (isRunning bool) {
	if p.runningSize == 0 {
		return false
	}
	p.finished = p.queue.Poll(p.finished[:0])
	for _, read := range p.finished {
		r := read.Owner.(*pointRead)
		if r.runningCount--; r.runningCount > 0 {
			continue
		}
		p.runningSize -= len(r.memory)
		successCount := &p.store.counters.cachedReads
		if r.files.isUnbuffered {
			successCount = &p.store.counters.blockingReads
		}
		if p.finishRead(r, true) {
			successCount.Add(1)
		}
	}
	clear(p.finished)
	return p.runningSize > 0
}

// GetDescriptor is disk.ReadQueue.GetDescriptor.
func (p *PointReader) GetDescriptor() int { return p.queue.GetDescriptor() }

// Close waits for the running requests, and finishes them.
func (p *PointReader) Close() {
	for p.Poll() {
		p.queue.Wait()
	}
	p.queue.Close()
}

// ReadPointBlocks is a point read that opens the shard's files if necessary, and waits for its result. That may be nil.
func (s *Store) ReadPointBlocks(request *wire.ReadBlocks) *wire.BlockRange {
	var result PointResult
	reader := PointReader{store: s, queue: disk.NewPortableReadQueue(nil), mayWait: true}
	reader.StartRead(request, &result)
	reader.Close()
	return result.Blocks
}

// PointResult is a PointReceiver that keeps a copy.
type PointResult struct{ Blocks *wire.BlockRange }

// FinishPointRead implements PointReceiver.
func (r *PointResult) FinishPointRead(blocks *wire.BlockRange) {
	if blocks != nil {
		r.Blocks = new(*blocks)
		r.Blocks.Checksums, r.Blocks.Data = slices.Clone(blocks.Checksums), slices.Clone(blocks.Data)
	}
}
