package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SQLite rolls back a commit that has an unknown outcome, although it may be stored. Such a commit starts a new generation
// of its database. The transactions of earlier generations fail, that rollback included, which makes SQLite discard the
// connection's page cache. The first transaction of the new generation settles the outcome. If the commit is stored, the other
// connections learn of it from the change counter in the database header, or from a new head. See journal/unknown-outcome.md.

var errInterrupted = errors.New("a failed group commit or a commit with an unknown outcome has ended the transaction: roll it back, and start another")

// unknownCommit is a commit that has failed with quorum.ErrUnknownOutcome.
type unknownCommit struct {
	// ownerAddress is that of the lease under which the commit was made.
	ownerAddress string
	// fencedLSN is the commit's LSN if its lease has failed, or else 0.
	fencedLSN uint64
}

// HasUnsettledCommit reports whether SettleCommit would wait for the cluster.
func (d *Database) HasUnsettledCommit() bool {
	return d.state.Status.Load()&engineabi.StatusUnsettled != 0
}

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
		d.publishCommitLocked()
		d.publishVolume() // Every older snapshot is interrupted.
	}
	d.unsettledCommit = nil
	unsettledCommits.CompareAndDelete(d.key, commit)
	d.state.Status.And(^engineabi.StatusUnsettled)
	return nil
}

func (d *Database) getGeneration() uint32 {
	return d.state.Status.Load() &^ (engineabi.StatusGenerationUnit - 1)
}

// isInterrupted reports whether f has started no transaction since the last commit with an unknown outcome.
func (f *file) isInterrupted() bool { return f.state.Generation != f.database.getGeneration() }

// recordOutage follows each error that SQLite receives. A cluster that is only full still serves reads.
func (f *file) recordOutage(err error) {
	f.hasOutage = f.hasOutage || errors.Is(err, quorum.ErrUnavailable) && !wire.IsDiskFullError(err)
	f.state.HasFailedCommit = f.state.HasFailedCommit || errors.Is(err, quorum.ErrUnknownOutcome)
}

// endOutage follows the end of a transaction. If a failed read has rolled it back, the statement that keeps the read lock must fail too:
// R*Tree repeats a read, and would continue its statement without the transaction.
func (f *file) endOutage(keepsReadLock bool) {
	f.hasOutage = keepsReadLock && f.state.HasFailedRead
	f.state.HasFailedRead = f.hasOutage
}

// startTransaction handles a call after which SQLite validates its page cache.
func (f *file) startTransaction() error {
	f.endOutage(false)
	if f.failure != nil {
		return f.failure
	}
	if f.database.isReader {
		return f.beginRead()
	}
	f.database.connections.mutex.Lock() // A failed group starts a generation and discards its commits under this mutex.
	generation := f.database.getGeneration()
	f.database.connections.mutex.Unlock()
	if err := f.database.CheckLease(); err != nil {
		return err
	}
	if generation != f.state.Generation && f.state.UsesGroupCommit && f.wal == nil {
		f.isCacheStale = true // A later commit can repeat the change counter of a discarded one.
	}
	f.state.Generation, f.state.HasFailedCommit = generation, false
	return nil
}

// continueTransaction returns nil if the running transaction may use the volume.
func (f *file) continueTransaction() error {
	switch err := f.getFailure(); {
	case f.state.HasFailedCommit && f.isInterrupted(): // A failure of the database must not replace the commit's cause.
		return errRecentOutage
	case err != nil:
		return err
	case !f.isInterrupted():
		return f.database.SettleCommit(context.Background())
	default:
		return errInterrupted
	}
}
