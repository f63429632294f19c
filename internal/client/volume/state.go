package volume

import (
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/observable"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// committedState is the committed content that a volume has in memory: the memtable and the cached blocks.
type committedState struct {
	manager *Manager
	cache   *blockcache.Cache
	// namespace changes only under mutex.
	namespace observable.Integer[uint64]
	// size is memtable.head.Size. It is stored after the cache has a commit's blocks.
	size observable.Integer[int64]

	// readerGroup is nil unless the volume is a reader. Its memtable is outside the budget, because no checkpoint of this process can free it.
	readerGroup *readerGroup

	// mutex guards memtable, and orders all changes to the cached blocks. A
	// cached block below size has its content at memtable.head.
	mutex    sync.Mutex
	memtable memtable
	// cachedVersion is nil except in a reader's transaction.
	cachedVersion *cachedVersion
	// disk is nil without a disk cache.
	disk *diskTier
}

// recoverState sets the state to that of recovery. It must precede every other use.
func (s *committedState) recoverState(d *database, recovery *quorum.Recovery) (err error) {
	s.manager = d.manager
	if s.cache, err = s.manager.getCache(); err != nil {
		return err
	}
	if s.memtable, err = recoverMemtable(recovery, d.layout, &s.manager.slabPools); err != nil {
		return err
	}
	s.manager.adjustOpenCount(s.cache, 1)
	if _, isReader := d.session.(readerSession); isReader { // The blocks of a closed volume remain for the next owner.
		s.dropCacheLocked()
	} else {
		s.namespace.Store(s.manager.acquireNamespace(d.name, recovery))
	}
	s.size.Store(int64(s.memtable.head.Size))
	s.accountMemtable(0, s.memtable.memorySize)
	return nil
}

// releaseResources returns the volume's share of the manager's memory, and closes the spill files.
func (s *committedState) releaseResources() (final wire.Checkpoint, head wire.Position) {
	s.mutex.Lock()
	final, head = s.memtable.checkpoint, s.memtable.head
	if s.readerGroup == nil {
		s.accountMemtable(s.memtable.memorySize, 0)
	}
	s.memtable.closeSpillFiles(head.LSN)
	s.mutex.Unlock()
	s.manager.adjustOpenCount(s.cache, -1)
	return final, head
}

func (s *committedState) getSize() int64 { return s.size.Load() }

// addRecordLocked requires that the cache already has the record's blocks, or lacks them.
func (s *committedState) addRecordLocked(position wire.Position, content commit) (isFirstRecord bool) {
	previousSize := s.memtable.memorySize
	s.memtable.addRecord(position, content)
	s.disk.followRecordLocked()
	s.size.Store(int64(position.Size))
	s.accountMemtable(previousSize, s.memtable.memorySize)
	return previousSize == 0
}

// advanceCheckpoint drops the records up to checkpoint, whose position sealMemtable has returned.
func (s *committedState) advanceCheckpoint(checkpoint wire.Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousSize := s.memtable.memorySize
	s.memtable.advanceCheckpoint(checkpoint)
	s.accountMemtable(previousSize, s.memtable.memorySize)
}

func (s *committedState) sealMemtable() ([]*layer, wire.Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memtable.endsWithBulkLoadIntent {
		// The bulk load may be running, or have a commit of which the memtable does not know.
		return nil, s.memtable.checkpoint
	}
	return s.memtable.sealLayers(), wire.Checkpoint{Position: s.memtable.head, Ownerships: slices.Clone(s.memtable.ownerships)}
}

func (s *committedState) getHead() (head wire.Position, isIntent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memtable.head, s.memtable.endsWithBulkLoadIntent
}

func (s *committedState) countBlocks() uint64 { return placement.CountBlocks(uint64(s.getSize())) }

// accountMemtable tells the manager that the memtable's memory changed from previousSize to size.
func (s *committedState) accountMemtable(previousSize, size int64) {
	s.manager.cacheSizer.observeMemtableSize(s.manager.memtableSize.Add(size - previousSize))
	if change := min(size, 1) - min(previousSize, 1); change != 0 {
		s.manager.memtableCount.Add(change)
	}
}

func (s *committedState) getKey(block uint64) blockcache.Key {
	return blockcache.Key{Namespace: s.namespace.Load(), Block: block}
}

func (s *committedState) dropCache() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropCacheLocked()
	s.disk.finishDropLocked()
}

func (s *committedState) dropCacheLocked() {
	previous, namespace := s.namespace.Load(), s.manager.lastNamespace.Add(1)
	s.disk.replaceNamespaceLocked(previous, namespace)
	s.namespace.Store(namespace)
}
