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
	return last.LSN > p.committed.LSN && last != p.inFlight && !slices.Contains(p.unsettled, last)
}

func (p *positions) isSettled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unsettled) == 0
}

// setUnsettled adds inFlight to unsettled, or else empties that.
func (p *positions) setUnsettled(isUnsettled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isUnsettled {
		p.unsettled = nil
	} else if !slices.Contains(p.unsettled, p.inFlight) {
		p.unsettled = append(p.unsettled, p.inFlight)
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
	if w.isSettled() {
		adoptEpoch()
		return nil
	}
	w.lock <- struct{}{}
	defer w.releaseLock()
	defer func() {
		w.unfinished = nil
		w.setUnsettled(err != nil)
	}()
	committed := w.getCommitted()
	var tail []wire.Record
	if lease.MergeStates(states).Last.LSN > committed.LSN {
		if tail, err = logreader.NewReader(w.lease, grant).ReadTail(ctx, committed); err != nil {
			return err
		}
	}
	for _, record := range tail {
		if err := w.lease.CheckNotForeign(record.Position); err != nil {
			return err
		}
	}
	switch adoptEpoch(); {
	case len(tail) == 0:
		// This barrier outranks the copies on the members that have not answered.
		return w.appendOwnRecord(committed.Next, timing.LogRequestTimeout)
	case tail[0].Position != w.abandonedCommit:
		w.unfinished = &tail[0] // The barrier of an earlier attempt.
		return w.finishOwnRecord(timing.LogRequestTimeout)
	}
	if err := w.replicateRecord(tail[0], timing.LogRequestTimeout); err != nil {
		return fmt.Errorf("rewrite the record at LSN %d: %w", w.abandonedCommit.LSN, err)
	}
	w.storedCommit = &tail[0]
	return nil
}
