package sqlitevfs

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// SQLite rolls back a commit that has an unknown outcome, although it may be stored. Such a commit starts a new generation
// of its database. The transactions of earlier generations fail, that rollback included, which makes SQLite discard the
// connection's page cache. The first transaction of the new generation settles the outcome. If the commit is stored, the other
// connections learn of it from the change counter in the database header, or from the WAL index. See journal/unknown-outcome.md.

var (
	errInterrupted     = errors.New("a commit with an unknown outcome has ended the transaction: roll it back, and start another")
	errStoredExclusive = errors.New("a commit that SQLite has rolled back is stored: with locking_mode=EXCLUSIVE the connection must be reopened")
)

// unknownCommit is a commit that has failed with quorum.ErrUnknownOutcome.
type unknownCommit struct {
	// walSize is the database size in bytes that the commit frame names, or 0 without one.
	walSize int64
	// isExclusiveWAL is set for a commit in WAL mode with locking_mode=EXCLUSIVE.
	isExclusiveWAL bool
	isStored       atomic.Bool
}

// interruptTransactionsLocked follows an error of commitLocked that SQLite will receive. It returns the commit if its outcome is unknown.
// A commit that only frees unused pages needs no such call, because no connection can see a difference.
func (d *Database) interruptTransactionsLocked(err error) *unknownCommit {
	if !errors.Is(err, quorum.ErrUnknownOutcome) || d.unsettledCommit == nil {
		return nil
	}
	d.getStatus().Add(generationUnit)
	return d.unsettledCommit
}

// HasUnsettledCommit reports whether SettleCommit would wait for the cluster.
func (d *Database) HasUnsettledCommit() bool { return d.getStatus().Load()&statusUnsettled != 0 }

// SettleCommit returns nil once d has no commit with an unknown outcome, unless d has failed.
// Concurrent callers share one attempt, which takes a bounded time and outlasts ctx.
func (d *Database) SettleCommit(ctx context.Context) error {
	if err := d.GetFailure(); err != nil || !d.HasUnsettledCommit() {
		return err
	}
	select {
	case result := <-d.settlements.DoChan("", func() (any, error) { return nil, d.runSettlement() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *Database) runSettlement() (err error) {
	defer func() {
		if errors.Is(err, quorum.ErrFailed) {
			d.setFailure(err)
		}
	}()
	defer panics.Recover(func(cause error) { err = fmt.Errorf("%w: %w", quorum.ErrFailed, cause) })
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	commit := d.unsettledCommit
	if commit == nil {
		return nil
	}
	isStored, err := d.volume.SettleCommit()
	if err != nil {
		return err
	}
	if isStored {
		if commit.isStored.Store(true); commit.walSize > 0 {
			d.wal.adoptStoredCommit(commit.walSize)
		}
		processRegistry.failureCount.Add(1) // A connection in exclusive mode has failed now.
	}
	d.unsettledCommit = nil
	d.getStatus().And(^statusUnsettled)
	return nil
}

// isInterrupted reports whether f has started no transaction since the last commit with an unknown outcome.
func (f *file) isInterrupted() bool { return f.state.generation != f.database.getGeneration() }

// isExclusiveCheckpoint reports a checkpoint that no commit can overlap, such as the one that ends WAL mode. It belongs to no transaction.
func (f *file) isExclusiveCheckpoint() bool {
	return f.wal != nil && bool(f.wal.state.is_backfilling) && f.state.level == lockExclusive
}

// hasKeptExclusiveLock requires that f.ownCommit is set.
func (f *file) hasKeptExclusiveLock() bool {
	return f.ownCommit.isExclusiveWAL || f.wal == nil && f.state.level == lockExclusive
}

// checkOwnCommit fails if f has rolled back a stored commit, and has kept its exclusive lock since.
// SQLite would then read from its page cache in WAL mode, and otherwise undo the commit from its journal.
func (f *file) checkOwnCommit() error {
	if f.ownCommit != nil && f.ownCommit.isStored.Load() && f.hasKeptExclusiveLock() {
		return errStoredExclusive
	}
	return nil
}

// startTransaction handles a call after which SQLite validates its page cache.
func (f *file) startTransaction() error {
	if f.database.isReader {
		return f.beginRead()
	}
	generation := f.database.getGeneration()
	if err := f.database.CheckLease(); err != nil {
		return err
	}
	if err := f.checkOwnCommit(); err != nil {
		return err
	}
	if f.state.generation != generation {
		f.state.generation, f.ownCommit, f.lastErrorTime = generation, nil, time.Time{}
	}
	return nil
}

// continueTransaction returns nil if the running transaction may use the volume.
func (f *file) continueTransaction() error {
	switch err := f.checkFailure(); {
	case err != nil:
		return err
	case !f.isInterrupted():
		return f.database.SettleCommit(context.Background())
	case f.ownCommit == nil:
		return errInterrupted
	case f.ownCommit.isExclusiveWAL, f.hasKeptExclusiveLock() && time.Since(f.lastErrorTime) >= rollbackInterval:
		// No call starts a transaction in exclusive mode. Any call may settle the commit, since f continues only if that is absent.
		return f.startTransaction()
	default:
		return errRecentOutage
	}
}

// isExclusiveWALRollback reports, once, that a read of page 1 is part of the rollback of f's commit, and so should not wait for the cluster.
// That page is the only one that SQLite reads again instead of dropping it.
func (f *file) isExclusiveWALRollback() bool {
	if f.ownCommit == nil || !f.ownCommit.isExclusiveWAL || time.Since(f.lastErrorTime) >= rollbackInterval {
		return false
	}
	f.lastErrorTime = time.Time{}
	return errors.Is(f.lastError, quorum.ErrUnknownOutcome)
}
