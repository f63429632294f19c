package quorum

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// finishOwnRecord returns nil if the last record that was sent has its quorum.
func (w *logWriter) finishOwnRecord(timeout time.Duration) error {
	if w.unfinished == nil {
		return nil
	}
	if err := w.replicateRecord(*w.unfinished, timeout); err != nil {
		return fmt.Errorf("%w: write the empty record at LSN %d: %w", ErrUnavailable, w.unfinished.LSN, err)
	}
	w.unfinished = nil
	return nil
}

// appendOwnRecord requires a successful finishOwnRecord.
func (w *logWriter) appendOwnRecord(next placement.LogGroup, timeout time.Duration) error {
	last := w.session.getCommitted()
	w.unfinished = new(w.session.buildRecord(Commit{Size: last.Size, Exists: last.Exists}, next))
	return w.finishOwnRecord(timeout)
}

// moveLog is appendOwnRecord, unless the log is in next already.
func (w *logWriter) moveLog(next placement.LogGroup, timeout time.Duration) error {
	if w.session.getCommitted().Next == next {
		return nil
	}
	return w.appendOwnRecord(next, timeout)
}

// isNextLSNReserved reports whether the next record may have to be the index of chunks, or a record of a load.
func (w *logWriter) isNextLSNReserved() bool {
	last := w.session.getCommitted()
	return w.chunkLSN > last.LSN || last.Size == 0
}

// tryOwnRecord calls appendRecord with the lock held, unless a commit keeps that for long or the lease is not valid.
// No commit depends on the result, so an error is only logged.
func (w *logWriter) tryOwnRecord(appendRecord func() error) {
	s := w.session
	select {
	case w.lock <- struct{}{}:
		defer w.releaseLock()
	case <-time.After(ownRecordTimeout):
		return
	}
	if s.getFailure() != nil || !s.hasValidLease() {
		return
	}
	err := w.finishOwnRecord(ownRecordTimeout)
	if err == nil {
		err = appendRecord()
	}
	if err != nil {
		s.client.options.Logger.Debug("cannot write an empty record", "database", s.name, "error", err)
	}
}

// appendLateBarrier outranks any record that a failed contender has left on a minority.
// If the next LSN is reserved, the record that takes it has that effect.
func (w *logWriter) appendLateBarrier() {
	w.tryOwnRecord(func() error {
		if w.isNextLSNReserved() {
			return nil
		}
		return w.appendOwnRecord(w.session.getCommitted().Next, ownRecordTimeout)
	})
}

// leaveGroup moves the log without waiting for the next commit.
func (w *logWriter) leaveGroup() {
	w.tryOwnRecord(func() error {
		if w.isNextLSNReserved() {
			return nil
		}
		return w.moveLog(w.chooseNextGroup(w.session.getCommitted().Size), ownRecordTimeout)
	})
}

// MoveLogHome prepares for Close, so that the next open needs only the home group. No commit
// may follow. It returns the position that replaces head, the last one that the caller knows.
func (s *Session) MoveLogHome(head wire.Position) wire.Position {
	if committed, inFlight := s.getPositions(); committed.Next != placement.HomeGroup || inFlight.Next != placement.HomeGroup {
		s.writer.tryOwnRecord(func() error {
			s.writer.isClosed = true
			return s.writer.moveLog(placement.HomeGroup, ownRecordTimeout)
		})
	}
	return s.skipOwnRecords(head)
}
