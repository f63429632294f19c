package volume

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The timers are randomized by up to half their value, so that volumes do not checkpoint in step.
const (
	// idleInterval is the time without a commit after which a backlog of Limits.IdleCheckpointSize is written.
	idleInterval = 2 * time.Second
	// maxIntervalCount is the mean age, in idle intervals, at which any backlog is written.
	maxIntervalCount = 30
	minRetryDelay    = 20 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
	// backPressureTimeout is how long a commit waits while checkpoints fail.
	backPressureTimeout = 4 * time.Second
)

// checkpointer decides when a volume's backlog is written to the stripes, and
// holds commits back when it is full. With an empty backlog it has no timer.
type checkpointer struct {
	volume *Volume
	random *rand.Rand
	// wake makes the goroutine examine the backlog, stop ends it through stopCtx, and it closes done.
	wake, done chan struct{}
	stopCtx    context.Context
	stop       context.CancelFunc

	// running is held for a whole checkpoint, and guards shardVersions.
	running *semaphore.Weighted
	// shardVersions is ahead of the overlay's checkpoint after a checkpoint that failed on other shards.
	shardVersions []uint64

	// volume.mutex guards the remaining fields.

	// thresholdFactor randomizes the size at which the next checkpoint starts.
	thresholdFactor float64
	// isRequested is set from when a checkpoint is due until it has finished.
	isRequested bool
	lastError   error
	// finished is closed and replaced at the end of each attempt.
	finished chan struct{}
}

func newCheckpointer(v *Volume) *checkpointer {
	c := &checkpointer{
		volume:        v,
		random:        rand.New(rand.NewPCG(v.checksumSeed, v.overlay.head.LSN)),
		wake:          make(chan struct{}, 1),
		done:          make(chan struct{}),
		running:       semaphore.NewWeighted(1),
		shardVersions: make([]uint64, v.layout.ShardCount),
		finished:      make(chan struct{}),
	}
	c.stopCtx, c.stop = context.WithCancel(context.Background())
	copy(c.shardVersions, v.overlay.checkpoint.ShardVersions)
	c.scheduleNextLocked()
	return c
}

func (c *checkpointer) scheduleNextLocked() {
	c.thresholdFactor = 0.5 + c.random.Float64()
	c.isRequested = c.isDueLocked()
}

// getThreshold returns the mean backlog size at which a checkpoint starts. The
// backlogs are half full on average, which leaves room to absorb a stall.
func (c *checkpointer) getThreshold() int64 {
	manager := c.volume.manager
	fairShare := manager.limits.TotalBacklogSize / max(manager.backlogCount.Load(), 1)
	return min(manager.limits.CheckpointSize, fairShare*3/4)
}

func (c *checkpointer) isDueLocked() bool {
	backlog := &c.volume.overlay
	return backlog.chunkedBlockCount > 0 || float64(backlog.memorySize) > c.thresholdFactor*float64(c.getThreshold())
}

// notifyRecordLocked is called after a record joins the backlog. It wakes the goroutine at most twice per checkpoint.
func (c *checkpointer) notifyRecordLocked(isFirstRecord bool) {
	if !c.isRequested && c.isDueLocked() {
		c.requestCheckpointLocked()
	} else if isFirstRecord {
		channels.Notify(c.wake)
	}
}

func (c *checkpointer) requestCheckpointLocked() {
	c.isRequested = true
	channels.Notify(c.wake)
}

// waitForCapacity waits until the backlog has room for a commit. It waits for
// a checkpoint that makes progress however large that is.
func (c *checkpointer) waitForCapacity(isInline bool) error {
	var timeout <-chan time.Time
	var stalled <-chan struct{}
	for hasTimedOut := false; ; {
		c.volume.mutex.Lock()
		hasCapacity, lastError, finished := c.hasCapacityLocked(isInline), c.lastError, c.finished
		if !hasCapacity {
			c.requestCheckpointLocked()
		}
		c.volume.mutex.Unlock()
		switch {
		case hasCapacity:
			return nil
		case errors.Is(lastError, quorum.ErrFailed):
			return lastError
		case hasTimedOut && lastError != nil:
			return fmt.Errorf("%w: the backlog is full: %w", quorum.ErrUnavailable, lastError)
		case timeout == nil:
			c.volume.counters.throttledCommits.Add(1)
			ctx, cancel := c.volume.manager.progress.withStallDeadline(context.Background())
			defer cancel()
			timeout, stalled = time.After(backPressureTimeout), ctx.Done()
		}
		select {
		case <-finished:
		case <-timeout:
			hasTimedOut, timeout = true, time.After(backPressureTimeout)
		case <-stalled:
			return fmt.Errorf("the backlog is full: %w", errStalled)
		case <-c.stopCtx.Done():
			return ErrClosed
		}
	}
}

func (c *checkpointer) hasCapacityLocked(isInline bool) bool {
	manager, backlog := c.volume.manager, &c.volume.overlay
	if !isInline && backlog.chunkedBlockCount > manager.limits.ChunkedBacklogBlockCount {
		return false
	}
	return backlog.memorySize < manager.limits.BacklogSize &&
		(manager.backlogSize.Load() < manager.limits.TotalBacklogSize || backlog.memorySize <= c.getThreshold())
}

