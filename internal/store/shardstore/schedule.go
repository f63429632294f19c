package shardstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	foldConcurrency = 4
	foldRetryDelay  = time.Second
	// maxRunCount bounds the binary searches of one read.
	maxRunCount = 512
	// idleTimeout is the time without writes after which a shard returns its memory.
	idleTimeout = 5 * time.Minute
	// minTrimmedSlotCount keeps a database that often shrinks a little from folding each time.
	minTrimmedSlotCount = 256
)

// runFolder folds shards as they become due. It has no timer while nothing is unfolded.
func (s *Store) runFolder(ctx context.Context) {
	defer close(s.folderDone)
	for ctx.Err() == nil {
		signal := s.foldSignal
		var timeout <-chan time.Time
		if err := s.foldDueShards(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("fold failed", "error", err)
			signal, timeout = nil, time.After(foldRetryDelay)
		} else if s.pendingSize.Load() > 0 {
			timeout = time.After(idleTimeout)
		}
		select {
		case <-ctx.Done():
		case <-signal:
		case <-timeout:
		}
	}
}

type foldCandidate struct {
	shard         *shard
	oldestSegment uint64
	pendingSize   int64
	isDue         bool
}

// foldDueShards folds the shards that are due by themselves, and then the oldest
// others until memory is a little below its budget. That spreads the folds evenly over time.
func (s *Store) foldDueShards(ctx context.Context) error {
	var excessSize int64
	if s.isOverBudget() {
		excessSize = s.pendingSize.Load() - s.options.MemoryBudget*31/32
	}
	return s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool {
		if !candidate.isDue && (excessSize <= 0 || candidate.pendingSize == 0) {
			return false
		}
		excessSize -= candidate.pendingSize
		return true
	})
}

// evacuateSegment frees the log's entries up to segment.
func (s *Store) evacuateSegment(ctx context.Context, segment uint64) error {
	return s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool { return candidate.oldestSegment <= segment })
}

// foldSelectedShards offers every shard to isSelected, oldest first.
func (s *Store) foldSelectedShards(ctx context.Context, isSelected func(*foldCandidate) bool) error {
	var workers errgroup.Group
	workers.SetLimit(foldConcurrency)
	for _, candidate := range s.listFoldCandidates() {
		if ctx.Err() == nil && isSelected(&candidate) {
			workers.Go(func() error { return s.foldShard(ctx, candidate.shard) })
		}
	}
	return workers.Wait()
}

func (s *Store) listFoldCandidates() []foldCandidate {
	shards, now := s.collectShards(s.ListGroups()), time.Now()
	candidates := make([]foldCandidate, len(shards))
	for index, shard := range shards {
		shard.mutex.RLock()
		isIdle := len(shard.runs) > 0 && now.Sub(shard.lastWriteTime) >= idleTimeout
		candidates[index] = foldCandidate{shard: shard, oldestSegment: shard.oldestSegment, isDue: isIdle || shard.isFoldUrgent()}
		for _, r := range shard.runs {
			candidates[index].pendingSize += r.getMemorySize()
		}
		shard.mutex.RUnlock()
	}
	slices.SortStableFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(a.oldestSegment, b.oldestSegment) })
	return candidates
}

func (s *Store) isOverBudget() bool { return s.pendingSize.Load() > s.options.MemoryBudget }

// isFoldUrgent reports whether reads are getting slow or a fold would return
// space. The caller holds mutex or writeLock.
func (h *shard) isFoldUrgent() bool {
	storedEnd := max(h.header.FileExtent, getRunsEnd(h.runs))
	return len(h.runs) >= maxRunCount || storedEnd >= h.extent+minTrimmedSlotCount || h.extent == 0 && storedEnd > 0
}
