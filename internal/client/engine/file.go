package engine

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/runahead"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
)

var (
	// errRecentOutage is not reported, so that the cause remains the last error.
	errRecentOutage    = errors.New("the cluster was unavailable earlier in the transaction")
	errPagerLayout     = errors.New("this build of SQLite has an unknown Pager structure: use SQLite 3.39 to 3.55, or open the Picket database as main, without ATTACH and without SQLITE_DEFAULT_LOCKING_MODE=1")
	errJournalOff      = errors.New("journal_mode=OFF is declined: a rollback would leave a partial transaction")
	errTwoDatabases    = errors.New("a transaction cannot write to two Picket databases, or to a local file and another database, because its commit would not be atomic")
	errAttachOrder     = errors.New("the commit would not be atomic, because the transaction has changed a spilled temporary or a memdb database that follows the Picket database: run ATTACH '' first, or that of the memdb database")
	errStoredCommit    = errors.New("SQLite has rolled back after an error of another file, but the commit is stored")
	errSavedSnapshot   = errors.New("sqlite3_snapshot_open is declined: old pages are kept only for open transactions")
	errDiscardedWrites = errors.New("an earlier failure has discarded a part of the transaction, and nothing is committed")
	errUnlocked        = errors.New("writing with nolock=1 is declined: the connections of a process must lock each other out")

	errCallOrder      = fmt.Errorf("%w: SQLite or a VFS that wraps picket used an unknown call order", quorum.ErrFailed)
	errUnstoredCommit = fmt.Errorf("%w: it completed a commit that is not stored", errCallOrder)
)

// getRefusal returns nil for a mode that allows the commit.
func getRefusal(mode engineabi.CommitMode) error {
	switch mode {
	case engineabi.CommitRefused:
		return errTwoDatabases
	case engineabi.CommitMisordered:
		return errAttachOrder
	default:
		return nil
	}
}

// file is one connection's view of a main database file. SQLite serializes its calls.
//
// In the rollback modes, writes accumulate in a volume transaction. sqlitevfs/commit.c decides when that is committed.
type file struct {
	// allowsReacquisition is set by reacquire=1.
	allowsReacquisition bool

	database     *Database
	state        engineabi.FileState
	transaction  *volume.Transaction  // Nil unless there are uncommitted writes.
	wal          *walHandle           // Nil in the rollback modes.
	queue        []byte               // Call.Queue of the running call.
	caller       *coroutine.Coroutine // Call.Coroutine of the running call.
	queueError   error                // See applyQueue.
	appliedCount uint32               // The part of FileState.WriteCount that transaction or wal has.
	prefetcher   btree.Prefetcher
	predictor    *runahead.Predictor // Nil before the first OpRunAhead.
	asyncFetch   volume.AsyncFetch
	// fetchedOffset is that of the page of the last Session.StartRead, until the prefetcher has seen it. Else it is 0.
	fetchedOffset int64
	waiter        lockWaiter
	// isAwaitingGroup is set while the connection's commit is pending, and so may have no lock.
	isAwaitingGroup atomic.Bool
	// claims is that of state, or for a worker's file that of sharedState.
	claims *engineabi.Claims
	// sharedState is nil, or the worker's memory of which state is a copy. See validation.go for this and the next two.
	sharedState *engineabi.FileState
	token       uint64
	queueCopy   []byte
	remoteFile
	readState
	// isCacheStale lasts until SQLite has read the change counter.
	isCacheStale bool
	// hasOutage lasts from a call that has waited for the cluster in vain to the end of its transaction. See endOutage.
	hasOutage bool

	lastError error
	// failure fails this connection alone, until it is closed.
	failure error

	readFailureCount uint64
}

// checkLease fails at once for the rest of a transaction that has met an outage, above all for its rollback, which would
// otherwise wait for the cluster again.
func (f *file) checkLease() error {
	if f.hasOutage {
		return errRecentOutage
	}
	if f.wal != nil && f.wal.hasRevokedSnapshot {
		return errRevokedSnapshot
	}
	if err := f.continueTransaction(); err != nil {
		return err
	}
	return f.database.CheckLease()
}

func (f *file) getFailure() error { return cmp.Or(f.database.GetFailure(), f.failure) }

func (f *file) close() error {
	f.endRunAhead()
	if f.wal != nil { // The glue has reopened the file.
		f.closeWAL()
	}
	f.database.removeConnection(f)
	return f.database.Release()
}

