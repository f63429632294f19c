package logwriter

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// finishOwnRecord returns nil if the last record that was sent has its quorum.
func (w *Writer) finishOwnRecord(timeout time.Duration) error {
	if w.unfinished == nil {
		return nil
	}
	if err := w.replicateRecord(*w.unfinished, timeout); err != nil {
		return fmt.Errorf("%w: write the empty record at LSN %d: %w", cluster.ErrUnavailable, w.unfinished.LSN, err)
	}
	w.unfinished = nil
	return nil
}

// prepareNextLSN is finishOwnRecord before a commit or a chunk. After a possible restore of all servers it also ends the wire.Ownership
// with a barrier: a clone of this process may have continued it in the lost history.
func (w *Writer) prepareNextLSN(timeout time.Duration) error {
	count := w.lease.GetVerificationCount()
	if err := w.finishOwnRecord(timeout); err != nil || count == w.barrierVerificationCount || w.isNextLSNReserved() {
		return err
	}
	w.barrierVerificationCount = count
	return w.appendOwnRecord(w.getCommitted().Next, timeout)
}

// appendOwnRecord requires a successful finishOwnRecord.
func (w *Writer) appendOwnRecord(next placement.LogGroup, timeout time.Duration) error {
	last := w.getCommitted()
	w.unfinished = new(w.buildRecord(Commit{Size: last.Size, Exists: last.Exists}, next))
	return w.finishOwnRecord(timeout)
}

// moveLog is appendOwnRecord, unless the log is in next already.
func (w *Writer) moveLog(next placement.LogGroup, timeout time.Duration) error {
	if w.getCommitted().Next == next {
		return nil
	}
	return w.appendOwnRecord(next, timeout)
}

// isNextLSNReserved reports whether the next record may have to be the index of chunks, or a record of a bulk load.
func (w *Writer) isNextLSNReserved() bool {
	last := w.getCommitted()
	return w.chunkLSN.Load() > last.LSN || last.Size == 0
}

// tryOwnRecord calls appendRecord with the lock held, unless a commit keeps that for long or the lease is not valid.
// No commit depends on the result, so an error is only logged.
func (w *Writer) tryOwnRecord(appendRecord func() error) {
	select {
	case w.lock <- struct{}{}:
		defer w.releaseLock()
	case <-time.After(timing.OwnRecordTimeout):
		return
	}
	if !w.lease.IsValid() {
		return
	}
	err := w.finishOwnRecord(timing.OwnRecordTimeout)
	if err == nil {
		err = appendRecord()
	}
	if err != nil {
		w.client.Logger.Debug("cannot write an empty record", "database", w.lease.Name, "error", err)
	}
}

// AppendLateBarrier outranks any record that a failed contender has left on a minority.
// If the next LSN is reserved, the record that takes it has that effect. Readers cannot
// confirm a last record of an earlier epoch, so without a barrier it requests a checkpoint.
func (w *Writer) AppendLateBarrier() {
	previous := w.getCommitted()
	w.tryOwnRecord(func() error {
		if w.isNextLSNReserved() {
			return nil
		}
		return w.appendOwnRecord(w.getCommitted().Next, timing.OwnRecordTimeout)
	})
	if w.getCommitted() == previous {
		channels.Notify(w.checkpointRequests)
	}
}

// leaveGroup moves the log without waiting for the next commit.
func (w *Writer) leaveGroup() {
	w.tryOwnRecord(func() error {
		if w.isNextLSNReserved() {
			return nil
		}
		return w.moveLog(w.chooseNextGroup(w.getCommitted().Size), timing.OwnRecordTimeout)
	})
}

// passDiscardedChunks gives the LSN of discarded chunks an empty record, unless a later transaction has used that LSN.
// No bulk load is running then, because its intent would have that LSN.
func (w *Writer) passDiscardedChunks() {
	isNeeded := func() bool { return w.hasDiscardedChunks() && w.discardedLSN.Load() > w.getCommitted().LSN }
	if !isNeeded() {
		return
	}
	w.tryOwnRecord(func() error {
		if !isNeeded() {
			return nil
		}
		return w.appendOwnRecord(w.getCommitted().Next, timing.OwnRecordTimeout)
	})
}

// PrepareHandover moves the log home if it can. Unlike after MoveLogHome, commits may follow.
func (w *Writer) PrepareHandover() {
	w.tryOwnRecord(func() error {
		if w.isNextLSNReserved() {
			return nil
		}
		return w.moveLog(placement.HomeGroup, timing.OwnRecordTimeout)
	})
}

// MoveLogHome prepares for Close, so that the next open needs only the home group. No commit
// may follow. It returns the position that replaces head, the last one that the caller knows.
func (w *Writer) MoveLogHome(head wire.Position) wire.Position {
	w.passDiscardedChunks()
	if committed, inFlight := w.GetPositions(); committed.Next != placement.HomeGroup || inFlight.Next != placement.HomeGroup {
		w.tryOwnRecord(func() error {
			w.isClosed = true
			return w.moveLog(placement.HomeGroup, timing.OwnRecordTimeout)
		})
	}
	return w.skipOwnRecords(head)
}
