package shardstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// memoryTimeout bounds a writer's wait for folds.
	memoryTimeout = 5 * time.Second
	// creditDivisor is the ratio of the memory that a fold frees at its end to what writers may use in advance.
	// Writers so advance at the pace of a long merge instead of timing out, and memory stays within twice the budget.
	creditDivisor = 3
	// reserveDivisor is the ratio of the budget to the memory that other shards may use beyond the limit, beside stalled ones.
	reserveDivisor = 8
	// maxStalledShardCount bounds the memory, since each further stalled shard may keep the reserve that it has filled.
	maxStalledShardCount = 8
)

// getMemoryLimit returns the size of the unfolded deltas above which writers wait.
func (s *Store) getMemoryLimit() int64 {
	budget := s.memoryBudget.Load()
	return budget*3/2 + min(s.foldCredit.Load(), budget/2)
}

// hasMemory reports whether the shard of key may add deltas now.
func (s *Store) hasMemory(key Key) bool {
	size := s.pendingSize.Load()
	return size <= s.getMemoryLimit() ||
		size-s.stalledSize.Load() <= s.memoryBudget.Load()/reserveDivisor && s.stalledShardCount.Load() <= maxStalledShardCount && !s.isShardStalled(key)
}

func (s *Store) isShardStalled(key Key) bool {
	shard := s.findShard(key)
	return shard != nil && shard.isStalled.Load()
}

// waitForMemory delays deltaSize bytes for the shard of key while folds are too far behind.
func (s *Store) waitForMemory(key Key, deltaSize int) error {
	if deltaSize == 0 || s.hasMemory(key) || !s.IsRecovered() {
		return nil
	}
	for timeout := time.After(memoryTimeout); ; {
		s.mutex.Lock()
		if s.memoryFreed == nil {
			s.memoryFreed = make(chan struct{})
		}
		memoryFreed := s.memoryFreed
		s.mutex.Unlock()
		if s.hasMemory(key) {
			return nil
		}
		select {
		case <-memoryFreed:
		case <-timeout:
			return errors.Join(s.checkUnreservedSpace(0),
				fmt.Errorf("%w: %d bytes of deltas await a fold, limit %d", wire.StatusOverloaded, s.pendingSize.Load(), s.getMemoryLimit()))
		}
	}
}

// wakeWriters makes the writers that wait for memory check it again.
func (s *Store) wakeWriters() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memoryFreed != nil {
		close(s.memoryFreed)
		s.memoryFreed = nil
	}
}

// foldProgress gives writers credit for the completed part of one fold.
type foldProgress struct {
	store             *Store
	maxCredit, credit int64
}

// trackFold is called before a fold consumes deltas. The fold calls setProgress with 0 at its end.
func (s *Store) trackFold(deltas overlay) *foldProgress {
	progress := &foldProgress{store: s}
	for _, cursor := range deltas {
		progress.maxCredit += cursor.run.getMemorySize() / creditDivisor
	}
	return progress
}

// setProgress records that the fold has passed the slots below next, of those below end.
func (p *foldProgress) setProgress(next, end slot) {
	credit := int64(float64(p.maxCredit) * float64(next) / float64(max(end, 1)))
	p.store.foldCredit.Add(credit - p.credit)
	if p.credit = credit; credit > 0 {
		p.store.wakeWriters()
	}
}