// publishState ends each call of f. The call after an error goes to the engine, which has the rules for it.
func (f *file) publishState(hasFailed bool) {
	hasUnfinishedCommit := f.wal != nil && (f.wal.deferredSize > 0 || f.wal.hasRevokedSnapshot || f.wal.commitError != nil)
	f.state.HasTransaction = f.transaction != nil || f.wal == nil && f.state.QueueSize > 0
	hasDiscardedPages := f.state.HasUnsyncedPages && !f.state.HasTransaction
	f.state.NeedsEngine = hasDiscardedPages || hasFailed || f.failure != nil || f.hasOutage || f.state.HasFailedRead ||
		hasUnfinishedCommit || f.queueError != nil || f.isCacheStale && !f.database.isReader
}

func (f *file) read(data []byte, offset int64) (err error) {
	if offset == engineabi.ChangeCounterOffset {
		f.endOutage(false)
	}
	if f.database.isReader {
		if isFilled, err := f.interceptRead(data, offset); isFilled || err != nil {
			return err
		}
	}
	if offset == engineabi.ChangeCounterOffset && f.wal == nil && f.isInterrupted() {
		err = f.startTransaction()
	} else {
		err = f.checkLease()
	}
	if err != nil || offset == engineabi.ChangeCounterOffset && f.reportStaleCache(data) {
		return err
	}
	if f.wal == nil {
		if err := f.applyQueue(); err != nil {
			return err
		}
	}
	f.reportReads()
	f.prefetcher.PrepareRead(f.database.volume.GetReadAhead(), offset)
	switch {
	case f.transaction != nil:
		err = readPadded(f.transaction, data, offset)
	case f.hasSnapshot():
		err = f.readSnapshot(data, offset)
	default:
		err = f.database.readLatest(data, offset)
	}
	if err = cmp.Or(f.awaitVisibility(data, offset), err); err == nil {
		if f.recordPageRead(data, offset); offset == 0 {
			f.replaceCookie(data)
		}
	}
	return err
}

// finishRead returns the result of a read that has ended with err. The count of failures reveals those that sqlite3_serialize ignores.
func (f *file) finishRead(err error) error {
	if (err == nil || isShortRead(err)) && f.isInterrupted() {
		err = errInterrupted // The data may be from a commit that was settled during the read.
	}
	if err != nil && !isShortRead(err) {
		f.readFailureCount++
		f.state.HasFailedRead = true
		// No lock protects the read of the header during an open. A handover cancels it, which looks like an outage.
		if failure := f.database.checkHandover(); errors.Is(failure, quorum.ErrHandedOver) {
			return failure
		}
	}
	return err
}

// getSize cannot fail, because a rollback needs it before it reaches the write that ends a failed queue.
func (f *file) getSize() int64 {
	size := f.database.getLatestSize()
	if f.transaction != nil {
		size = f.transaction.GetSize()
	}
	if f.hasSnapshot() {
		size = f.state.Snapshot.Size
	}
	if f.wal == nil {
		for write := range f.listQueuedWrites {
			size = max(size, write.Offset+int64(len(write.data)))
		}
	}
	return size
}

func (f *file) write(data []byte, offset int64) error {
	if f.wal != nil {
		return fmt.Errorf("%w: a write at database offset %d in WAL mode", errCallOrder, offset)
	}
	err := f.drainQueue()
	if err == nil {
		err = f.writeTransaction(data, offset)
	}
	return f.discardOnError(err)
}

func (f *file) writeTransaction(data []byte, offset int64) error {
	err := f.beginTransaction()
	if err == nil {
		_, err = f.transaction.WriteAt(data, offset)
	}
	if err == nil {
		f.appliedCount++
	}
	return err
}

func (f *file) truncate(size int64) error {
	if f.wal != nil {
		return fmt.Errorf("%w: a truncation to %d bytes in WAL mode", errCallOrder, size)
	}
	err := f.drainQueue()
	if err == nil {
		err = f.beginTransaction()
	}
	if err == nil {
		err = f.transaction.Truncate(size)
	}
	if err == nil {
		f.appliedCount++
	}
	return f.discardOnError(err)
}

func (f *file) beginTransaction() error {
	if f.transaction != nil {
		return nil
	}
	if err := f.checkLease(); err != nil {
		return err
	}
	if f.claims.Level.Load() != engineabi.SQLiteLockExclusive {
		return errUnlocked
	}
	// The glue takes the lock with an atomic of C. Only this load shows the race detector that it follows the previous writer's release.
	// Other processes can damage a worker's lock word, so admitWriter decides for it.
	if lock := f.database.locks.Writer.Load(); f.worker == nil && (lock == 0 || lock/engineabi.HolderUnit != f.state.Holder) {
		return fmt.Errorf("connection %d writes, but the lock word is %d: repeat the transaction", f.state.Holder, lock)
	}
	if err := f.admitWriter(); err != nil {
		return err
	}
	if err := f.awaitPendingCommits(false); err != nil {
		return err
	}
	f.transaction = f.database.beginTransaction()
	return nil
}

