// Package engineabi is the interface between SQLite's callbacks, which are C, and the engine.
//
// It has two parts. A Message with one payload is a call, which a transport carries to the engine.
// DatabaseState and FileState are memory that both sides access, so that most callbacks need no call.
// No type contains a pointer, so the two sides need not share an address space.
//
// sqlitevfs/engine.h is generated from the exported constants and structures.
package engineabi

//go:generate go test -run TestHeaderIsCurrent -update

// Message is a call to the engine. Its Operation defines which other fields it uses.
type Message struct {
	Operation Operation
	// Handle is the result of OpOpen or OpOpenSpill.
	Handle uint32
	// Argument is a mode, flags, a slot or a Boolean.
	Argument int32
	// PayloadSize is the number of bytes that the call reads or writes.
	PayloadSize int32
	// Offset is in bytes, unless the Operation says otherwise.
	Offset int64
	Frame  FrameHeader
	// Result is set by the engine.
	Result int64
}

// FrameHeader is the start of the header of an appended WAL frame. It is zero for any other write.
type FrameHeader struct {
	PageNumber uint32
	// CommitPageCount is the size of the database after a commit frame, and otherwise 0.
	CommitPageCount uint32
}

// QueuedWrite is an element of a file's write queue. Size bytes of data follow it.
type QueuedWrite struct {
	Offset, Size int64
	Frame        FrameHeader
}

// Operation selects the handler of a Message.
type Operation int32

// The operations. From OpClose on, the handle is that of a main database file.
const (
	// OpOpen takes the name, then each URI parameter's key and value, all with a final NUL. Argument has the Open flags, and
	// with OpenHasMain the handle is that of the connection's main database. It answers SQLiteNotFound if it needs the role.
	OpOpen Operation = iota
	OpCopyLastError
	// OpSetLastError gives the engine of a Go host the text of an error that concerns the agent.
	OpSetLastError
	OpCloseDatabases
	OpRefuseLocalCommit
	OpRefusePagerLayout

	// OpOpenSpill takes the path of any file in the directory, or nothing for the default directory.
	OpOpenSpill
	OpCloseSpill
	OpReadSpill
	OpWriteSpill
	OpTruncateSpill

	// OpClose has the Argument that a connection of another session of the worker uses the same claim of takeover=1.
	OpClose
	// OpRead has the Argument that only a missing block has kept the glue from reading the cache. A Result of 1 then
	// says that the payload is not filled, and that the glue must try the cache again.
	OpRead
	// OpWrite has the Argument that the database has no journal.
	OpWrite
	OpTruncate
	OpGetSize
	// OpCommit takes a CommitMode, and as Offset the size to which SQLite will truncate the file, or UnknownSizeLimit.
	OpCommit
	// OpConfirmCommit sets Claims.Level to SQLiteLockNone if it has released the connection's locks.
	OpConfirmCommit
	// OpConfirmWALCommit has the Argument that the glue holds half of a frame.
	OpConfirmWALCommit
	// OpAwaitCommits ends a write transaction that may have read pending commits. It has the Argument that it may release the write lock.
	OpAwaitCommits
	// OpAwaitSnapshot waits until the state that a read transaction sees is durable.
	OpAwaitSnapshot
	OpCheckSynced
	// OpRevokeCommit has the Argument that the connection's WAL index has the commit.
	OpRevokeCommit
	OpRefuseCommit
	OpRefuseRollback
	OpDiscardWrites
	OpFailConnection
	OpCheckFailure
	// OpCheckLease precedes a write lock, and the success of a commit without changes.
	OpCheckLease
	// OpStartTransaction precedes the first lock, and OpCheckHandover follows it.
	// Argument has the Start flags.
	OpStartTransaction
	OpCheckHandover
	OpInvalidateCache
	// OpEndTransaction has the Argument that SQLite keeps its read lock.
	OpEndTransaction
	OpReportReads
	// OpReportScan takes an array like ReadHistory.PrefetchedBlocks, and returns the next DeferredCount.
	// It may overlap other calls of its file.
	OpReportScan
	// OpRunAhead takes the executing statement's text, a NUL, and its expanded text if there is one. Offset is that of the page that it has missed,
	// or 0 for a write that has no lock yet. Frame.PageNumber is a hash of the text without its literals, and Argument has the RunAhead flags.
	// It returns the number of further such occasions of that hash that need no call, up to MaxSkipCount.
	OpRunAhead
	// OpWaitForLock sleeps for Offset microseconds, or until the lock level in Argument is granted. The write lock of WAL mode
	// counts as SQLiteLockReserved. It may overlap other calls too, and answers SQLiteNotFound for a closed file.
	// An Offset of 0 stands for the short wait before a retry that no sleep has preceded.
	OpWaitForLock
	OpPassLock
	// OpRunPragma replaces the name in the payload with the answer. Both end in a NUL.
	OpRunPragma
	// OpReportJournalOff answers SQLiteWarning.
	OpReportJournalOff
	OpOpenWAL
	// OpCloseWAL returns the new DatabaseState.WALCloseCount.
	OpCloseWAL
	// OpReadWAL reads the page of an uncommitted frame.
	OpReadWAL
	// OpCountFrames returns the number of uncommitted frames.
	OpCountFrames
	// OpWriteWAL appends a frame, with a CommitMode, or replaces the page of an uncommitted one that is not in the queue.
	OpWriteWAL
	// OpRefuseWALWrite has the size of the write as its Argument.
	OpRefuseWALWrite
	OpRefuseSavedSnapshot
	// OpLockIndex asks for an exclusive lock on the slot in Argument, or on RestartSlots.
	// It returns the lowest Claims.ReadMark of the other connections that read the WAL, or NoReadMark.
	OpLockIndex
	// OpUnlockIndex releases such a lock. For WriteSlot, Offset is the frame count in the connection's WAL index, and for
	// MainFileSlot its backfill count. The glue releases RestartSlots only if SQLite has restarted the WAL.
	OpUnlockIndex

	OperationCount
)

