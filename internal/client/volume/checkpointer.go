package volume

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxBatchAttemptCount bounds the batches for one shard in one checkpoint.
const maxBatchAttemptCount = 3

// checkpointer decides when a volume's memtable is written to the stripes, and
// holds commits back when it is full. With an empty memtable it has no timer.
type checkpointer struct {
	*database
	state   *committedState
	batches batchWriter
	random  *rand.Rand
	// start runs the goroutine, unless it has done so before.
	start func()
	// wake makes the goroutine examine the memtable, stop ends it through stopCtx, and it closes done.
	wake, done chan struct{}
	stopCtx    context.Context
	stop       context.CancelFunc

	// running is held for a whole checkpoint, and guards shardVersions.
	running *semaphore.Weighted
	// shardVersions is ahead of the memtable's checkpoint after a checkpoint that failed on other shards.
	shardVersions []uint64

	// state.mutex guards the remaining fields.

	// thresholdFraction, in [0, 1), randomizes the size at which the next checkpoint starts.
	thresholdFraction float64
	// recoveredSize is the memtable's size at the open, or 0 after the first checkpoint.
	recoveredSize int64
	// isRequested is set from when a checkpoint is due until it has finished.
	isRequested bool
	// awaitsGrowth is set while the memtable is too small for a pause to start a checkpoint, so that no timer looks for one.
	awaitsGrowth bool
	// discardedLSN is that of the last early chunks that were discarded. Members keep them until a checkpoint reaches it.
	discardedLSN uint64
	lastError    error
	// finished is closed and replaced at the end of each attempt.
	finished chan struct{}
}

func newCheckpointer(d *database, state *committedState) *checkpointer {
	c := &checkpointer{
		database:      d,
		state:         state,
		random:        rand.New(rand.NewPCG(d.checksumSeed, state.memtable.head.LSN)),
		wake:          make(chan struct{}, 1),
		done:          make(chan struct{}),
		running:       semaphore.NewWeighted(1),
		shardVersions: make([]uint64, d.layout.ShardCount),
		finished:      make(chan struct{}),
		recoveredSize: state.memtable.memorySize,
	}
	c.start = sync.OnceFunc(func() { go c.runCheckpoints() })
	c.stopCtx, c.stop = context.WithCancel(context.Background())
	c.batches = batchWriter{d, c.stopCtx}
	copy(c.shardVersions, c.state.memtable.checkpoint.ShardVersions)
	c.scheduleNextLocked()
	return c
}

func (c *checkpointer) scheduleNextLocked() {
	c.thresholdFraction = c.random.Float64()
	c.isRequested = c.isDueLocked()
}

// getThreshold returns the mean memtable size at which a checkpoint starts. The
// memtables are half full on average, which leaves room to absorb a stall.
func (c *checkpointer) getThreshold() int64 {
	manager := c.manager
	fairShare := manager.limits.TotalMemtableSize / max(manager.memtableCount.Load(), 1)
	return min(manager.limits.CheckpointSize, fairShare)
}

// isDueLocked compares the memtable with a size between half and one and a half times the threshold. That
// range starts at the recovered size, or many of the databases of a dead process would checkpoint as they open.
func (c *checkpointer) isDueLocked() bool {
	memtable, threshold := &c.state.memtable, c.getThreshold()
	maxSize := threshold * 3 / 2
	minSize := min(max(threshold/2, c.recoveredSize), maxSize)
	canFreeChunks := c.hasDiscardedChunksLocked() && memtable.head.LSN >= c.discardedLSN
	return canFreeChunks || memtable.chunkedBlockCount > 0 || float64(memtable.memorySize-minSize) > c.thresholdFraction*float64(maxSize-minSize)
}

func (c *checkpointer) hasDiscardedChunksLocked() bool {
	return c.discardedLSN > c.state.memtable.checkpoint.LSN
}

// notifyRecordLocked is called after a record joins the memtable. It wakes the goroutine at most three times per checkpoint.
func (c *checkpointer) notifyRecordLocked(isFirstRecord bool) {
	if !c.isRequested && c.isDueLocked() {
		c.requestCheckpointLocked()
	} else if isFirstRecord || c.awaitsGrowth && !c.isSmallLocked() {
		c.awaitsGrowth = false
		channels.Notify(c.wake)
	}
}

func (c *checkpointer) isSmallLocked() bool {
	return c.state.memtable.memorySize < min(c.manager.limits.IdleCheckpointSize, c.getThreshold())
}

func (c *checkpointer) requestCheckpointLocked() {
	c.isRequested = true
	channels.Notify(c.wake)
}

func (c *checkpointer) runCheckpoints() {
	defer close(c.done)
	for c.waitUntilDue() {
		for delay := timing.FirstCheckpointRetryDelay; ; delay = min(2*delay, timing.MaxCheckpointRetryDelay) {
			err := c.runCheckpoint(c.ctx)
			if err == nil {
				break
			}
			if errors.Is(err, quorum.ErrFailed) || c.isClosed.Load() {
				return
			}
			if delay == timing.FirstCheckpointRetryDelay {
				c.manager.logger.Warn("checkpoint failed and will be retried", "database", c.name, "error", err)
			}
			select {
			case <-time.After(c.drawDelay(delay)):
			case <-c.stopCtx.Done():
				return
			}
		}
	}
}

