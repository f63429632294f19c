package sqlitevfs

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

var (
	// errRecentOutage is not reported, so that the cause remains the last error.
	errRecentOutage = errors.New("the cluster was unavailable earlier in the transaction")
	errPagerLayout  = errors.New("this build of SQLite has an unknown Pager structure: use SQLite 3.39 to 3.55, or open the Picket database as main, without ATTACH and without SQLITE_DEFAULT_LOCKING_MODE=1")
	errJournalOff   = errors.New("journal_mode=OFF is declined: a rollback would leave a partial transaction")
	errTwoDatabases = errors.New("a transaction cannot write to two Picket databases, or to a local file and another database, because its commit would not be atomic")
	errAttachOrder  = errors.New("the commit would not be atomic, because the transaction has changed a spilled temporary or a memdb database that follows the Picket database: run ATTACH '' first, or that of the memdb database")
	errStoredCommit = errors.New("SQLite has rolled back after an error of another file, but the commit is stored")
	errUnlocked     = errors.New("writing with nolock=1 is declined: the connections of a process must lock each other out")

	errCallOrder      = fmt.Errorf("%w: SQLite or a VFS that wraps picket used an unknown call order", quorum.ErrFailed)
	errUnstoredCommit = fmt.Errorf("%w: it completed a commit that is not stored", errCallOrder)
)

// commitMode is a picket_commit_mode.
type commitMode int

// getRefusal returns nil for a mode that allows the commit.
func (mode commitMode) getRefusal() error {
	switch mode {
	case commitRefused:
		return errTwoDatabases
	case commitMisordered:
		return errAttachOrder
	default:
		return nil
	}
}

// file is one connection's view of a main database file. SQLite serializes its calls.
//
// In the rollback modes, writes accumulate in a volume transaction. commit.c decides when that is committed.
type file struct {
	database    *Database
	state       fileState
	pinner      runtime.Pinner
	transaction *volume.Transaction // Nil unless there are uncommitted writes.
	wal         *walHandle          // Nil in the rollback modes.
	queueError  error               // See applyQueue.
	prefetcher  btree.Prefetcher
	readState
	// isCacheStale lasts until SQLite has read the change counter.
	isCacheStale bool
	// hasOutage lasts from a call that has waited for the cluster in vain to the end of its transaction. See endOutage.
	hasOutage bool
	// hasUnknownCommit lasts from the connection's commit with an unknown outcome to its next transaction.
	hasUnknownCommit bool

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
	f.pinner.Unpin()
	return f.database.Release()
}

// openWAL may start a transaction, because SQLite discards its page cache next.
func (f *file) openWAL() error {
	err := f.applyQueue()
	if err == nil && f.isInterrupted() {
		err = f.startTransaction()
	}
	if err == nil {
		f.wal, f.isCacheStale = f.database.wal.openHandle(), false
	}
	return err
}

func (f *file) read(data []byte, offset int64) (err error) {
	if offset == changeCounterOffset {
		f.endOutage(false)
	}
	if f.database.isReader {
		if isFilled, err := f.interceptRead(data, offset); isFilled || err != nil {
			return err
		}
	}
	if offset == changeCounterOffset && f.wal == nil && f.isInterrupted() {
		err = f.startTransaction()
	} else {
		err = f.checkLease()
	}
	if err != nil || offset == changeCounterOffset && f.reportStaleCache(data) {
		return err
	}
	if f.wal == nil {
		if err := f.applyQueue(); err != nil {
			return err
		}
	}
	f.reportReads()
	f.prefetcher.PrepareRead(f.database.volume, offset)
	switch {
	case f.transaction != nil:
		err = readPadded(f.transaction, data, offset)
	case f.wal != nil:
		err = f.wal.readBase(data, offset)
	default:
		err = readPadded(f.database.volume, data, offset)
	}
	if err == nil {
		if f.recordPageRead(data, offset); offset == 0 {
			f.replaceCookie(data)
		}
	}
	return err
}

// readWAL lets a checkpoint proceed without the lease, because that only moves local data.
// Nor does it check the lease when SQLite recomputes checksums, which follows the
// commit point: after an error there, SQLite would roll back what the volume has.
func (f *file) readWAL(data []byte, offset int64) error {
	if f.wal.isUncommitted(offset + int64(len(data))) {
		if err := f.applyQueue(); err != nil {
			return err
		}
	}
	if bool(f.wal.state.is_backfilling) || !f.wal.isPageOffset(offset) {
		return f.wal.read(data, offset)
	}
	if err := f.checkLease(); err != nil {
		return err
	}
	f.reportReads()
	err := f.wal.read(data, offset)
	f.announceChildren(data)
	return err
}

