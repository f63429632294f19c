package diskcache

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// fillRate, in blocks per second, bounds the background fills of a process.
	fillRate = 256 << 20 / blockSize
	// fillConcurrency is the number of extents in flight.
	fillConcurrency = 8
	// stripeExtentCount is that of the default stripe size.
	stripeExtentCount = 4
	// planExtentCount is the number of extents that one pass over the index selects.
	planExtentCount = 256
	// A pass follows a miss after minPlanDelay. The delay doubles with each pass that finds nothing to do.
	minPlanDelay = 100 * time.Millisecond
	maxPlanDelay = 5 * time.Second
	// busyMissCount is the number of misses from which a database also gets the extents that it has not used, if there is room.
	busyMissCount = 32
	// An extent displaces one whose heat is less than half of its own minus heatMargin. Uniform reads thus displace almost nothing.
	heatMargin = 8
	// All heat halves after decayLookupCount lookups for each extent that the cache has room for.
	decayLookupCount = 32
)

// Source fetches the blocks of one database.
type Source interface {
	// StartFill returns a function that passes ascending blocks of one extent to StoreBlock. That may be called concurrently until finish.
	StartFill(ctx context.Context) (fillBlocks func(ctx context.Context, blocks []uint64) error, finish func(), err error)
	// HasLease reports whether the source is an owner that no other has replaced. It may block.
	HasLease() bool
}

// filler decides which extents the cache has.
type filler struct {
	hasWork     chan struct{}
	limiter     *rate.Limiter
	lookupCount atomic.Int64
}

func (f *filler) initialize() {
	f.hasWork, f.limiter = make(chan struct{}, 1), rate.NewLimiter(fillRate, fillConcurrency*extentBlockCount)
}

func (f *filler) requestFill() { channels.Notify(f.hasWork) }

// SetReaderSource gives a database without an owner a source.
func (d *Database) SetReaderSource(source Source) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ownerNamespace == 0 {
		d.source = source
	}
}

// rankedExtent is a candidate for a fill or for an eviction.
type rankedExtent struct {
	database *Database
	index    uint64
	heat     int64
	// A higher rank comes first.
	rank int64
}

// ranking keeps the planExtentCount extents with the highest ranks. Among equal ones the first wins.
type ranking struct {
	extents []rankedExtent
	isFull  bool
}

func (r *ranking) addExtent(added rankedExtent) {
	if !r.isFull || added.rank > r.extents[planExtentCount-1].rank {
		if r.extents = append(r.extents, added); len(r.extents) == 2*planExtentCount {
			r.extents, r.isFull = r.listExtents(), true
		}
	}
}

func (r *ranking) listExtents() []rankedExtent {
	slices.SortStableFunc(r.extents, func(a, b rankedExtent) int { return cmp.Compare(b.rank, a.rank) })
	return r.extents[:min(len(r.extents), planExtentCount)]
}

// countMissingPagesLocked returns the further space that the whole extent would take.
func (d *Database) countMissingPagesLocked(index uint64) int64 {
	count := 1 + int64(min(d.countBlocksLocked()-index*extentBlockCount, extentBlockCount))
	if resident := d.findResidentLocked(index); resident != nil {
		count -= resident.countPages()
	}
	return max(count, 0)
}

// rankExtents adds the extents of d to those rankings that are not nil.
func (d *Database) rankExtents(candidates, victims *ranking, halvesHeat bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFillable := candidates != nil && d.warmCount.Load() == 0 && d.source != nil && d.isWritable && d.mayHaveFileLocked() && (d.ownerNamespace == 0 || d.isOwnerCurrent)
	for index := range uint64(len(d.extents)) {
		current := &d.extents[index]
		if halvesHeat {
			current.heat /= 2
		}
		heat := int64(current.heat)
		if victims != nil && current.residentNumber != 0 {
			victims.addExtent(rankedExtent{d, index, heat, -heat})
		}
		if isFillable && !current.isFilled && (heat > 0 || d.missCount >= busyMissCount) {
			rank := heat<<32 + int64(min(d.missCount, math.MaxInt32))
			if current.residentNumber != 0 && d.countMissingPagesLocked(index) == 0 { // It needs no room.
				rank += 1 << 48
			}
			candidates.addExtent(rankedExtent{d, index, heat, rank})
		}
	}
	if halvesHeat && d.missCount > 2*busyMissCount {
		d.missCount /= 2
	}
}

// runFills fills the hottest extents after misses, and evicts the coldest ones for them.
func (c *Cache) runFills() {
	for delay := minPlanDelay; ; {
		select {
		case <-c.filler.hasWork:
		case <-c.ctx.Done():
			return
		}
		if clock.Sleep(c.ctx, delay) != nil || c.awaitScan(c.ctx) != nil {
			return
		}
		delay = min(2*delay, maxPlanDelay)
		for {
			plan := c.planFill()
			if len(plan) == 0 || c.fillExtents(c.ctx, plan, c.filler.limiter) != nil {
				break
			}
			if delay = minPlanDelay; len(plan) < planExtentCount {
				break
			}
		}
	}
}

