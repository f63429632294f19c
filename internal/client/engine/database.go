package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/pagestore"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/runahead"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

var errClosed = fmt.Errorf("%w: the database is closed", quorum.ErrFailed)

// Database is one ownership of a database, shared by the connections of the
// process. Once it has failed, every operation on it fails.
type Database struct {
	key            databaseKey
	serverKey      ServerKey
	referenceCount int // Guarded by the registry's mutex.
	// hasLockTimeout is false if the first connection's open has the default policy.
	hasLockTimeout bool
	// requestsHandover is set if that open asks the owner for a handover.
	requestsHandover bool
	// ownerAddress is the owner_address of that open.
	ownerAddress string
	// isReader marks the private Database of a read-only connection, which is not in the registry.
	isReader bool
	// isSnapshot marks a reader of a snapshot of key.
	isSnapshot bool

	opened    chan struct{} // Closed once volume or openError is set.
	volume    *volume.Volume
	openError error
	// isOpenCanceled means that the opener's context has ended, which says nothing about the cluster.
	isOpenCanceled bool

	failure   atomic.Pointer[error]
	lastError atomic.Pointer[error]
	closeOnce sync.Once
	// commitMutex orders commits, and closing after them.
	commitMutex sync.Mutex
	// unsettledCommit is nil unless the status has engineabi.StatusUnsettled. commitMutex guards it.
	unsettledCommit *unknownCommit
	settlements     singleflight.Group

	runAheadOnce sync.Once
	runAhead     *runahead.Database

	handover handoverState
	// lineage is nil except in the agent. See reopen.go for this and the next.
	lineage      *lineage
	tracksSchema atomic.Bool
	// remoteWriter is the worker's file that has uncommitted writes, or nil.
	remoteWriter atomic.Pointer[file]
	// remoteCommits maps each remoteFile.commitEnded to its worker. The mutex of connections guards it.
	remoteCommits map[chan struct{}]*Worker

	*databaseMemory
	connections connectionSet
	lockQueue   lockQueue
	// versions has the blocks that commits have replaced, for the older snapshots of connections in WAL mode.
	versions *pagestore.Versions
	// groups has at most two elements, oldest first, and pending their blocks. See group_pipeline.go. The mutex of connections guards groups.
	groups  []*commitGroup
	pending pagestore.Pending
}

func newDatabase(key databaseKey) *Database {
	return &Database{
		key: key, databaseMemory: createDatabaseMemory(), opened: make(chan struct{}), remoteCommits: map[chan struct{}]*Worker{},
		versions: pagestore.NewVersions(findSpillDirectory), pending: pagestore.NewPending(findSpillDirectory),
	}
}

func (d *Database) openVolume(ctx context.Context, open func() (*volume.Volume, error)) {
	defer func() {
		if d.openError != nil {
			processRegistry.removeDatabase(d)
			d.closeMemoryFile()
		}
		close(d.opened)
	}()
	defer panics.Capture(&d.openError)
	if d.openError = d.memoryError; d.openError != nil {
		return
	}
	if d.volume, d.openError = open(); d.openError == nil {
		d.volume.SetObserver(d.databaseMemory)
	}
	if d.openError == nil && !d.isReader {
		unsettledCommits.Delete(d.key)
		followsOwnLineage := host.IsAgent && d.joinLineage()
		serverClaims.beginOwnership(d.serverKey, d.volume.GetLogMark(), d.volume.GetProvenance(), followsOwnLineage)
	}
	d.isOpenCanceled = d.openError != nil && ctx.Err() != nil
}

