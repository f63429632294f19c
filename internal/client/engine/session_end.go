package engine

import (
	"context"
	"errors"
	"maps"
)

// A worker's session ends in one order. The end cancels the waits of its calls. Each file's running commit is then decided,
// the rest of its transaction is discarded, and only then are its locks released.
//
// The agent learns of a worker's end later than other processes can. So a commit announces itself before it checks its session, and an open
// or a transaction checks the sessions of the announced commits. Either the commit is refused, or the other waits for it.

var (
	errSecondWriter = errors.New("another process has damaged the table of locks, and two connections are writing: repeat the transaction")
	errSessionEnded = errors.New("the session with the agent has ended, and nothing is committed: repeat the transaction")
)

// remoteFile is the part of a file that only a worker's has.
type remoteFile struct {
	worker *Worker
	// hasClaim is set if claimRegistry counts the file.
	hasClaim bool
	// closed is closed once the file has neither writes nor locks.
	closed chan struct{}
	// commitEnded is nil unless the running call has announced a commit. It is closed at the end of that call.
	commitEnded chan struct{}
}

func (f *file) getContext() context.Context {
	if f.worker != nil {
		return f.worker.ctx
	}
	return context.Background()
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admitWriter precedes each write. A volume allows one transaction at a time, whatever the lock table says.
func (f *file) admitWriter() error {
	for writer := &f.database.remoteWriter; f.worker != nil && !writer.CompareAndSwap(nil, f); {
		switch other := writer.Load(); {
		case other == nil:
		case other == f:
			return nil
		case !other.worker.peer.IsEnding():
			return errSecondWriter
		case waitForClose(f.worker.ctx, other.closed) != nil: // A worker releases its own locks when it finds its session revoked.
			return errSessionEnded
		}
	}
	return nil
}

// announceCommit precedes each step that can store a commit.
func (f *file) announceCommit() error {
	if f.worker == nil || f.commitEnded != nil {
		return nil
	}
	d := f.database
	f.commitEnded = make(chan struct{})
	d.connections.mutex.Lock()
	d.remoteCommits[f.commitEnded] = f.worker
	d.state.RemoteCommitCount.Add(1)
	d.connections.mutex.Unlock()
	if f.worker.peer.IsEnding() {
		return errSessionEnded
	}
	return nil
}

// finishAnnouncedCommit follows each call of a worker. The commit is then the head, absent, or marked as unsettled.
func (f *file) finishAnnouncedCommit() {
	if f.commitEnded == nil {
		return
	}
	d := f.database
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	delete(d.remoteCommits, f.commitEnded)
	d.state.RemoteCommitCount.Store(uint32(len(d.remoteCommits)))
	close(f.commitEnded)
	f.commitEnded = nil
}

// awaitAbandonedCommits waits for the commits whose callers have ended, or have given up. Otherwise a program could find one absent, and repeat it.
func (d *Database) awaitAbandonedCommits(ctx context.Context) error {
	if d.state.RemoteCommitCount.Load() == 0 {
		return nil
	}
	d.connections.mutex.Lock()
	commits := maps.Clone(d.remoteCommits)
	d.connections.mutex.Unlock()
	for ended, worker := range commits {
		if worker.peer.IsEnding() {
			if err := waitForClose(ctx, ended); err != nil {
				return err
			}
		}
	}
	return nil
}

// AbortFile discards the transaction of a file without a running call, releases its locks, and closes it. The engine then no longer reads its FileState.
func (w *Worker) AbortFile(handle uint32) {
	f := w.session.files.getValue(handle)
	f.discardWrites() // The placeholder claims no lock, so repairLocks may release them from here on.
	placeholder := f.database.replaceConnection(f)
	f.abortTransaction()
	w.removeFile(handle, f, false)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.placeholders = append(w.placeholders, placeholder)
}
