// Package volume presents a database as a transactional byte array. It knows nothing of SQLite.
//
// A commit appends one record of byte-range deltas to the commit log. The
// records above the checkpoint form an overlay in memory, which reads apply to
// the blocks that they fetch from the stripes. In the background a checkpoint
// writes the overlay to the stripes and drops it.
package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// releaseTimeout bounds the release of the lease after Close has failed to write the backlog or its context has ended.
const releaseTimeout = time.Second

// maxRetainedChangeCount caps the decoded changes whose memory a volume keeps between commits.
const maxRetainedChangeCount = 512

// Errors of this package. All others wrap those of package quorum or of the spill file.
var (
	// ErrCorrupt reports data of which no replica has a valid copy.
	ErrCorrupt = errors.New("database is corrupt")
	// ErrClosed reports the use of a closed volume or a finished transaction.
	ErrClosed = errors.New("volume or transaction is closed")
	// ErrTooLarge reports that MaxSize or MaxTransactionSize would be exceeded.
	ErrTooLarge = errors.New("size limit exceeded")
)

// Volume is an open database. It is safe for concurrent use, except that the
// caller serializes transactions, loads and Delete.
type Volume struct {
	manager      *Manager
	session      session
	name         string
	layout       placement.Layout
	checksumSeed uint64
	cache        *blockcache.Cache
	// namespace changes only under mutex.
	namespace atomic.Uint64

	// ctx bounds reads and background work. Close cancels it.
	ctx          context.Context
	cancel       context.CancelFunc
	isClosed     atomic.Bool
	checkpointer *checkpointer
	readAhead    readAhead
	counters     counters
	// dirtyBlocks, encoder and decodedChanges belong to the current transaction. They are kept for their allocations.
	dirtyBlocks    dirtyBlocks
	encoder        inlineEncoder
	decodedChanges []change
	transaction    *Transaction

	// size is overlay.head.Size. It is stored after the cache has a commit's blocks.
	size atomic.Int64

	// mutex guards overlay, and orders all changes to the cached blocks. A
	// cached block below size has its content at overlay.head.
	mutex   sync.Mutex
	overlay overlay
}

// openSession builds the volume of a session, or closes the session.
func (m *Manager) openSession(ctx context.Context, opened session, recovery *quorum.Recovery) (*Volume, error) {
	v := &Volume{manager: m, session: opened, name: opened.GetName(), layout: opened.GetLayout()}
	var err error
	if v.cache, err = m.getCache(); err == nil {
		v.overlay, err = recoverOverlay(recovery, v.layout, &m.slabPools)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open database %q: %w", v.name, err), opened.Close(ctx, nil))
	}
	m.adjustOpenCount(v.cache, 1)
	v.checksumSeed = delta.GetSeed(v.name)
	v.namespace.Store(m.acquireNamespace(v.name, recovery))
	v.ctx, v.cancel = context.WithCancel(context.Background())
	v.dirtyBlocks.manager, v.dirtyBlocks.preuploader.volume, v.encoder.volume = m, v, v
	v.size.Store(int64(v.overlay.head.Size))
	v.accountBacklog(0, v.overlay.memorySize)
	v.checkpointer = newCheckpointer(v)
	if slices.ContainsFunc(recovery.Records, func(record wire.Record) bool { return wire.IsLoadCommit(record.Payload) }) {
		// While the database has an owner, only a stored checkpoint tells others which shard versions it needs.
		v.checkpointer.isRequested = true
	}
	go v.checkpointer.runCheckpoints()
	return v, nil
}

func recoverOverlay(recovery *quorum.Recovery, layout placement.Layout, pools *slabPools) (overlay, error) {
	recovered := overlay{layout: layout, pools: pools, checkpoint: recovery.Checkpoint, head: recovery.Checkpoint.Position}
	records := recovery.Records
	if len(records) == 1 && len(records[0].Payload) == 0 && records[0].Size == recovered.head.Size && !recovery.NeedsCheckpoint {
		// The stripes are also the state after this open's barrier, so an idle volume has nothing to write.
		recovered.checkpoint.Position, recovered.head = records[0].Position, records[0].Position
		return recovered, nil
	}
	for _, record := range records {
		content, err := decodePayload(record.Payload, layout, nil)
		if err != nil {
			return overlay{}, fmt.Errorf("decode record %d: %w", record.LSN, err)
		}
		recovered.addRecord(record.Position, content)
	}
	return recovered, nil
}

// accountBacklog tells the manager that the overlay's memory changed from previousSize to size.
func (v *Volume) accountBacklog(previousSize, size int64) {
	v.manager.backlogSize.Add(size - previousSize)
	if change := min(size, 1) - min(previousSize, 1); change != 0 {
		v.manager.backlogCount.Add(change)
	}
}

func (v *Volume) getKey(block uint64) blockcache.Key {
	return blockcache.Key{Namespace: v.namespace.Load(), Block: block}
}

func (v *Volume) checkOpen() error {
	if v.isClosed.Load() {
		return fmt.Errorf("database %q: %w", v.name, ErrClosed)
	}
	return nil
}

// GetSize returns the committed size in bytes.
func (v *Volume) GetSize() int64 { return v.size.Load() }

// DropCache makes the volume's cached blocks unreachable, so that the next reads go to the cluster.
func (v *Volume) DropCache() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.dropCacheLocked()
}

func (v *Volume) dropCacheLocked() { v.namespace.Store(v.manager.lastNamespace.Add(1)) }

