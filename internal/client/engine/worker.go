package engine

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// WorkerPeer is what the transport knows of a worker's process.
type WorkerPeer interface {
	// IsEnding reports whether the worker's context has ended, or is about to because the process has ended or has left the session.
	IsEnding() bool
}

// Worker is the Session of another process. It trusts nothing that this process can write; see validation.go.
type Worker struct {
	*keyHolder
	session Session
	ctx     context.Context
	peer    WorkerPeer
	claims  ClaimHolder
	manager *volume.Manager

	mutex sync.Mutex
	// closeTimes has a reference to each of its keys.
	closeTimes map[*Database]time.Time
	// placeholders reserve the holders of aborted files, which the worker may still use for one lock operation.
	placeholders []*file
	releases     sync.WaitGroup
}

// NewWorker returns a worker with settings, the content of configPath. The end of ctx cancels its opens and its waits. The caller calls Close.
func NewWorker(ctx context.Context, peer WorkerPeer, claims ClaimHolder, settings *config.Client, configPath string, credentials WorkerCredentials) (*Worker, error) {
	holder, err := joinKeyring(settings, configPath, credentials)
	if err != nil {
		return nil, err
	}
	w := &Worker{keyHolder: holder, ctx: ctx, peer: peer, claims: claims, manager: holder.keyring.manager, closeTimes: map[*Database]time.Time{}}
	w.session.worker = w
	return w, nil
}

// GetCache returns the block cache of all workers with the same configuration.
func (w *Worker) GetCache() (*blockcache.Cache, error) { return w.manager.GetCache() }

// GetLeaseDuration requires that an open has succeeded.
func (w *Worker) GetLeaseDuration() time.Duration { return w.manager.GetLeaseDuration() }

// GetErrorCode returns the result code of an I/O error of operation.
func GetErrorCode(operation engineabi.Operation) int { return handlers[operation].errorCode }

// ServeCall is Session.ServeCall for a message and a payload that the caller has copied. c.State and c.Queue are the worker's memory.
// c.Handle is that of an open file, except for OpOpen. After an error, which reports an invalid call, the caller aborts all files.
func (w *Worker) ServeCall(c Call) (Reply, error) {
	if err := validateMessage(c); err != nil {
		return Reply{}, err
	}
	if handlers[c.Operation].serveFile == nil {
		return w.session.ServeCall(c), nil
	}
	f := w.session.files.getValue(c.Handle)
	if c.Operation == engineabi.OpClose {
		f.endRunAhead()
		f.abortTransaction()
		f.database.removeConnection(f)
		w.removeFile(c.Handle, f, !c.getFlag())
		return Reply{}, nil
	}
	if err := f.importCall(&c); err != nil {
		return Reply{}, err
	}
	defer f.finishAnnouncedCommit()
	reply := w.session.ServeCall(c)
	if f.transaction == nil && (f.wal == nil || len(f.wal.framePages) == 0 && f.wal.stream == nil) {
		f.database.remoteWriter.CompareAndSwap(f, nil)
	}
	f.exportState()
	return reply, nil
}

// removeFile takes isClosed for a file whose connection the worker has closed, unless one of another session uses its claim.
func (w *Worker) removeFile(handle uint32, f *file, isClosed bool) {
	database := f.database
	if f.hasClaim {
		serverClaims.removeConnection(w.getClaimUse(database.serverKey), isClosed)
	}
	close(f.closed)
	w.session.files.removeValue(handle)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isRetained := w.closeTimes[database]; isRetained {
		_ = database.Release() // It is not the last reference.
	}
	if w.closeTimes[database] = time.Now(); database.isReader {
		w.releaseDatabaseLocked(database)
	}
}

func (w *Worker) releaseDatabaseLocked(database *Database) {
	delete(w.closeTimes, database)
	w.releases.Go(func() {
		if err := database.Release(); err != nil {
			_ = database.recordError(err) // The next open waits for a lease that was not released.
		}
	})
}

// ReleaseIdleDatabases drops the references that have outlasted their close by timing.RetentionPeriod. It does not block.
func (w *Worker) ReleaseIdleDatabases() { w.releaseDatabases(timing.RetentionPeriod) }

func (w *Worker) releaseDatabases(minAge time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for database, closeTime := range w.closeTimes {
		if time.Since(closeTime) >= minAge {
			w.releaseDatabaseLocked(database)
		}
	}
}

// ReleaseDatabases follows the abort of all files. It waits for the release of each lease that no other worker needs.
func (w *Worker) ReleaseDatabases() {
	w.releaseDatabases(0)
	w.releases.Wait()
}

// Close follows ReleaseDatabases, once the process can no longer write to a lock table for this session.
func (w *Worker) Close() {
	w.leaveKeyring()
	for _, f := range w.placeholders {
		f.abortTransaction()
		f.database.removeConnection(f)
	}
}

// HasRunningTransaction reports whether any connection of the worker is inside a transaction.
func (w *Worker) HasRunningTransaction() bool {
	for f := range w.session.files.listValues {
		if f.hasRunningTransaction() {
			return true
		}
	}
	return false
}

// MaintainDatabases repairs the lock tables, and publishes the log records that no commit has followed. The agent calls it periodically.
func MaintainDatabases() {
	for _, d := range processRegistry.listOpenedDatabases() {
		if d.repairLocks() {
			GetLogger().Warn("released locks that no connection claims", "database", d.key.name)
		}
		if d.commitMutex.TryLock() {
			d.publishOwnershipLocked()
			d.commitMutex.Unlock()
		}
	}
}

// GetMemoryFile returns the memory file of an open file's database.
func (w *Worker) GetMemoryFile(handle uint32) *os.File {
	return w.session.files.getValue(handle).database.region.File
}
