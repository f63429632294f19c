package engine

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

// errBusy reports a lock that another connection to the same Database holds.
var errBusy = errors.New("the lock is held by another connection")

// connectionSet has the open files of a Database.
type connectionSet struct {
	// mutex also guards the counts of connections in WAL mode, and the publication of a head.
	mutex sync.Mutex
	// filesByHolder has nil for an unused holder.
	filesByHolder []*file
	// checkpointer holds the lock on CheckpointSlot.
	checkpointer *file
	// unversionedCommitMutex is held for a commit that saves no versions. A connection passes it to open the WAL.
	unversionedCommitMutex sync.Mutex
}

func (s *connectionSet) listFilesLocked(yield func(*file) bool) {
	for _, f := range s.filesByHolder {
		if f != nil && !yield(f) {
			return
		}
	}
}

func (d *Database) addConnection(f *file) error {
	if f.claims == nil {
		f.claims = &f.state.Claims
	}
	s := &d.connections
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holder := slices.Index(s.filesByHolder, nil)
	if holder < 0 {
		if holder = len(s.filesByHolder); holder == engineabi.MaxHolderCount {
			return requestError{fmt.Errorf("the database has %d connections, which is the limit", holder)}
		}
		s.filesByHolder = append(s.filesByHolder, nil)
		d.state.HolderCount.Store(uint32(holder + 1))
	}
	s.filesByHolder[holder], f.waiter.holder = f, uint32(holder)
	f.state.Holder, f.state.Generation, f.state.IsReader = uint32(holder), d.getGeneration(), d.isReader
	f.claims.ReadMark.Store(engineabi.NoReadMark)
	return nil
}

func (d *Database) removeConnection(f *file) {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	d.connections.filesByHolder[f.state.Holder] = nil
}

// replaceConnection gives the holder of f to a file that claims nothing, and returns that.
func (d *Database) replaceConnection(f *file) *file {
	placeholder := &file{database: d}
	placeholder.state.Holder, placeholder.claims = f.state.Holder, &placeholder.state.Claims
	placeholder.claims.ReadMark.Store(engineabi.NoReadMark)
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	d.connections.filesByHolder[f.state.Holder] = placeholder
	return placeholder
}

// countWALConnections may include one whose open will be refused.
func (d *Database) countWALConnections() uint32 {
	closeCount := d.state.WALCloseCount.Load()
	return d.state.WALOpenCount.Load() - closeCount
}

// hasRunningTransaction ignores the level in WAL mode, where a connection keeps its shared lock between transactions.
func (f *file) hasRunningTransaction() bool {
	return f.hasSnapshot() || f.database.countWALConnections() == 0 && f.claims.Level.Load() != engineabi.SQLiteLockNone || f.isAwaitingGroup.Load()
}

func (d *Database) hasRunningTransaction() bool {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	for f := range d.connections.listFilesLocked {
		if f.hasRunningTransaction() {
			return true
		}
	}
	return false
}