// CheckLease returns nil if this volume owns the database, so that its reads are current.
func (v *Volume) CheckLease() error {
	if err := v.checkOpen(); err != nil {
		return err
	}
	return v.session.CheckLease()
}

// Delete deletes the database and frees its space. It is exempt from
// back-pressure, so it works on full disks. The volume stays open, and empty.
func (v *Volume) Delete(ctx context.Context) error {
	if err := v.checkOpen(); err != nil {
		return err
	}
	v.AbortTransaction()
	if err := v.appendRecord(quorum.Commit{}); err != nil {
		return fmt.Errorf("delete database %q: %w", v.name, err)
	}
	if err := v.checkpointer.runCheckpoint(ctx); err != nil {
		return fmt.Errorf("database %q is deleted, but its space is not freed: %w", v.name, err)
	}
	return nil
}

// Close writes the backlog to the stripes and releases the lease. An error
// loses no commit: the next owner recovers the backlog from the commit log.
// An open transaction can no longer commit; the caller rolls it back.
func (v *Volume) Close(ctx context.Context) error {
	if v.isClosed.Swap(true) {
		return nil
	}
	drainErr := v.drainBacklog(ctx)
	v.cancel()
	v.readAhead.waitForRequests()

	v.mutex.Lock()
	final, head := v.overlay.checkpoint, v.overlay.head
	v.accountBacklog(v.overlay.memorySize, 0)
	v.overlay.closeSpillFiles(head.LSN)
	v.mutex.Unlock()
	v.manager.adjustOpenCount(v.cache, -1)
	v.manager.addClosedVolume(closedVolume{name: v.name, namespace: v.namespace.Load(), position: v.session.MoveLogHome(head)})

	if ctx.Err() != nil || drainErr != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
	}
	if err := errors.Join(drainErr, v.session.Close(ctx, &final)); err != nil {
		return fmt.Errorf("close database %q: %w", v.name, err)
	}
	return nil
}

// drainBacklog writes the backlog of a closed volume, unless ctx ends or the process's checkpoints stall first.
func (v *Volume) drainBacklog(ctx context.Context) error {
	ctx, cancel := v.manager.progress.withStallDeadline(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, v.cancel)()
	err := v.checkpointer.drainBacklog()
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	return err
}

// appendRecord commits the record of the current transaction, and makes it visible to reads.
func (v *Volume) appendRecord(record quorum.Commit) error {
	content, err := decodePayload(record.Payload, v.layout, v.decodedChanges)
	if err != nil {
		return err
	}
	if count := len(content.changes); count > len(v.decodedChanges) && count <= maxRetainedChangeCount {
		v.decodedChanges = content.changes
	}
	defer clear(v.decodedChanges[:min(len(content.changes), cap(v.decodedChanges))])
	position, err := v.session.Append(record)
	if err != nil {
		return err
	}
	v.counters.commits.Add(1)
	v.counters.recordBytes.Add(uint64(len(record.Payload)))
	v.installRecord(position, content)
	return nil
}

func (v *Volume) installRecord(position wire.Position, content commit) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isClosed.Load() {
		// Close may have handed the cached blocks on. The next open finds this record in the log.
		return
	}
	v.updateCacheLocked(content)
	if content.chunks != nil {
		content.spill, v.dirtyBlocks.spill = v.dirtyBlocks.spill.file, spillFile{}
	}
	previousSize := v.overlay.memorySize
	v.overlay.addRecord(position, content)
	v.size.Store(int64(position.Size))
	v.accountBacklog(previousSize, v.overlay.memorySize)
	v.checkpointer.notifyRecordLocked(previousSize == 0)
}

// updateCacheLocked gives each block that content changes its new bytes in the cache, or removes it.
func (v *Volume) updateCacheLocked(content commit) {
	if content.commitsLoad {
		v.dropCacheLocked()
	}
	if content.chunks != nil {
		for index := range v.dirtyBlocks.listBlocks() {
			v.replaceCachedBlock(index, blockcache.UsedOnce)
		}
		v.cacheSpilledBlocksLocked()
	}
	for index := range content.changes {
		v.cacheChange(&content.changes[index])
	}
}

func (v *Volume) cacheChange(changed *change) {
	key := v.getKey(changed.Index)
	if changed.isWhole {
		var content [blockSize]byte
		changed.Apply(content[:])
		v.cache.Put(key, content[:], blockcache.Written)
	} else if !v.cache.Update(key, changed.Apply) {
		v.replaceCachedBlock(changed.Index, blockcache.Written)
	}
}

// cacheSpilledBlocksLocked caches the spilled blocks of a transaction that is too small to displace protected blocks.
func (v *Volume) cacheSpilledBlocksLocked() {
	dirty := &v.dirtyBlocks
	if dirty.getCount() <= max(v.cache.GetProbationBlockCount(), v.cache.CountUnprotectedBlocks()) {
		// After a read error the remaining blocks stay uncached.
		_ = dirty.visitBlocks(slices.Collect(dirty.spill.listBlocks()), func(index uint64, content []byte) {
			v.cache.Put(v.getKey(index), content, blockcache.UsedOnce)
		})
	}
}

func (v *Volume) replaceCachedBlock(index uint64, priority blockcache.Priority) {
	if content := v.dirtyBlocks.contents[index]; content != nil {
		v.cache.Put(v.getKey(index), content[:], priority)
	} else {
		v.cache.Remove(v.getKey(index))
	}
}
