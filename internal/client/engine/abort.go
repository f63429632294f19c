package engine

import "github.com/pumice-fleetworks/picket/internal/client/engineabi"

// AbortFiles discards the transactions of a process that has ended, releases its locks, and closes its databases. No call may be running.
func (s *Session) AbortFiles() {
	files := s.files.values.Load()
	if files == nil {
		return
	}
	for _, f := range *files {
		if f != nil {
			f.abortTransaction()
			defer func() { _ = f.close() }() // The last close waits for the cluster.
		}
	}
}

func (f *file) abortTransaction() {
	f.discardTransaction()
	f.state.Claims.CommitNumber.Store(0)
	if f.wal != nil {
		f.closeWAL()
	}
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	if d.connections.checkpointer == f {
		d.connections.checkpointer = nil
	}
	locks := &d.state.Locks
	locks.WALWriter.CompareAndSwap(engineabi.EncodeReservedLock(f.state.Holder), 0)
	if writer := locks.Writer.Load(); writer/engineabi.HolderUnit == f.state.Holder {
		locks.Writer.CompareAndSwap(writer, 0)
	}
	locks.Readers.RemoveHolder(f.state.Holder)
	d.grantLocksLocked(&f.waiter)
}
