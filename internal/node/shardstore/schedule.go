package shardstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	minFoldConcurrency = 4
	// foldBatchDivisor is the ratio of the budget to the least memory for which the shards are listed and sorted.
	foldBatchDivisor = 32
	foldRetryDelay   = time.Second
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
	pool := newFoldPool(s, s.foldSignal)
	for pool.foldDueShards(ctx); ctx.Err() == nil; {
		var timeout <-chan time.Time
		if s.pendingSize.Load() > 0 {
			timeout = time.After(idleTimeout)
		}
		runCount := s.runCount.Load()
		select {
		case <-ctx.Done():
		case <-s.foldSignal:
			pool.foldDueShards(ctx)
		case <-timeout:
			for _, candidate := range s.listFoldCandidates() {
				if candidate.pendingSize > 0 && s.runCount.Load() == runCount {
					candidate.isIncremental = false
					pool.startFold(ctx, candidate)
				}
			}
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
	pool := newFoldPool(s, s.urgentSignal)
	s.repeatOnSignal(ctx, s.urgentSignal, func() error {
		pool.foldLargestShards(ctx)
		return nil
	})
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

// shardList has the shards of a store whose shardChangeCount was changeCount.
type shardList struct {
	changeCount uint64
	shards      []*shard
}

type foldCandidate struct {
	shard                       *shard
	oldestSegment, foldedSerial uint64
	pendingSize                 int64
	runCount                    int
	needsTrim                   bool
	isIncremental               bool
	// priority is the memory times its age. Each fold has a fixed cost, so that order needs the fewest folds: a shard's turn
	// comes in proportion to the square root of its rate.
	priority float64
}

// foldPool runs folds in the background. A long merge occupies only its own slot.
type foldPool struct {
	store *Store
	slots chan struct{}
	// signal is notified at the end of each fold, which may have failed or retained a part.
	signal chan struct{}
}

func newFoldPool(s *Store, signal chan struct{}) *foldPool {
	return &foldPool{s, make(chan struct{}, s.options.FoldConcurrency), signal}
}

// startFold waits for a slot. It skips a shard that another pool has taken meanwhile.
func (p *foldPool) startFold(ctx context.Context, candidate foldCandidate) {
	s := p.store
	p.slots <- struct{}{}
	if ctx.Err() != nil || candidate.shard.getHeader().FoldedSerial != candidate.foldedSerial || candidate.shard.isScheduled.Swap(true) {
		<-p.slots
		channels.Notify(p.signal)
		return
	}
	s.scheduledSize.Add(candidate.pendingSize)
	s.tasks.Go(func() {
		heapgoal.GrowStack()
		err := s.foldShard(ctx, candidate.shard, candidate.isIncremental)
		s.scheduledSize.Add(-candidate.pendingSize) // After a failure, other folds must free that memory.
		s.waitAfterFailure(ctx, err, p.signal)
		candidate.shard.isScheduled.Store(false)
		<-p.slots
		channels.Notify(p.signal)
		s.requestFolds()
	})
}

// foldDueShards folds the shards with too many runs, and others by priority until
// memory will be a little below its budget.
func (p *foldPool) foldDueShards(ctx context.Context) {
	s := p.store
	budget := s.memoryBudget.Load()
	excessSize := s.pendingSize.Load() - s.scheduledSize.Load() - budget
	if hasManyRuns := s.hasManyRuns.Swap(false); excessSize > 0 {
		excessSize += budget / foldBatchDivisor
	} else if !hasManyRuns {
		return
	}
	candidates := s.listFoldCandidates()
	slices.SortFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(b.priority, a.priority) })
	for _, candidate := range candidates {
		if (candidate.runCount >= maxRunCount || candidate.shard.needsMergeForReads() || excessSize > 0 && candidate.runCount > 0) && !candidate.shard.isScheduled.Load() {
			excessSize -= candidate.pendingSize
			p.startFold(ctx, candidate)
		}
	}
}