func (c *checkpointer) drawDelay(meanDelay time.Duration) time.Duration {
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	return time.Duration((0.5 + c.random.Float64()) * float64(meanDelay))
}

// startAgeTimer ends at a multiple of timing.CheckpointAlignment, so that the checkpoints of idle volumes share wake-ups and flushes.
func (c *checkpointer) startAgeTimer() <-chan time.Time {
	delay := c.drawDelay(timing.CheckpointIntervalCount * timing.CheckpointIdleInterval)
	return time.After(delay - (time.Since(c.manager.startTime)+delay)%timing.CheckpointAlignment)
}

// waitUntilDue waits until the memtable is large, idle or old. It returns false if the volume is closed first.
func (c *checkpointer) waitUntilDue() bool {
	var idleTimer, ageTimer <-chan time.Time
	var timerLSN uint64
	for !c.isClosed.Load() {
		c.state.mutex.Lock()
		isRequested, isEmpty, isSmall, lsn := c.isRequested, c.state.memtable.isEmpty(), c.isSmallLocked(), c.state.memtable.head.LSN
		c.awaitsGrowth = isSmall
		c.state.mutex.Unlock()
		if isRequested {
			return true
		}
		if ageTimer == nil && !isEmpty {
			ageTimer = c.startAgeTimer()
		}
		if idleTimer == nil && !isEmpty && !isSmall {
			if lsn == timerLSN {
				return true
			}
			idleTimer, timerLSN = time.After(c.drawDelay(timing.CheckpointIdleInterval)), lsn
		}
		select {
		case <-c.wake:
		case <-c.session.GetCheckpointRequests():
			return true
		case <-ageTimer:
			return true
		case <-idleTimer:
			idleTimer = nil
		case <-c.stopCtx.Done():
		}
	}
	return false
}

// runCheckpoint writes the memtable to the stripes, then records that in the lock object.
func (c *checkpointer) runCheckpoint(ctx context.Context) error {
	if err := c.running.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for the running checkpoint: %w", err)
	}
	defer c.running.Release(1)
	checkpoint, err := c.storeCheckpoint(ctx)
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	if err == nil {
		c.counters.checkpoints.Add(1)
		c.recoveredSize = 0
		c.scheduleNextLocked()
	} else {
		err = fmt.Errorf("checkpoint at LSN %d: %w", checkpoint.LSN, err)
		if !c.isRequested {
			// The caller may not repeat it, and the memtable may be empty, and so start no timer.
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
	if checkpoint, err = c.writeMemtable(ctx); err != nil {
		return checkpoint, err
	}
	return checkpoint, c.session.SetCheckpoint(ctx, checkpoint)
}

// writeMemtable writes the whole memtable to the stripes and drops it. That comes
// before the lock object learns of it, because members then free the chunks.
func (c *checkpointer) writeMemtable(ctx context.Context) (wire.Checkpoint, error) {
	layers, checkpoint := c.state.sealMemtable()
	err := shardclient.ErrBatchInterrupted
	for attemptCount := 0; attemptCount < maxBatchAttemptCount && errors.Is(err, shardclient.ErrBatchInterrupted); attemptCount++ {
		err = c.batches.writeBatches(ctx, planBatches(c.layout, layers, c.shardVersions, checkpoint.Position), func(shard placement.ShardIndex) {
			c.shardVersions[shard] = checkpoint.LSN
		})
	}
	if err != nil {
		return checkpoint, err
	}
	checkpoint.ShardVersions = slices.Clone(c.shardVersions)
	c.state.advanceCheckpoint(checkpoint)
	return checkpoint, nil
}

// adoptBulkLoad calls appendCommit while no checkpoint runs, then requests the checkpoint that stores the bulk load's shard versions.
func (c *checkpointer) adoptBulkLoad(appendCommit func() error) error {
	if err := c.running.Acquire(c.ctx, 1); err != nil {
		return fmt.Errorf("database %q: %w", c.name, ErrClosed)
	}
	defer c.running.Release(1)
	if err := appendCommit(); err != nil {
		return err
	}
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	copy(c.shardVersions, c.state.memtable.checkpoint.ShardVersions)
	c.requestCheckpointLocked()
	return nil
}

// drainMemtable ends the goroutine and makes one attempt to write the memtable. The volume must be closed.
func (c *checkpointer) drainMemtable() error {
	finished, _ := c.getLastResult()
	c.stop()
	c.start()
	<-c.done
	if nextFinished, err := c.getLastResult(); nextFinished != finished && err != nil {
		// A running attempt has just failed. Another would double the time to close.
		return err
	}
	if err := c.running.Acquire(c.ctx, 1); err != nil {
		return fmt.Errorf("write the memtable: %w", err)
	}
	defer c.running.Release(1)
	if _, err := c.writeMemtable(c.ctx); err != nil {
		return fmt.Errorf("write the memtable: %w", err)
	}
	return nil
}

func (c *checkpointer) getLastResult() (finished <-chan struct{}, err error) {
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	return c.finished, c.lastError
}