// The flags of OpOpen. SQLite reveals whether a database is attached only after xOpen.
const (
	OpenCreates = 1 << iota
	OpenReadOnly
	OpenAsMain
	OpenAsAttached
	OpenHasMain
	// OpenInDestructor means that the caller runs exit, which has passed the library's destructors.
	OpenInDestructor
	// OpenAgain opens a replacement for a file between two transactions. The old Ownership precedes the name, and without an agent
	// the handle is the old one. The answer SQLiteError means that no later attempt can succeed.
	OpenAgain
	// OpenAfterFailure, with OpenAgain, means that another owner has taken the database.
	OpenAfterFailure
	// OpenWithWAL, with OpenAgain, also takes the shared lock and opens the WAL. Offset is the page size.
	OpenWithWAL
)

// The flags of OpStartTransaction.
const (
	// StartMayReopen asks for the answer SQLiteNotFound after a takeover.
	StartMayReopen = 1 << iota
	// StartAfterFailedCommit means that the worker has a commit to the database that may be unsettled, perhaps from an earlier agent.
	StartAfterFailedCommit
)

// The flags of OpRunAhead. The bits from RunAheadMissUnit on count the misses of the statement's execution.
const (
	RunAheadIsWrite = 1 << iota
	RunAheadHasForeignKeys
	RunAheadMissUnit
)

const (
	// MaxSkipCount bounds the result of OpRunAhead.
	MaxSkipCount = 1024
	// LongExecutionMissCount is the number of misses of one execution at which the glue ignores that result, as it does at each doubling.
	LongExecutionMissCount = 8
)

// CommitMode is what the first phase of a commit does. sqlitevfs/commit.c chooses it.
type CommitMode int32

// The commit modes.
const (
	CommitNow CommitMode = iota
	// CommitDeferred waits until SQLite can no longer roll back.
	CommitDeferred
	// CommitRefused means that another database has changes, or may have.
	CommitRefused
	// CommitMisordered is refused too: the first phase must store it, but a later one can still fail.
	CommitMisordered
)

const (
	// UnknownSizeLimit is that of a commit whose Pager has an unknown layout.
	UnknownSizeLimit = -1
	// TextCapacity bounds the bytes of an error message.
	TextCapacity = 4096
	// PragmaCapacity bounds the bytes of the answer to a PRAGMA.
	PragmaCapacity = 16384
)