func (c *Cache) awaitScan(ctx context.Context) error {
	select {
	case <-c.space.isScanned:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// planFill returns the extents to fill next, and makes room for them.
func (c *Cache) planFill() (plan []rankedExtent) {
	halvesHeat := c.filler.lookupCount.Load() >= decayLookupCount*max(c.space.capacity/extentBlockCount, 1)
	if halvesHeat {
		c.filler.lookupCount.Store(0)
	}
	var candidates, coldest ranking
	for _, d := range c.listDatabases() {
		d.rankExtents(&candidates, &coldest, halvesHeat)
	}
	victims := coldest.listExtents()
	// Loaded files can exceed the capacity, as after a change of the size.
	c.shrinkIdleFiles(0, false)
	for ; len(victims) > 0 && c.space.usedCount.Load() > c.space.capacity; victims = victims[1:] {
		victims[0].evictExtent()
		c.filler.requestFill()
	}
	if c.space.suspensionCount.Load() > 0 {
		return nil
	}
	plannedCount := int64(0)
	for _, candidate := range candidates.listExtents() {
		missingCount := candidate.countMissingPages()
		lacksRoom := func() bool { return missingCount > 0 && c.space.countFreePages() < plannedCount+missingCount }
		if lacksRoom() {
			c.shrinkIdleFiles(plannedCount+missingCount, candidate.heat > heatMargin)
		}
		for ; lacksRoom() && len(victims) > 0 && candidate.heat > 2*victims[0].heat+heatMargin; victims = victims[1:] {
			victims[0].evictExtent()
		}
		if missingCount > 0 && c.space.countFreePages() <= plannedCount+1 {
			break
		}
		plan, plannedCount = append(plan, candidate), plannedCount+missingCount
	}
	return plan
}

func (e rankedExtent) countMissingPages() int64 {
	e.database.mutex.Lock()
	defer e.database.mutex.Unlock()
	if e.index >= uint64(len(e.database.extents)) {
		return 0
	}
	return e.database.countMissingPagesLocked(e.index)
}

func (e rankedExtent) evictExtent() {
	e.database.mutex.Lock()
	e.database.cache.counters.evicted.Add(uint64(max(e.database.evictLocked(e.index)-1, 0)))
	e.database.mutex.Unlock()
	_ = e.database.Flush(e.database.cache.ctx) // It frees the space, and reports its error.
}

// fillSession is the use of one Source for a plan. After an error its further extents are skipped.
type fillSession struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// started is closed when fillBlocks and finish are set, or ctx has ended.
	started    chan struct{}
	fillBlocks func(context.Context, []uint64) error
	finish     func()
}

var errNoSource = errors.New("the database is closed")

func (d *Database) startFillSession(ctx context.Context) *fillSession {
	d.mutex.Lock()
	source := d.source
	d.mutex.Unlock()
	s := &fillSession{started: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	d.cache.startTask(func() {
		defer close(s.started)
		err := errNoSource
		if source != nil {
			s.fillBlocks, s.finish, err = source.StartFill(s.ctx)
		}
		if err != nil {
			s.cancel(err)
		}
	})
	return s
}

// fillExtents returns an error if no extent has been filled. limiter is nil for Warm.
func (c *Cache) fillExtents(ctx context.Context, plan []rankedExtent, limiter *rate.Limiter) error {
	var workers errgroup.Group
	var finishers sync.WaitGroup
	var filledCount atomic.Int64
	workers.SetLimit(fillConcurrency)
	defer finishers.Wait()
	// The extents of one stripe are on one node.
	slices.SortStableFunc(plan, func(a, b rankedExtent) int { return cmp.Compare(a.index%stripeExtentCount, b.index%stripeExtentCount) })
	sessions := map[*Database]*fillSession{}
	for _, planned := range plan {
		d, blocks := planned.database, planned.database.listMissingBlocks(planned.index)
		if limiter != nil && d.warmCount.Load() > 0 {
			continue
		}
		if len(blocks) == 0 {
			planned.markFilled()
			filledCount.Add(1)
			continue
		}
		session := sessions[d]
		if session == nil {
			session = d.startFillSession(ctx)
			sessions[d] = session
			defer finishers.Go(session.close) // Each session lasts for the whole plan.
		}
		if session.ctx.Err() == nil && limiter != nil && limiter.WaitN(ctx, len(blocks)) != nil {
			break
		}
		workers.Go(func() (err error) {
			defer panics.Capture(&err)
			if <-session.started; session.ctx.Err() != nil {
				return context.Cause(session.ctx)
			}
			if err := errors.Join(session.fillBlocks(session.ctx, blocks), d.Flush(c.ctx)); err != nil {
				session.cancel(err)
				return err
			}
			planned.markFilled()
			filledCount.Add(1)
			return nil
		})
	}
	if err := cmp.Or(workers.Wait(), ctx.Err()); filledCount.Load() == 0 {
		return err
	}
	return nil
}

func (s *fillSession) close() {
	if <-s.started; s.finish != nil {
		s.finish()
	}
	s.cancel(nil)
}

func (e rankedExtent) markFilled() {
	e.database.mutex.Lock()
	defer e.database.mutex.Unlock()
	if e.index < uint64(len(e.database.extents)) {
		e.database.extents[e.index].isFilled = true
	}
}