func (f *file) checkSynced() error {
	if f.state.HasUnsyncedPages {
		return f.discardOnError(errUnstoredCommit)
	}
	return nil
}

// checkWriteCount precedes each commit, which would store storedCount writes. Whatever has discarded
// an acknowledged write thus fails the transaction until its rollback.
func (f *file) checkWriteCount(storedCount uint32) error {
	if storedCount != f.state.WriteCount {
		return fmt.Errorf("%w: it has %d writes, expected %d", errDiscardedWrites, storedCount, f.state.WriteCount)
	}
	return nil
}

// syncTransaction handles a call that precedes the second phase of a commit.
func (f *file) syncTransaction(mode engineabi.CommitMode, sizeLimit int64) error {
	if err := f.drainQueue(); err != nil {
		return f.discardOnError(err)
	}
	if f.transaction == nil { // The close of the journal may have discarded the pages.
		if err := f.checkSynced(); err != nil || mode == engineabi.CommitDeferred {
			return err
		}
		return f.commit()
	}
	f.state.HasUnsyncedPages = false
	if err := getRefusal(mode); err != nil || mode == engineabi.CommitDeferred {
		return f.discardOnError(err)
	}
	if err := f.truncateFreedPages(sizeLimit); err != nil {
		return f.discardOnError(err)
	}
	return f.commit()
}

// truncateFreedPages anticipates the truncation that SQLite leaves to the second phase.
func (f *file) truncateFreedPages(sizeLimit int64) error {
	switch {
	case sizeLimit == engineabi.UnknownSizeLimit:
		return errPagerLayout
	case sizeLimit < f.transaction.GetSize():
		return f.transaction.Truncate(sizeLimit)
	default:
		return nil
	}
}

// commit returns nil only if it has stored each write that the glue has acknowledged.
func (f *file) commit() error {
	err := f.drainQueue()
	if err == nil {
		err = f.checkWriteCount(f.appliedCount)
	}
	if err != nil || f.transaction == nil {
		return f.discardOnError(err)
	}
	if err := f.announceCommit(); err != nil {
		return f.discardOnError(err)
	}
	transaction := f.transaction
	f.transaction, f.appliedCount = nil, 0
	f.database.commitMutex.Lock()
	defer f.database.commitMutex.Unlock()
	if f.sharedState != nil {
		defer f.database.state.IsCommitting.Store(0)
		if err := f.excludeReaders(); err != nil {
			transaction.Rollback()
			return err
		}
	}
	if err = f.commitLocked(transaction); err == nil {
		f.state.WriteCount = 0
	}
	return err
}

// commitLocked is Database.commitLocked for a transaction of f alone, which the end of its session cancels.
func (f *file) commitLocked(transaction *volume.Transaction) error {
	if f.worker != nil {
		transaction.SetContext(f.worker.ctx)
	}
	f.offerCoroutineLocked(transaction)
	return f.database.commitLocked(transaction)
}

// discardOnError returns err. SQLite abandons its transaction after a failed
// write, but may be unable to play back the journal.
func (f *file) discardOnError(err error) error {
	if err != nil {
		f.state.HasUnsyncedPages = false
		f.discardTransaction()
	}
	return err
}

func (f *file) discardTransaction() {
	f.dropQueue()
	if f.transaction != nil {
		f.transaction.Rollback()
		f.transaction, f.appliedCount = nil, 0
	}
}

// endTransaction precedes an unlock. SQLite keeps its shared lock after a complete commit or rollback, but not after an error.
func (f *file) endTransaction(keepsSharedLock bool) (err error) {
	if keepsSharedLock {
		err = f.checkSynced()
	} else {
		f.endRead()
	}
	if f.wal != nil && !keepsSharedLock {
		f.wal.hasRevokedSnapshot = false
	}
	f.state.HasUnsyncedPages, f.state.WriteCount, f.appliedCount = false, 0, 0
	f.endOutage(keepsSharedLock)
	f.discardTransaction()
	return err
}

func (f *file) runPragma(name string) (string, error) {
	switch strings.ToLower(name) {
	case "picket_last_error":
		return describeError(f.lastError), nil
	case "picket_read_failure_count":
		return fmt.Sprint(f.readFailureCount), nil
	case "picket_drop_cache":
		f.database.volume.DropCache()
		return "ok", nil
	case "picket_warm_cache":
		return f.warmDiskCache()
	case "picket_metrics":
		return FormatMetrics(), nil
	case "picket_status":
		f.recordPredictedReads()
		return encodeStatus(databaseStatus{f.database.volume.GetStatus(), f.database.getRunAhead().GetCounters()})
	default:
		return "", fmt.Errorf("unknown PRAGMA %s, expected picket_status, picket_metrics, picket_drop_cache, picket_warm_cache, picket_check_connection, picket_read_failure_count or picket_last_error", name)
	}
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