func (c *checkpointer) runCheckpoints() {
	defer close(c.done)
	for c.waitUntilDue() {
		for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
			err := c.runCheckpoint(c.volume.ctx)
			if err == nil {
				break
			}
			if errors.Is(err, quorum.ErrFailed) || c.volume.isClosed.Load() {
				return
			}
			if delay == minRetryDelay {
				c.volume.manager.logger.Warn("checkpoint failed and will be retried", "database", c.volume.name, "error", err)
			}
			select {
			case <-c.startTimer(delay):
			case <-c.stopCtx.Done():
				return
			}
		}
	}
}

func (c *checkpointer) startTimer(meanDelay time.Duration) <-chan time.Time {
	c.volume.mutex.Lock()
	defer c.volume.mutex.Unlock()
	return time.After(time.Duration((0.5 + c.random.Float64()) * float64(meanDelay)))
}

// waitUntilDue waits until the backlog is large, idle or old. It returns false if the volume is closed first.
func (c *checkpointer) waitUntilDue() bool {
	var timer <-chan time.Time
	var timerLSN uint64
	// The sum of the timers alone varies too little: volumes that start together would stay in step for minutes.
	c.volume.mutex.Lock()
	intervalLimit := (maxIntervalCount+1)/2 + c.random.IntN(maxIntervalCount)
	c.volume.mutex.Unlock()
	for intervalCount := 0; !c.volume.isClosed.Load(); {
		c.volume.mutex.Lock()
		isRequested, isEmpty, lsn := c.isRequested, c.volume.overlay.isEmpty(), c.volume.overlay.head.LSN
		isSmall := c.volume.overlay.memorySize < min(c.volume.manager.limits.IdleCheckpointSize, c.getThreshold())
		c.volume.mutex.Unlock()
		if isRequested {
			return true
		}
		if timer == nil && !isEmpty {
			if lsn == timerLSN && !isSmall || intervalCount == intervalLimit {
				return true
			}
			timer, timerLSN = c.startTimer(idleInterval), lsn
		}
		select {
		case <-c.wake:
		case <-c.volume.session.GetCheckpointRequests():
			return true
		case <-timer:
			timer = nil
			intervalCount++
		case <-c.stopCtx.Done():
		}
	}
	return false
}

// runCheckpoint writes the backlog to the stripes, then records that in the lock object.
func (c *checkpointer) runCheckpoint(ctx context.Context) error {
	if err := c.running.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for the running checkpoint: %w", err)
	}
	defer c.running.Release(1)
	v := c.volume
	checkpoint, err := c.storeCheckpoint(ctx)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err == nil {
		v.counters.checkpoints.Add(1)
		c.scheduleNextLocked()
	} else {
		err = fmt.Errorf("checkpoint at LSN %d: %w", checkpoint.LSN, err)
		if !c.isRequested {
			// The caller may not repeat it, and the backlog that would start a timer may be gone.
			c.requestCheckpointLocked()
		}
	}
	c.lastError = err
	close(c.finished)
	c.finished = make(chan struct{})
	return err
}

func (c *checkpointer) storeCheckpoint(ctx context.Context) (checkpoint wire.Checkpoint, err error) {
	defer panics.Capture(&err)
	if checkpoint, err = c.writeBacklog(ctx); err != nil {
		return checkpoint, err
	}
	return checkpoint, c.volume.session.SetCheckpoint(ctx, checkpoint)
}

func (v *Volume) sealBacklog() ([]*layer, wire.Checkpoint) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.overlay.endsWithLoadIntent {
		// The load may be running, or have a commit of which the overlay does not know.
		return nil, v.overlay.checkpoint
	}
	return v.overlay.sealLayers(), wire.Checkpoint{Position: v.overlay.head}
}

// writeBacklog writes the whole backlog to the stripes and drops it. That comes
// before the lock object learns of it, because members then free the chunks.
func (c *checkpointer) writeBacklog(ctx context.Context) (wire.Checkpoint, error) {
	v := c.volume
	layers, checkpoint := v.sealBacklog()
	err := v.writeBatches(ctx, planBatches(v.layout, layers, c.shardVersions, checkpoint.Position), func(shard placement.ShardIndex) {
		c.shardVersions[shard] = checkpoint.LSN
	})
	if err != nil {
		return checkpoint, err
	}
	checkpoint.ShardVersions = slices.Clone(c.shardVersions)

	v.mutex.Lock()
	defer v.mutex.Unlock()
	previousSize := v.overlay.memorySize
	v.overlay.advanceCheckpoint(checkpoint)
	v.accountBacklog(previousSize, v.overlay.memorySize)
	return checkpoint, nil
}

// drainBacklog ends the goroutine and makes one attempt to write the backlog. The volume must be closed.
func (c *checkpointer) drainBacklog() error {
	finished, _ := c.getLastResult()
	c.stop()
	<-c.done
	if nextFinished, err := c.getLastResult(); nextFinished != finished && err != nil {
		// A running attempt has just failed. Another would double the time to close.
		return err
	}
	if err := c.running.Acquire(c.volume.ctx, 1); err != nil {
		return fmt.Errorf("write the backlog: %w", err)
	}
	defer c.running.Release(1)
	if _, err := c.writeBacklog(c.volume.ctx); err != nil {
		return fmt.Errorf("write the backlog: %w", err)
	}
	return nil
}

func (c *checkpointer) getLastResult() (finished <-chan struct{}, err error) {
	c.volume.mutex.Lock()
	defer c.volume.mutex.Unlock()
	return c.finished, c.lastError
}
