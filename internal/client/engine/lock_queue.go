package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// grantTimeout ends a grant whose connection has released no lock since, because its statement may have failed before it took one.
	grantTimeout = 10 * time.Millisecond
	// SQLite's busy handler starts with firstBusyDelay, and its longest delay is maxBusyDelay.
	firstBusyDelay, maxBusyDelay = time.Millisecond, 100 * time.Millisecond
	// retryDelay bounds the wait of a connection that retries without a sleep in the VFS.
	retryDelay = 10 * time.Millisecond
)

// lockQueue orders the connections that sleep in SQLite's busy handler. The mutex of the connectionSet guards it.
//
// A grant wakes a connection, and makes the glue refuse conflicting locks to the others. The connection then takes its lock
// as usual, so mutual exclusion never depends on the queue. SQLite still decides when a wait has timed out. See journal/lock-queue.md.
type lockQueue struct {
	// waiters ascend by arrivalTime.
	waiters, grantees []*lockWaiter
	// expiryTimer is nil until the first grant.
	expiryTimer *time.Timer
}

// lockWaiter is a connection's wait for a lock, which spans the calls of the busy handler for one statement.
type lockWaiter struct {
	holder uint32
	// mayGroup is the result of file.mayGroup. Without it, a writer also waits for the pending commits.
	mayGroup bool
	// level is SQLiteLockShared, SQLiteLockReserved for the write lock of either journal mode, or SQLiteLockExclusive.
	level                            int32
	arrivalTime, grantTime, wakeTime time.Time
	// unusedDelay is what grants have cut off earlier sleeps. SQLite has counted that toward busy_timeout, so the next sleep adds it.
	unusedDelay time.Duration
	// sleep is nil unless a call is waiting.
	sleep *lockSleep
}

// lockSleep is one call of the busy handler.
type lockSleep struct {
	deadline time.Time
	timer    *time.Timer
	wake     func()
}

// StartLockWait serves an engineabi.OpWaitForLock without a goroutine, which saves each grant a wake-up. If it returns false, c needs ServeCall.
// Otherwise the transport answers SQLiteOK when wake is called, which may have happened already. wake must not block.
func (s *Session) StartLockWait(c Call, wake func()) (isStarted bool) {
	f := s.files.findValue(c.Handle)
	if isStarted = f != nil; isStarted {
		defer panics.Recover(f.database.failAfterPanic)
		f.startSleep(c.Argument, time.Duration(c.Offset)*time.Microsecond, wake)
	}
	return isStarted
}

// waitForLock is the blocking form of startSleep.
func (f *file) waitForLock(ctx context.Context, level int32, delay time.Duration) {
	ended := make(chan struct{})
	sleep := f.startSleep(level, delay, func() { close(ended) })
	select {
	case <-ended:
	case <-ctx.Done():
		f.database.cancelSleep(&f.waiter, sleep)
	}
}

// startSleep replaces a sleep for delay that follows the refusal of level, or with a delay of 0 precedes a retry. It calls wake once: at the end of that sleep, or when f can have that lock.
// It may overlap other calls of f, even the close, because the glue only guesses for which file SQLite sleeps.
func (f *file) startSleep(level int32, delay time.Duration, wake func()) *lockSleep {
	f.claims.RefusedLevel.Store(engineabi.SQLiteLockNone)
	d, w, sleep := f.database, &f.waiter, &lockSleep{wake: wake}
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	queue, now := &d.lockQueue, time.Now()
	if w.sleep != nil {
		time.AfterFunc(delay, wake)
		return sleep
	}
	isArrival := delay <= firstBusyDelay || now.Sub(w.wakeTime) > maxBusyDelay
	if delay == 0 { // A retry keeps its position until it is served, however long the application pauses.
		isArrival, delay, w.unusedDelay = w.wakeTime.IsZero(), retryDelay, 0
	}
	if isArrival {
		w.arrivalTime, w.unusedDelay, w.level = now, 0, level
	}
	// In a rollback mode a writer repeats its shared lock, which can be refused too.
	if level != engineabi.SQLiteLockShared || w.level != engineabi.SQLiteLockReserved {
		w.level = level
	}
	sleep.deadline, sleep.timer = now.Add(delay+w.unusedDelay), time.AfterFunc(delay+w.unusedDelay, func() { d.cancelSleep(w, sleep) })
	w.sleep, w.mayGroup = sleep, f.mayGroup()
	index := sort.Search(len(queue.waiters), func(index int) bool { return queue.waiters[index].arrivalTime.After(w.arrivalTime) })
	queue.waiters = slices.Insert(queue.waiters, index, w)
	d.grantLocksLocked(w)
	return sleep
}

// cancelSleep ends sleep without a grant, unless it has ended already.
func (d *Database) cancelSleep(w *lockWaiter, sleep *lockSleep) {
	defer panics.Recover(d.failAfterPanic)
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	if w.sleep == sleep {
		queue, now := &d.lockQueue, time.Now()
		defer w.endSleepLocked(now)
		// The write lock is free for a group commit, which would keep commits pending. So w keeps its turn until its next sleep.
		if !w.mayGroup && d.hasPendingCommits() && findFirstWriter(queue.grantees) == nil && findFirstWriter(queue.waiters) == w {
			w.grantTime, queue.grantees = now, append(queue.grantees, w)
		}
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *lockWaiter) bool { return other == w })
		d.grantLocksLocked(nil)
	}
}

