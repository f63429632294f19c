package engineabi

// SQLite's result codes and lock levels. The generated header asserts that they equal those of sqlitevfs/abi.h.
const (
	SQLiteOK             = 0
	SQLiteError          = 1
	SQLiteBusy           = 5
	SQLiteIOErr          = 10
	SQLiteNotFound       = 12
	SQLiteFull           = 13
	SQLiteCantOpen       = 14
	SQLiteWarning        = 28
	SQLiteIOErrRead      = SQLiteIOErr | 1<<8
	SQLiteIOErrShortRead = SQLiteIOErr | 2<<8
	SQLiteIOErrWrite     = SQLiteIOErr | 3<<8
	SQLiteIOErrFsync     = SQLiteIOErr | 4<<8
	SQLiteIOErrTruncate  = SQLiteIOErr | 6<<8
	SQLiteIOErrFstat     = SQLiteIOErr | 7<<8
	SQLiteIOErrLock      = SQLiteIOErr | 15<<8
	SQLiteIOErrShmLock   = SQLiteIOErr | 20<<8
	SQLiteIOErrData      = SQLiteIOErr | 32<<8

	SQLiteLockNone      = 0
	SQLiteLockShared    = 1
	SQLiteLockReserved  = 2
	SQLiteLockPending   = 3
	SQLiteLockExclusive = 4
)

// These are from https://www.sqlite.org/fileformat2.html.
const (
	InteriorIndexPage = 2
	InteriorTablePage = 5
	LeafIndexPage     = 10
	LeafTablePage     = 13
	MinPageSize       = 512
	MaxPageSize       = 65536
	// SQLite reads the change counter only at the start of a transaction. With nolock=1, no lock precedes that.
	ChangeCounterOffset = 24
	WALHeaderSize       = 32
	WALFrameHeaderSize  = 24
)

// The lock slots of the WAL index, from https://www.sqlite.org/walformat.html#wal_locks.
const (
	WriteSlot      = 0
	CheckpointSlot = 1
	// MainFileSlot is the read slot of the transactions that ignore the WAL. The slots of the others follow it.
	MainFileSlot = 3
	// RestartSlots stands for all of those, which a restart of the WAL locks together.
	RestartSlots = 8
)
