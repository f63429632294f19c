package shardstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	foldConcurrency = 4
	foldRetryDelay  = time.Second
	// maxRunCount bounds the binary searches of one read.
	maxRunCount = 512
	// idleTimeout is the time without writes after which the store returns its memory.
	idleTimeout = 5 * time.Minute
	// minTrimmedSlotCount keeps a database that often shrinks a little from folding each time.
	minTrimmedSlotCount = 256
)

func (s *Store) requestFolds() { channels.Notify(s.foldSignal) }

// runFolds folds shards as they become due. It has no timer while nothing is unfolded.
func (s *Store) runFolds(ctx context.Context) {
	for err := s.foldDueShards(ctx); s.waitAfterFailure(ctx, err, s.foldSignal); {
		var timeout <-chan time.Time
		if s.pendingSize.Load() > 0 {
			timeout = time.After(idleTimeout)
		}
		runCount := s.runCount.Load()
		select {
		case <-ctx.Done():
		case <-s.foldSignal:
			err = s.foldDueShards(ctx)
		case <-timeout:
			err = s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool {
				return candidate.pendingSize > 0 && s.runCount.Load() == runCount
			})
		}
	}
}

// runTrims returns the space of shards that have shrunk, without queueing behind slow folds.
func (s *Store) runTrims(ctx context.Context) {
	s.repeatOnSignal(ctx, s.trimSignal, func() error {
		return s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool { return candidate.needsTrim })
	})
}

// runUrgentFolds frees memory when writers are about to wait, without queueing behind many small shards or one long merge.
func (s *Store) runUrgentFolds(ctx context.Context) {
	s.repeatOnSignal(ctx, s.urgentSignal, func() error { return s.foldLargestShards(ctx) })
}

// repeatOnSignal calls fold at once, after each signal and after each failure, until ctx ends.
func (s *Store) repeatOnSignal(ctx context.Context, signal chan struct{}, fold func() error) {
	for s.waitAfterFailure(ctx, fold(), signal) {
		select {
		case <-ctx.Done():
		case <-signal:
		}
	}
}

// waitAfterFailure delays and then requests a retry if err is not nil. It returns false once ctx has ended.
func (s *Store) waitAfterFailure(ctx context.Context, err error, retrySignal chan struct{}) bool {
	if err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("fold failed", "error", err)
		channels.Notify(retrySignal)
		return clock.Sleep(ctx, foldRetryDelay) == nil
	}
	return ctx.Err() == nil
}

type foldCandidate struct {
	shard         *shard
	oldestSegment uint64
	pendingSize   int64
	runCount      int
	needsTrim     bool
	// retainsSmallDeltas is set by the predicate that selects the candidate.
	retainsSmallDeltas bool
}

// foldDueShards folds the shards with too many runs, and the oldest others until
// memory is a little below its budget.
func (s *Store) foldDueShards(ctx context.Context) error {
	var excessSize int64
	if s.isOverBudget() {
		excessSize = s.pendingSize.Load() - s.memoryBudget.Load()*31/32
	}
	err := s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool {
		if candidate.runCount < maxRunCount && (excessSize <= 0 || candidate.runCount == 0) {
			return false
		}
		excessSize -= candidate.pendingSize
		candidate.retainsSmallDeltas = !candidate.needsTrim
		return true
	})
	if err == nil && s.isOverBudget() {
		channels.Notify(s.foldSignal) // The folds have retained a part.
	}
	return err
}

// foldLargestShards frees getUrgentSize bytes with the fewest folds. It skips the shards that another fold holds.
func (s *Store) foldLargestShards(ctx context.Context) error {
	urgentSize := s.getUrgentSize()
	if urgentSize <= 0 {
		return nil
	}
	candidates := s.listFoldCandidates()
	slices.SortStableFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(b.pendingSize, a.pendingSize) })
	return s.foldCandidates(ctx, candidates, func(candidate *foldCandidate) bool {
		if urgentSize <= 0 || candidate.runCount == 0 || candidate.shard.fileLock.isHeld() {
			return false
		}
		urgentSize -= candidate.pendingSize
		candidate.retainsSmallDeltas = !candidate.needsTrim
		channels.Notify(s.urgentSignal) // The fold may retain a part.
		return true
	})
}

// evacuateSegment frees the log's entries up to segment.
func (s *Store) evacuateSegment(ctx context.Context, segment uint64) error {
	return s.foldSelectedShards(ctx, func(candidate *foldCandidate) bool { return candidate.oldestSegment <= segment })
}

// foldSelectedShards offers every shard to predicate, oldest first.
func (s *Store) foldSelectedShards(ctx context.Context, predicate func(*foldCandidate) bool) error {
	return s.foldCandidates(ctx, s.listFoldCandidates(), predicate)
}

func (s *Store) foldCandidates(ctx context.Context, candidates []foldCandidate, predicate func(*foldCandidate) bool) error {
	var workers errgroup.Group
	workers.SetLimit(foldConcurrency)
	for _, candidate := range candidates {
		if ctx.Err() == nil && predicate(&candidate) {
			workers.Go(func() error { return s.foldShard(ctx, candidate.shard, candidate.retainsSmallDeltas) })
		}
	}
	return workers.Wait()
}

func (s *Store) listFoldCandidates() []foldCandidate {
	shards := s.collectShards(s.ListGroups())
	candidates := make([]foldCandidate, len(shards))
	for index, shard := range shards {
		shard.mutex.RLock()
		candidates[index] = foldCandidate{
			shard: shard, oldestSegment: shard.oldestSegment, runCount: len(shard.runs), needsTrim: shard.needsTrim(),
			pendingSize: getRunsMemorySize(shard.runs),
		}
		shard.mutex.RUnlock()
	}
	slices.SortStableFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(a.oldestSegment, b.oldestSegment) })
	return candidates
}

func (s *Store) isOverBudget() bool { return s.pendingSize.Load() > s.memoryBudget.Load() }

// getUrgentSize returns the bytes of memory above the load at which folds no longer pause.
func (s *Store) getUrgentSize() int64 {
	return s.pendingSize.Load() - int64(unpacedLoad*float64(s.memoryBudget.Load()))
}

// needsTrim reports whether a fold would return much space. The caller holds mutex or writeLock.
func (h *shard) needsTrim() bool {
	storedEnd := max(h.header.FileExtent, getRunsEnd(h.runs))
	return storedEnd >= h.extent+minTrimmedSlotCount || h.extent == 0 && storedEnd > 0
}
