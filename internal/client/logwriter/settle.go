package logwriter

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// IsForeign implements lease.Log.
func (p *positions) IsForeign(last wire.Position) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	leadsToLast := func(own wire.Position) bool { return wire.FollowsByReaderBarriers(last, own) }
	return last.LSN > p.committed.LSN && !leadsToLast(p.committed) && !leadsToLast(p.inFlight) && !slices.ContainsFunc(p.unsettled, leadsToLast)
}

// examineEnd reports whether states show any record after the committed ones, and whether the log needs more than a repetition of inFlight.
func (p *positions) examineEnd(states []*wire.LockState) (hasTail, isUnsettled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, state := range states {
		if state.Last.LSN > p.committed.LSN {
			hasTail, isUnsettled = true, isUnsettled || state.Last != p.inFlight
		}
	}
	return hasTail, isUnsettled || len(p.unsettled) > 0
}

// setUnsettled stops or resumes the writing of records. The caller holds the writer's lock.
func (w *Writer) setUnsettled(isUnsettled bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isUnsettled, w.unfinished = isUnsettled, nil; !isUnsettled {
		w.unsettled = nil
	} else if !slices.Contains(w.unsettled, w.inFlight) {
		w.unsettled = append(w.unsettled, w.inFlight)
	}
}

// abandonCommit returns the error for the record in flight, which has failed with cause.
func (w *Writer) abandonCommit(position wire.Position, cause error) error {
	w.setUnsettled(true)
	w.abandonedCommit, w.storedCommit = position, nil
	return w.lease.Suspend(position.LSN, cause)
}

// SettleCommit fixes the outcome of the commit that has failed with lease.ErrUnknownOutcome, and makes the lease valid again.
// If that commit is stored, install receives its record first.
func (w *Writer) SettleCommit(ctx context.Context, install func(wire.Record) error) error {
	return w.lease.Resume(ctx, func() error {
		w.lock <- struct{}{}
		stored := w.storedCommit
		w.storedCommit = nil
		if w.releaseLock(); stored == nil {
			return nil
		}
		return install(*stored)
	})
}

// SettleEnd implements lease.Log. It reads only the records after the committed ones.
func (w *Writer) SettleEnd(ctx context.Context, grant lease.Grant, states []*wire.LockState, adoptEpoch func()) (err error) {
	hasTail, isUnsettled := w.examineEnd(states)
	if !isUnsettled {
		adoptEpoch()
		return nil
	}
	// The lock precedes the epoch, so that the record in flight is not repeated under it.
	select {
	case w.lock <- struct{}{}:
		defer w.releaseLock()
	case <-ctx.Done():
		return fmt.Errorf("wait for the record in flight: %w", ctx.Err())
	}
	w.setUnsettled(true)
	defer func() { w.setUnsettled(err != nil) }()
	var tail []wire.Record
	if hasTail {
		if tail, err = logreader.NewReader(w.lease, grant).ReadTail(ctx, w.getCommitted()); err != nil {
			return err
		}
	}
	for _, record := range tail {
		if err := w.lease.CheckNotForeign(record.Position); err != nil {
			return err
		}
	}
	if adoptEpoch(); len(tail) == 0 {
		// This barrier outranks the copies on the members that have not answered.
		return w.appendOwnRecord(w.getCommitted().Next, timing.LogRequestTimeout)
	}
	return w.adoptTail(tail)
}

// adoptTail gives the last record its quorum under the new epoch. The others have a successor, and so are committed.
func (w *Writer) adoptTail(tail []wire.Record) error {
	for index, record := range tail {
		isCommit := record.Position == w.abandonedCommit
		if w.unfinished = nil; !isCommit {
			w.unfinished = &record
		}
		if index < len(tail)-1 {
			w.setCommitted(record.Position, !isCommit)
		} else if err := w.replicateRecord(record, timing.LogRequestTimeout); err != nil {
			return fmt.Errorf("rewrite the record at LSN %d: %w", record.LSN, err)
		}
		if isCommit {
			w.storedCommit = &record
		}
	}
	return nil
}
