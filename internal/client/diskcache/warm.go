package diskcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// warmStallTimeout is the time without progress after which Warm fails.
const warmStallTimeout = 30 * time.Second

// ErrUnavailable reports that this process cannot write a database's files.
var ErrUnavailable = errors.New("a write to the disk cache has failed, or another process has the files of the database")

// Warm fills the database, hottest extents first, as far as it fits. Other databases' extents make room for it.
// It returns the number of cached blocks. After the end of ctx or without progress it returns, even if the disk hangs.
func (d *Database) Warm(ctx context.Context) (blockCount uint64, err error) {
	d.warmCount.Add(1)
	defer d.warmCount.Add(-1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(warmStallTimeout, func() { cancel(fmt.Errorf("no progress for %v", warmStallTimeout)) })
	defer watchdog.Stop()
	d.cache.startTask(func() {
		err := ErrUnavailable
		defer func() { cancel(cmp.Or(err, errWarm)) }()
		err = d.fillAllExtents(ctx, func() { watchdog.Reset(warmStallTimeout) })
	})
	if <-ctx.Done(); !errors.Is(context.Cause(ctx), errWarm) {
		return 0, context.Cause(ctx)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range d.residents {
		blockCount += uint64(d.residents[index].valid.countBlocks())
	}
	return blockCount, nil
}

// errWarm is the cause with which a successful Warm ends its context.
var errWarm = errors.New("the database is warm")

func (d *Database) fillAllExtents(ctx context.Context, reportProgress func()) error {
	c := d.cache
	if !c.isOpen.Load() {
		return ErrUnavailable
	}
	if err := c.awaitScan(ctx); err != nil {
		return err
	}
	for remaining := d.listExtentsByHeat(); len(remaining) > 0; reportProgress() {
		plan := remaining[:min(len(remaining), planExtentCount)]
		remaining = remaining[len(plan):]
		d.makeRoom(plan)
		freeCount := c.space.countFreePages()
		plan = slices.DeleteFunc(plan, func(planned rankedExtent) bool {
			missingCount := planned.countMissingPages()
			freeCount -= missingCount
			return missingCount > 0 && freeCount+missingCount <= 1
		})
		// Nodes refuse speculative reads while they are busy.
		for len(plan) > 0 {
			if !d.acceptsBlocks() {
				return ErrUnavailable
			}
			err := c.fillExtents(ctx, plan, nil)
			if plan = slices.DeleteFunc(plan, rankedExtent.isFilled); err == nil {
				reportProgress()
			} else if !errors.Is(err, wire.StatusOverloaded) || clock.Sleep(ctx, minPlanDelay) != nil {
				return err
			}
		}
	}
	if !d.acceptsBlocks() {
		return ErrUnavailable
	}
	return d.Save(ctx)
}

func (d *Database) acceptsBlocks() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isWritable && d.mayHaveFileLocked() && d.cache.space.suspensionCount.Load() == 0
}

// listExtentsByHeat marks all as not filled.
func (d *Database) listExtentsByHeat() (extents []rankedExtent) {
	d.mutex.Lock()
	for index := range d.extents {
		d.extents[index].isFilled = false
		extents = append(extents, rankedExtent{database: d, index: uint64(index), heat: int64(d.extents[index].heat)})
	}
	d.mutex.Unlock()
	slices.SortStableFunc(extents, func(a, b rankedExtent) int { return cmp.Compare(b.heat, a.heat) })
	return extents
}

func (e rankedExtent) isFilled() bool {
	e.database.mutex.Lock()
	defer e.database.mutex.Unlock()
	return e.index >= uint64(len(e.database.extents)) || e.database.extents[e.index].isFilled
}

// makeRoom evicts extents of other databases for plan.
func (d *Database) makeRoom(plan []rankedExtent) {
	c, pageCount := d.cache, int64(0)
	for _, planned := range plan {
		pageCount += planned.countMissingPages()
	}
	for c.shrinkIdleFiles(pageCount, true); pageCount > 0 && c.space.countFreePages() < pageCount; {
		var coldest ranking
		for _, other := range c.listDatabases() {
			if other != d {
				other.rankExtents(nil, &coldest, false)
			}
		}
		if len(coldest.extents) == 0 {
			return
		}
		for _, victim := range coldest.listExtents() {
			if c.space.countFreePages() < pageCount {
				victim.evictExtent()
			}
		}
	}
}