// waitForOpen waits for another connection's open. If d is unusable and the error is
// nil, d has left the registry and the caller may open the database itself.
func (d *Database) waitForOpen(ctx context.Context) (isUsable bool, err error) {
	select {
	case <-d.opened:
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if !d.isOpenCanceled && (errors.Is(d.openError, quorum.ErrUnavailable) || errors.Is(d.openError, quorum.ErrLocked)) {
		return false, d.openError // Retrying in turn would multiply the timeout.
	}
	if d.openError != nil {
		return false, nil
	}
	if err := d.awaitAbandonedCommits(ctx); err != nil {
		return false, err
	}
	if err = d.SettleCommit(ctx); err == nil {
		err = runWithContext(ctx, "the lease", d.CheckLease)
	}
	// A handover closes the volume before it records the failure.
	if d.GetFailure() != nil || errors.Is(err, volume.ErrClosed) && d.checkHandover() != nil {
		return false, runWithContext(ctx, "the close of the database", func() error {
			_ = d.closeVolume() // The next open waits for a lease that was not released.
			return nil
		})
	}
	return err == nil, err
}

// Release drops a reference from Acquire. The last one drains the volume and releases the lease.
func (d *Database) Release() error {
	return d.releaseWithContext(context.Background())
}

// releaseWithContext is Release that returns when ctx ends. The close then continues.
func (d *Database) releaseWithContext(ctx context.Context) error {
	if !processRegistry.removeReference(d) {
		return nil
	}
	d.closeMemoryFile()
	return runWithContext(ctx, "the close of the database", func() error {
		<-d.opened
		return d.closeVolume()
	})
}

// closeVolume returns an error only to its first caller, and only if d was usable before.
func (d *Database) closeVolume() (err error) {
	d.closeOnce.Do(func() {
		defer processRegistry.removeDatabase(d)
		defer panics.Capture(&err)
		if d.openError != nil {
			return
		}
		if !d.isReader {
			d.endClaimsIfReleased()
			defer d.recordOwnershipEnd()
		}
		d.volume.CancelDelayedWrites()
		d.commitMutex.Lock()
		defer d.commitMutex.Unlock()
		if closeError := d.volume.Close(context.Background()); errors.Is(d.GetFailure(), errClosed) && d.unsettledCommit == nil {
			err = closeError
		}
		d.publishOwnershipLocked()
	})
	return err
}

// GetFailure returns the error that made d fail, or nil. It does not block.
func (d *Database) GetFailure() error {
	return loadError(&d.failure)
}

func (d *Database) setFailure(err error) {
	if d.state.Status.Load()&engineabi.StatusHandover != 0 {
		d.handover.hasEndedDuringRequest.Store(true)
	}
	if d.failure.CompareAndSwap(nil, &err) && !errors.Is(err, errClosed) {
		processRegistry.failureCount.Add(1)
	}
	d.state.Status.Or(engineabi.StatusFailed)
}

// notifyLeaseFailure makes idle connections learn of a takeover. The lease may be that of a failed attempt to open d.
func (d *Database) notifyLeaseFailure(cause error) {
	if !errors.Is(cause, quorum.ErrTakenOver) {
		return
	}
	go func() {
		defer panics.Recover(d.failAfterPanic)
		if <-d.opened; d.openError == nil && d.checkHandover() == nil {
			if err := d.volume.CheckLease(); errors.Is(err, quorum.ErrFailed) {
				d.setFailure(err)
			}
		}
	}()
}

// recordError makes d fail if err is permanent, and returns err with the database's name.
func (d *Database) recordError(err error) error {
	if errors.Is(err, quorum.ErrFailed) {
		d.setFailure(err)
	}
	namedError := fmt.Errorf("database %q: %w", d.key.name, err)
	d.lastError.Store(&namedError)
	return setLastError(namedError)
}

// GetLastError returns the most recent error of any connection to d, or nil.
func (d *Database) GetLastError() error {
	return loadError(&d.lastError)
}

// CheckLease returns nil if d is usable now. After an outage it settles the last commit, or waits a bounded time for the lease.
func (d *Database) CheckLease() error {
	if err := d.SettleCommit(context.Background()); err != nil {
		return err
	}
	err := d.volume.CheckLease()
	if errors.Is(err, quorum.ErrFailed) {
		d.setFailure(err)
	}
	return err
}

// beginTransaction requires that no commit is pending. In the agent, only the mutex shows the race detector
// that it follows the last group: the detector ignores the atomics of shared memory.
func (d *Database) beginTransaction() *volume.Transaction {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	return d.volume.Begin()
}

// commitLocked ends transaction. The caller holds commitMutex.
func (d *Database) commitLocked(transaction *volume.Transaction) error {
	defer transaction.Rollback()
	if err := d.GetFailure(); err != nil {
		return err
	}
	err := transaction.Commit()
	if errors.Is(err, quorum.ErrUnknownOutcome) {
		d.unsettledCommit = &unknownCommit{ownerAddress: d.ownerAddress}
		if fenced, isFenced := errors.AsType[*quorum.FencedCommitError](err); isFenced {
			d.unsettledCommit.fencedLSN = fenced.LSN
		}
		unsettledCommits.Store(d.key, d.unsettledCommit)
		d.state.Status.Or(engineabi.StatusUnsettled)
		d.state.Status.Add(engineabi.StatusGenerationUnit)
	} else if err == nil {
		d.publishCommitLocked()
	}
	return err
}

// readPadded reads as xRead does: after a short read it zeroes the rest of data and returns io.EOF.
func readPadded(source io.ReaderAt, data []byte, offset int64) error {
	size, err := source.ReadAt(data, offset)
	if isShortRead(err) {
		clear(data[size:])
	}
	return err
}

func isShortRead(err error) bool {
	return err == io.EOF //nolint:errorlint // A wrapped io.EOF is a network failure.
}