// finishRead returns the result of a read that has ended with err. The count of failures reveals those that sqlite3_serialize ignores.
func (f *file) finishRead(err error) error {
	if (err == nil || isShortRead(err)) && f.isInterrupted() && !f.isExclusiveCheckpoint() {
		err = errInterrupted // The data may be from a commit that was settled during the read.
	}
	if err != nil && !isShortRead(err) {
		f.readFailureCount++
		f.state.has_failed_read = true
		// No lock protects the read of the header during an open. A handover cancels it, which looks like an outage.
		if failure := f.database.checkHandover(); errors.Is(failure, quorum.ErrHandedOver) {
			return failure
		}
	}
	return err
}

// getSize cannot fail, because a rollback needs it before it reaches the write that ends a failed queue.
func (f *file) getSize() int64 {
	size := f.database.volume.GetSize()
	if f.transaction != nil {
		size = f.transaction.GetSize()
	}
	if f.wal != nil && !f.database.isReader {
		size = max(size, f.wal.getRetainedSize())
	}
	if f.wal == nil {
		for write := range f.listQueuedWrites {
			size = max(size, write.offset+int64(len(write.data)))
		}
	}
	return size
}

func (f *file) write(data []byte, offset int64) error {
	if f.wal != nil && f.isInterrupted() && !f.isExclusiveCheckpoint() {
		return errInterrupted
	}
	if f.wal != nil {
		return f.wal.backfillPage(data, offset)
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
	return err
}

func (f *file) truncate(size int64) error {
	if f.wal != nil {
		f.wal.finishBackfill()
		return nil
	}
	err := f.drainQueue()
	if err == nil {
		err = f.beginTransaction()
	}
	if err == nil {
		err = f.transaction.Truncate(size)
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
	if f.state.level != lockExclusive {
		return errUnlocked
	}
	f.transaction = f.database.volume.Begin()
	return nil
}

func (f *file) checkSynced() error {
	if f.state.has_unsynced_pages {
		return f.discardOnError(errUnstoredCommit)
	}
	return nil
}

// syncTransaction handles a call that precedes the second phase of a commit.
func (f *file) syncTransaction(mode commitMode, sizeLimit int64) error {
	if err := f.drainQueue(); err != nil {
		return f.discardOnError(err)
	}
	if f.transaction == nil {
		return f.checkSynced() // The close of the journal may have discarded the pages.
	}
	f.state.has_unsynced_pages = false
	if err := mode.getRefusal(); err != nil || mode == commitDeferred {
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
	case sizeLimit == unknownSizeLimit:
		return errPagerLayout
	case sizeLimit < f.transaction.GetSize():
		return f.transaction.Truncate(sizeLimit)
	default:
		return nil
	}
}

func (f *file) commit() error {
	if err := f.drainQueue(); err != nil || f.transaction == nil {
		return f.discardOnError(err)
	}
	transaction := f.transaction
	f.transaction = nil
	f.database.commitMutex.Lock()
	defer f.database.commitMutex.Unlock()
	err := f.database.commitLocked(transaction)
	f.database.interruptTransactionsLocked(err)
	return err
}

// discardOnError returns err. SQLite abandons its transaction after a failed
// write, but may be unable to play back the journal.
func (f *file) discardOnError(err error) error {
	if err != nil {
		f.state.has_unsynced_pages = false
		f.discardTransaction()
	}
	return err
}

func (f *file) discardTransaction() {
	f.dropQueue()
	if f.transaction != nil {
		f.transaction.Rollback()
		f.transaction = nil
	}
}

// endTransaction precedes an unlock. SQLite keeps its shared lock after a complete commit or rollback, but not after an error.
func (f *file) endTransaction(keepsSharedLock bool) (err error) {
	if keepsSharedLock {
		err = f.checkSynced()
	} else {
		f.endRead()
	}
	f.state.has_unsynced_pages = false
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
	case "picket_metrics":
		return FormatMetrics(), nil
	case "picket_status":
		return encodeStatus(f.database.volume.GetStatus())
	default:
		return "", fmt.Errorf("unknown PRAGMA %s, expected picket_status, picket_metrics, picket_drop_cache, picket_check_connection, picket_read_failure_count or picket_last_error", name)
	}
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
