package engineabi

import "sync/atomic"

const (
	// MaxHolderCount limits the connections to one database.
	MaxHolderCount = 1 << 15
	// HolderUnit separates the holder from the level in a lock word.
	HolderUnit = 8
	// HoldersPerWord is the number of bits in a word of a HolderSet.
	HoldersPerWord = 64
)

// LockTable has SQLite's locks among the connections to a database. Each lock names its holder, by
// FileState.Holder, so the engine can release the locks of a connection that has ended at any instruction.
type LockTable struct {
	// Writer is 0, or Holder*HolderUnit plus the level of the one connection above SQLiteLockShared.
	Writer atomic.Uint32
	// WALWriter is the lock on WriteSlot. It has the same format, with SQLiteLockReserved.
	WALWriter atomic.Uint32
	// CacheHitCount counts the blocks that the glue has read. It is here because every connection writes it too.
	CacheHitCount atomic.Uint64
	// Readers has the bit of each connection at SQLiteLockShared or above.
	Readers HolderSet
}

// EncodeReservedLock returns the lock word for holder at SQLiteLockReserved.
func EncodeReservedLock(holder uint32) uint32 { return holder*HolderUnit + SQLiteLockReserved }

// LockQueue is what the glue must know of the connections that wait in the engine for a lock, or have just been granted one.
type LockQueue struct {
	// Length counts both kinds. Unless it is 0, OpPassLock follows a release that could let one of them continue.
	Length atomic.Uint32
	// NextWriter is 0, or the only value that a free lock word may get.
	NextWriter atomic.Uint32
	// WriterGrantCount counts the grants of the write lock.
	WriterGrantCount atomic.Uint32
	// GrantedReaders block an exclusive lock as if they had their shared locks already.
	GrantedReaders HolderSet
}

// HolderSet has a bit for each connection to a database.
type HolderSet [MaxHolderCount / HoldersPerWord]atomic.Uint64

// AddHolder sets the bit of holder.
func (s *HolderSet) AddHolder(holder uint32) {
	s[holder/HoldersPerWord].Or(1 << (holder % HoldersPerWord))
}

// RemoveHolder clears the bit of holder.
func (s *HolderSet) RemoveHolder(holder uint32) {
	s[holder/HoldersPerWord].And(^(1 << (holder % HoldersPerWord)))
}

// HasOtherHolder reports whether any bit below holderCount is set, apart from that of holder.
func (s *HolderSet) HasOtherHolder(holder, holderCount uint32) bool {
	for index := range (holderCount + HoldersPerWord - 1) / HoldersPerWord {
		word := s[index].Load()
		if index == holder/HoldersPerWord {
			word &^= 1 << (holder % HoldersPerWord)
		}
		if word != 0 {
			return true
		}
	}
	return false
}
