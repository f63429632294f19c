package volume

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// readStarter is the method of quorum.Session that StartFetch needs.
type readStarter interface {
	StartRead(shardclient.BlockRead, *shardclient.AsyncRead, *transport.SendBatch) (isStarted bool)
}

// FetchWaiter is told the end of StartFetch.
type FetchWaiter interface {
	// FinishFetch must not block. It usually runs on the goroutine that has read the reply.
	FinishFetch()
}

// AsyncFetch is the memory of one StartFetch at a time. Its zero value is ready.
type AsyncFetch struct {
	fetch
	read   shardclient.AsyncRead
	wait   activity.Wait
	waiter FetchWaiter
	// finishDiskRead saves each fetch an allocation.
	finishDiskRead func()
}

// StartFetch tries to bring the uncached size bytes at offset into the cache with one request or from the disk cache, and never blocks.
// If it returns true, it calls waiter exactly once, possibly before it returns. That promises nothing:
// the waiter looks in the cache, and uses ReadAt if that fails.
func (v *Volume) StartFetch(pending *AsyncFetch, offset int64, size int, waiter FetchWaiter, batch *transport.SendBatch) (isStarted bool) {
	r, missed := v.reader, blockset.Range{First: uint64(offset / blockSize), End: uint64(offset+int64(size)+blockSize-1) / blockSize}
	starter, isStarter := v.session.(readStarter)
	if !isStarter || v.isClosed.Load() || offset < blockSize || missed.End > min(v.findTransfer(missed.First).End, v.state.countBlocks()) ||
		!r.readAhead.NeedsOwnRequest(missed.First) || v.state.disk.startSync() != nil {
		return false
	}
	blocks := blockset.Set{Range: r.readAhead.RecordMiss(missed)}
	if pending.read.Receive == nil {
		pending.read.Receive, pending.scratch = pending.receiveBlocks, make([]byte, blockSize)
		pending.finishDiskRead = func() { pending.receiveBlocks(nil) }
	}
	// A large commit of another connection holds the mutex for long, and the caller serves all databases.
	if !v.state.mutex.TryLock() {
		return false
	}
	pending.reader, pending.blocks, pending.missed, pending.mode, pending.waiter = r, blocks, missed, fetchToCache, waiter
	needsReplica := pending.readMemtableAndUnlock()
	if pending.wait = v.meter.StartRead(); needsReplica && pending.diskRead != nil && pending.diskRead.Start(pending.finishDiskRead) {
		return true
	}
	if pending.releaseDiskRead(); needsReplica && starter.StartRead(pending.buildRead(pending.getPendingBlocks(), pending.getShardVersion()), &pending.read, batch) {
		return true
	}
	pending.receiveBlocks(nil)
	return true
}

func (f *AsyncFetch) readMemtableAndUnlock() (needsReplica bool) {
	defer f.reader.state.mutex.Unlock()
	f.snapshot = f.reader.state.memtable.takeSnapshot(f.blocks, f.activeChanges)
	// Finding a block in a chunk can take a request of its own.
	if slices.ContainsFunc(f.sealedLayers, func(sealed *layer) bool { return sealed.chunks != nil }) || f.readMemtable() != nil {
		return false
	}
	if len(f.pending) == 0 {
		f.reader.counters.cacheMisses.Add(uint64(f.missed.GetCount()))
		return false
	}
	f.findOnDiskLocked()
	return true
}

// receiveBlocks ends the fetch. reply is nil if there is none.
func (f *AsyncFetch) receiveBlocks(reply *wire.BlockRange) {
	mutex := &f.reader.state.mutex
	if mutex.TryLock() {
		f.finishAndUnlock(reply)
		return
	}
	var retained *wire.BlockRange
	if reply != nil {
		retained = new(*reply)
		retained.Checksums, retained.Data = slices.Clone(reply.Checksums), slices.Clone(reply.Data)
	}
	go func() {
		mutex.Lock()
		f.finishAndUnlock(retained)
	}()
}

func (f *AsyncFetch) finishAndUnlock(reply *wire.BlockRange) {
	r := f.reader
	defer f.waiter.FinishFetch()
	defer panics.Recover(func(err error) { r.manager.logger.Error("fetch failed", "database", r.name, "error", err) })
	defer r.state.mutex.Unlock()
	isComplete := false
	if f.diskRead != nil {
		f.completeDiskBlocks()
		f.releaseDiskRead()
		isComplete = len(f.pending) == 0
	} else if reply != nil && f.completeBlocks(f.getPendingBlocks(), reply) == nil {
		r.counters.countFetch(len(reply.Checksums))
		isComplete = true
	}
	if isComplete {
		f.wait.FinishFetch()
		r.counters.cacheMisses.Add(uint64(f.missed.GetCount()))
	} else {
		f.wait.FinishWait() // ReadAt counts the miss.
	}
	// An idle connection must not retain dropped layers.
	r.state.memtable.releaseSnapshot()
	clear(f.activeChanges)
	clear(f.pending)
	f.sealedLayers = nil
}