// endSleepLocked follows the removal of w from the waiters.
func (w *lockWaiter) endSleepLocked(now time.Time) {
	sleep := w.sleep
	w.sleep, w.wakeTime, w.unusedDelay = nil, now, max(sleep.deadline.Sub(now), 0)
	sleep.wake()
	sleep.timer.Stop()
}

func (d *Database) failAfterPanic(err error) {
	d.setFailure(fmt.Errorf("%w: %w", quorum.ErrFailed, err))
}

// passLock follows the release of a lock of f.
func (f *file) passLock() {
	f.database.connections.mutex.Lock()
	defer f.database.connections.mutex.Unlock()
	f.passLockLocked()
}

func (f *file) passLockLocked() {
	if f.waiter.level != engineabi.SQLiteLockShared && !f.waiter.grantTime.Before(f.waiter.arrivalTime) {
		f.waiter.wakeTime = time.Time{} // Its next wait is a new arrival.
	}
	f.database.grantLocksLocked(&f.waiter)
}

// releaseWriteLock discards the writes of f, and lets the next writer start before SQLite has asked for that.
// In a rollback mode it releases the shared lock too, which would block that writer's commit.
func (f *file) releaseWriteLock() {
	d := f.database
	if f.dropQueue(); f.wal != nil {
		f.wal.discardFrames()
	} else {
		f.claims.Level.Store(engineabi.SQLiteLockNone)
		d.locks.Readers.RemoveHolder(f.state.Holder)
	}
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	f.clearLockWordsLocked()
	f.passLockLocked()
}

// finishSerialCommit returns err, the result of a commit. Releasing the lock here saves the next writer two wake-ups.
func (f *file) finishSerialCommit(err error) error {
	if err == nil && f.claims.MayPassLock.Load() != 0 {
		f.releaseWriteLock()
	}
	return err
}

func (d *Database) expireGrants() {
	defer panics.Recover(d.failAfterPanic)
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	d.grantLocksLocked(nil)
}

// grantLocksLocked ends the grant of finished, which may be nil, and those that have expired. It then wakes each waiter whose lock is available.
func (d *Database) grantLocksLocked(finished *lockWaiter) {
	queue, shared, now := &d.lockQueue, &d.state.Queue, time.Now()
	queue.grantees = slices.DeleteFunc(queue.grantees, func(w *lockWaiter) bool {
		hasEnded := w == finished || now.Sub(w.grantTime) >= grantTimeout
		if hasEnded {
			shared.GrantedReaders.RemoveHolder(w.holder)
		}
		return hasEnded
	})
	// This precedes the reads of the locks, and the glue reads it after a release. So one of the two sees the other.
	shared.Length.Store(uint32(len(queue.waiters) + len(queue.grantees)))
	nextWriter := cmp.Or(findFirstWriter(queue.grantees), findFirstWriter(queue.waiters))
	if nextWriter == nil {
		shared.NextWriter.Store(0)
	} else {
		shared.NextWriter.Store(engineabi.EncodeReservedLock(nextWriter.holder))
	}
	previousGranteeCount := len(queue.grantees)
	queue.waiters = slices.DeleteFunc(queue.waiters, func(w *lockWaiter) bool {
		if w.level == engineabi.SQLiteLockReserved && w != nextWriter || !d.isLockAvailable(w) {
			return false
		}
		if w.level == engineabi.SQLiteLockShared {
			shared.GrantedReaders.AddHolder(w.holder)
		} else if w == nextWriter {
			shared.WriterGrantCount.Add(1)
		}
		w.grantTime, queue.grantees = now, append(queue.grantees, w)
		return true
	})
	for _, w := range queue.grantees[previousGranteeCount:] {
		w.endSleepLocked(now)
	}
	if len(queue.grantees) > 0 {
		if queue.expiryTimer == nil {
			queue.expiryTimer = time.AfterFunc(grantTimeout, d.expireGrants)
		}
		queue.expiryTimer.Reset(grantTimeout - now.Sub(queue.grantees[0].grantTime))
	}
}

func findFirstWriter(waiters []*lockWaiter) *lockWaiter {
	for _, w := range waiters {
		if w.level == engineabi.SQLiteLockReserved {
			return w
		}
	}
	return nil
}

func (d *Database) isLockAvailable(w *lockWaiter) bool {
	switch locks := d.locks; w.level {
	case engineabi.SQLiteLockShared:
		return locks.Writer.Load()%engineabi.HolderUnit < engineabi.SQLiteLockPending
	case engineabi.SQLiteLockReserved:
		return locks.Writer.Load() == 0 && locks.WALWriter.Load() == 0 && (w.mayGroup || !d.hasPendingCommits())
	default:
		return !locks.Readers.HasOtherHolder(w.holder, d.state.HolderCount.Load()) && !d.state.Queue.GrantedReaders.HasOtherHolder(w.holder, d.state.HolderCount.Load())
	}
}
