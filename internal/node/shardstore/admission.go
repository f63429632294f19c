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
)

// getMemoryLimit returns the size of the unfolded deltas above which writers wait.
func (s *Store) getMemoryLimit() int64 {
	budget := s.memoryBudget.Load()
	return budget*3/2 + min(s.foldCredit.Load(), budget/2)
}

// waitForMemory delays a part of deltaSize bytes while folds are too far behind.
func (s *Store) waitForMemory(deltaSize int) error {
	if deltaSize == 0 || s.pendingSize.Load() <= s.getMemoryLimit() || !s.IsRecovered() {
		return nil
	}
	for timeout := time.After(memoryTimeout); ; {
		s.mutex.Lock()
		if s.memoryFreed == nil {
			s.memoryFreed = make(chan struct{})
		}
		memoryFreed := s.memoryFreed
		s.mutex.Unlock()
		if s.pendingSize.Load() <= s.getMemoryLimit() {
			return nil
		}
		select {
		case <-memoryFreed:
		case <-timeout:
			return errors.Join(s.checkSpace(),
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
