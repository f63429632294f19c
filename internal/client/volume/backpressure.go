package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

// waitForCapacity waits until the memtable has room for a commit. It waits for
// a checkpoint that makes progress however large that is.
func (c *checkpointer) waitForCapacity(isInline bool) error {
	var timeout <-chan time.Time
	var stalled <-chan struct{}
	for hasTimedOut := false; ; {
		c.state.mutex.Lock()
		hasCapacity, lastError, finished := c.hasCapacityLocked(isInline), c.lastError, c.finished
		if !hasCapacity {
			c.requestCheckpointLocked()
		}
		c.state.mutex.Unlock()
		switch {
		case hasCapacity:
			return nil
		case errors.Is(lastError, quorum.ErrFailed):
			return lastError
		case hasTimedOut && lastError != nil:
			return fmt.Errorf("%w: the backlog is full: %w", quorum.ErrUnavailable, lastError)
		case timeout == nil:
			c.counters.throttledCommits.Add(1)
			defer c.meter.StartBackpressure().FinishWait()
			ctx, cancel := c.manager.progress.withStallDeadline(context.Background())
			defer cancel()
			timeout, stalled = time.After(timing.BackPressureTimeout), ctx.Done()
		}
		select {
		case <-finished:
		case <-timeout:
			hasTimedOut, timeout = true, time.After(timing.BackPressureTimeout)
		case <-stalled:
			return fmt.Errorf("the backlog is full: %w", errStalled)
		case <-c.stopCtx.Done():
			return ErrClosed
		}
	}
}

func (c *checkpointer) hasCapacityLocked(isInline bool) bool {
	manager, memtable := c.manager, &c.state.memtable
	if !isInline && memtable.chunkedBlockCount > manager.limits.ChunkedBlockCount {
		return false
	}
	return memtable.memorySize < manager.limits.MemtableSize &&
		(manager.memtableSize.Load() < manager.limits.TotalMemtableSize || memtable.memorySize <= c.getThreshold())
}
