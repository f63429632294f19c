package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

var errHandedOver = fmt.Errorf("%w: %w", quorum.ErrFailed, quorum.ErrHandedOver)

// handoverState is the owner's side of a handover. While one is requested, the status has engineabi.StatusHandover, so
// each transaction starts in the engine. The database is released at the first instant without a running transaction.
type handoverState struct {
	// request is nil unless the status has engineabi.StatusHandover. mutex makes both change together.
	mutex   sync.Mutex
	request *handoverRequest
	// attemptMutex is held from the last check for running transactions to the outcome of the attempt.
	attemptMutex sync.Mutex
	// hasEndedDuringRequest is set by a close that gives the lease to the requester.
	hasEndedDuringRequest atomic.Bool
}

// handoverRequest has the times of the first and the latest reply that reported a request.
type handoverRequest struct{ firstTime, latestTime time.Time }

func (d *Database) notifyHandoverRequest() {
	h, now := &d.handover, time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.request == nil {
		h.request = &handoverRequest{firstTime: now}
		d.state.Status.Or(engineabi.StatusHandover)
		go func() {
			defer panics.Recover(func(err error) { d.setFailure(fmt.Errorf("%w: %w", quorum.ErrFailed, err)) })
			for <-d.opened; d.openError == nil && d.tryHandover() != nil; {
				time.Sleep(timing.HandoverPollInterval)
			}
		}()
	}
	h.request.latestTime = now
}

// getHandoverRequest returns a copy, or nil.
func (d *Database) getHandoverRequest() *handoverRequest {
	d.handover.mutex.Lock()
	defer d.handover.mutex.Unlock()
	if d.handover.request == nil {
		return nil
	}
	return new(*d.handover.request)
}

func (d *Database) endHandoverRequest() {
	d.handover.mutex.Lock()
	defer d.handover.mutex.Unlock()
	d.handover.request = nil
	d.state.Status.And(^engineabi.StatusHandover)
}

// awaitHandover precedes a transaction. Overlapping transactions would prevent a handover forever, so for a part of each
// period a new one waits for the others. It must not wait for long: they may depend on it, and the request may time out.
func (d *Database) awaitHandover() {
	for request := d.tryHandover(); request != nil; request = d.tryHandover() {
		age := time.Since(request.firstTime)
		drainDuration := min((1+age/timing.HandoverDrainPeriod)*timing.HandoverDrainStep, timing.HandoverDrainPeriod/2)
		if age%timing.HandoverDrainPeriod >= drainDuration || time.Since(request.latestTime) > 2*timing.HandoverDrainPeriod {
			return
		}
		time.Sleep(timing.HandoverPollInterval)
	}
}

// tryHandover returns the request if that still waits for a transaction.
func (d *Database) tryHandover() *handoverRequest {
	request := d.getHandoverRequest()
	switch {
	case request == nil:
		return nil
	case d.GetFailure() != nil || time.Since(request.latestTime) > timing.HandoverNoticeLifetime:
		d.endHandoverRequest()
		return nil
	}
	isHandedOver, isBlocked := d.handOverVolume()
	if isHandedOver {
		_ = d.closeVolume() // This only removes d from the registry.
	}
	if isBlocked {
		return request
	}
	return nil
}

// checkHandover is GetFailure after the running attempt, during which a successor may have opened the database already.
// It follows the first lock of a transaction: either an attempt has seen that lock, or the transaction fails before its first read.
func (d *Database) checkHandover() error {
	d.handover.attemptMutex.Lock()
	defer d.handover.attemptMutex.Unlock()
	return d.GetFailure()
}

// explainClose returns err, or the failure of d if err only says that the volume is closed. A handover closes it under calls that have no lock.
func (d *Database) explainClose(err error) error {
	if !errors.Is(err, volume.ErrClosed) || errors.Is(err, quorum.ErrUnknownOutcome) {
		return err
	}
	return cmp.Or(d.checkHandover(), err)
}

func (d *Database) handOverVolume() (isHandedOver, isBlocked bool) {
	d.handover.attemptMutex.Lock()
	defer d.handover.attemptMutex.Unlock()
	if d.hasRunningTransaction() {
		return false, true
	}
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if d.getHandoverRequest() == nil {
		return false, false // Another goroutine has made the attempt.
	}
	defer d.endHandoverRequest()
	processRegistry.failureCount.Add(1) // From the release on, pools must check their connections.
	if isHandedOver = d.volume.HandOver(context.Background(), func() {}); isHandedOver {
		d.setFailure(errHandedOver)
	}
	return isHandedOver, false
}
