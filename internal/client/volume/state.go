package volume

import (
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// committedState is the committed content that a volume has in memory: the overlay and the cached blocks.
type committedState struct {
	manager *Manager
	cache   *blockcache.Cache
	// namespace changes only under mutex.
	namespace atomic.Uint64
	// size is overlay.head.Size. It is stored after the cache has a commit's blocks.
	size atomic.Int64

	// mutex guards overlay, and orders all changes to the cached blocks. A
	// cached block below size has its content at overlay.head.
	mutex   sync.Mutex
	overlay overlay
}

// recoverState sets the state to that of recovery. It must precede every other use.
func (s *committedState) recoverState(d *database, recovery *quorum.Recovery) (err error) {
	s.manager = d.manager
	if s.cache, err = s.manager.getCache(); err != nil {
		return err
	}
	if s.overlay, err = recoverOverlay(recovery, d.layout, &s.manager.slabPools); err != nil {
		return err
	}
	s.manager.adjustOpenCount(s.cache, 1)
	s.namespace.Store(s.manager.acquireNamespace(d.name, recovery))
	s.size.Store(int64(s.overlay.head.Size))
	s.accountBacklog(0, s.overlay.memorySize)
	return nil
}

// releaseResources returns the volume's share of the manager's memory, and closes the spill files.
func (s *committedState) releaseResources() (final wire.Checkpoint, head wire.Position) {
	s.mutex.Lock()
	final, head = s.overlay.checkpoint, s.overlay.head
	s.accountBacklog(s.overlay.memorySize, 0)
	s.overlay.closeSpillFiles(head.LSN)
	s.mutex.Unlock()
	s.manager.adjustOpenCount(s.cache, -1)
	return final, head
}

func (s *committedState) getSize() int64 { return s.size.Load() }

// addRecordLocked requires that the cache already has the record's blocks, or lacks them.
func (s *committedState) addRecordLocked(position wire.Position, content commit) (isFirstRecord bool) {
	previousSize := s.overlay.memorySize
	s.overlay.addRecord(position, content)
	s.size.Store(int64(position.Size))
	s.accountBacklog(previousSize, s.overlay.memorySize)
	return previousSize == 0
}

// advanceCheckpoint drops the records up to checkpoint, whose position sealBacklog has returned.
func (s *committedState) advanceCheckpoint(checkpoint wire.Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousSize := s.overlay.memorySize
	s.overlay.advanceCheckpoint(checkpoint)
	s.accountBacklog(previousSize, s.overlay.memorySize)
}

func (s *committedState) sealBacklog() ([]*layer, wire.Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.overlay.endsWithBulkLoadIntent {
		// The bulk load may be running, or have a commit of which the overlay does not know.
		return nil, s.overlay.checkpoint
	}
	return s.overlay.sealLayers(), wire.Checkpoint{Position: s.overlay.head}
}

func (s *committedState) getHead() (head wire.Position, isIntent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.overlay.head, s.overlay.endsWithBulkLoadIntent
}

func (s *committedState) countBlocks() uint64 { return placement.CountBlocks(uint64(s.getSize())) }

// accountBacklog tells the manager that the overlay's memory changed from previousSize to size.
func (s *committedState) accountBacklog(previousSize, size int64) {
	s.manager.backlogSize.Add(size - previousSize)
	if change := min(size, 1) - min(previousSize, 1); change != 0 {
		s.manager.backlogCount.Add(change)
	}
}

func (s *committedState) getKey(block uint64) blockcache.Key {
	return blockcache.Key{Namespace: s.namespace.Load(), Block: block}
}

func (s *committedState) dropCache() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropCacheLocked()
}

func (s *committedState) dropCacheLocked() { s.namespace.Store(s.manager.lastNamespace.Add(1)) }