// foldLargestShards frees getUrgentSize bytes with the fewest folds. It skips the shards that another fold holds.
func (p *foldPool) foldLargestShards(ctx context.Context) {
	urgentSize := p.store.getUrgentSize()
	if urgentSize <= 0 {
		return
	}
	candidates := p.store.listFoldCandidates()
	slices.SortFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(b.pendingSize, a.pendingSize) })
	for _, candidate := range candidates {
		if urgentSize > 0 && candidate.runCount > 0 && !candidate.shard.isScheduled.Load() && !candidate.shard.fileLock.isHeld() {
			urgentSize -= candidate.pendingSize
			p.startFold(ctx, candidate)
		}
	}
}

// evacuateSegment frees the log's entries up to segment. With isIncremental, that applies to the folds of the shards
// with run files, which retain no deltas in the log.
func (s *Store) evacuateSegment(ctx context.Context, segment uint64, isIncremental bool) error {
	isInSegment := func(candidate *foldCandidate) bool { return candidate.oldestSegment <= segment }
	return s.visitSelectedShards(ctx, isInSegment, func(shard *shard) error {
		state := shard.getHeader()
		switch err := s.foldShard(ctx, shard, isIncremental && !state.RunFiles.isEmpty()); {
		case err == nil || ctx.Err() != nil:
			return err
		case wire.IsDiskFullError(err):
			return s.copyParts(shard, segment)
		default:
			return errors.Join(err, s.copyParts(shard, segment))
		}
	})
}

func (s *Store) foldSelectedShards(ctx context.Context, predicate func(*foldCandidate) bool) error {
	return s.visitSelectedShards(ctx, predicate, func(shard *shard) error { return s.foldShard(ctx, shard, false) })
}

// visitSelectedShards offers every shard to predicate, oldest first.
func (s *Store) visitSelectedShards(ctx context.Context, predicate func(*foldCandidate) bool, visit func(*shard) error) error {
	candidates := s.listFoldCandidates()
	slices.SortStableFunc(candidates, func(a, b foldCandidate) int { return cmp.Compare(a.oldestSegment, b.oldestSegment) })
	var workers errgroup.Group
	workers.SetLimit(minFoldConcurrency)
	for _, candidate := range candidates {
		if ctx.Err() == nil && predicate(&candidate) {
			workers.Go(func() error { return visit(candidate.shard) })
		}
	}
	return workers.Wait()
}

// listAllShards returns a shared list in a repeatable order.
func (s *Store) listAllShards() []*shard {
	changeCount := s.shardChangeCount.Load()
	list := s.shardList.Load()
	if list == nil || list.changeCount != changeCount {
		list = &shardList{changeCount, s.collectShards(s.ListGroups())}
		s.shardList.Store(list)
	}
	return list.shards
}

func (s *Store) listFoldCandidates() []foldCandidate {
	shards := s.listAllShards()
	candidates := make([]foldCandidate, len(shards))
	for index, shard := range shards {
		shard.mutex.RLock()
		candidates[index] = foldCandidate{
			shard: shard, oldestSegment: shard.oldestSegment, runCount: len(shard.runs), needsTrim: shard.needsTrim(),
			foldedSerial: shard.header.FoldedSerial, pendingSize: shard.pendingSize, isIncremental: !shard.needsTrim(),
			priority: float64(shard.pendingSize) * float64(s.runCount.Load()-shard.firstRunCount+1),
		}
		shard.mutex.RUnlock()
	}
	return candidates
}

func (s *Store) isOverBudget() bool { return s.pendingSize.Load() > s.memoryBudget.Load() }

// getUrgentSize returns the bytes of memory above the load at which folds no longer pause.
func (s *Store) getUrgentSize() int64 {
	return s.pendingSize.Load() - int64(unpacedLoad*float64(s.memoryBudget.Load()))
}

// needsTrim reports whether a fold would return much space, or erase replaced content. The caller holds mutex or writeLock.
func (h *shard) needsTrim() bool {
	storedEnd := max(h.header.FileExtent, getRunsEnd(h.runs))
	return storedEnd >= h.extent+minTrimmedSlotCount || h.extent == 0 && storedEnd > 0 || h.replacedSerial.Load() > 0
}
