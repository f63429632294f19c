package forwarder

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	retryDelay = 250 * time.Millisecond
	// retryTimeout is the time for which records wait for a service that fails or is not listed, as during its restart.
	retryTimeout = time.Minute
)

// destination holds the batches for one service.
type destination struct {
	forwarder *Forwarder
	service   wire.BackupService
	peer      transport.Peer
	// creationTime is that of the first list with the service.
	creationTime time.Time
	// clockReading is that of the latest request. Only the sender uses it.
	clockReading clockReading
	// failureTime is zero, or the start of the first request since the latest that has succeeded. Only the sender uses it.
	failureTime time.Time
	// suspensionTime is zero, or the time since which d only collects records. Only the dispatcher uses it.
	suspensionTime time.Time

	mutex     sync.Mutex
	address   string
	batches   []batch
	size      int
	isSending bool
	// sentBatches are those of the request in flight.
	sentBatches []batch
	// isSuspended says that no node lists the service, so that it gets no request.
	isSuspended bool
	// skipsFlush says that no close waits for the batches of this suspended destination. Its timeout would start a flushPause for the other services too.
	skipsFlush bool
	// retained has the requests that the process with processID has acknowledged, and may not have stored.
	retained  []retainedRequest
	processID uint64
	// requestTime is the start of the latest request.
	requestTime time.Time
}

// acceptsName also keeps a database's content from a service whose certificate could not read it.
func (d *destination) acceptsName(name string) bool {
	return strings.HasPrefix(name, d.service.NamePrefix) && d.peer.CanAccess(placement.GetDatabaseName(name))
}

// tryUpdateAddress reports whether service is that of d, possibly after a restart.
func (d *destination) tryUpdateAddress(service wire.BackupService) bool {
	address := service.Address
	if service.Address = d.service.Address; service != d.service {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.address, d.isSuspended, d.skipsFlush, d.suspensionTime = address, false, false, time.Time{}
	for index := range d.batches {
		if resumed := &d.batches[index]; resumed.isReleased {
			resumed.isReleased = false
			resumed.queue.unsentCount.Add(1)
		}
	}
	return true
}

func (d *destination) getSize() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.size
}

func (d *destination) addBatches(batches []batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, added := range batches {
		if added.isReleased = d.skipsFlush; !added.isReleased {
			added.queue.unsentCount.Add(1)
		}
		d.batches, d.size = append(d.batches, added), d.size+added.size
	}
}

// returnBatches undoes takeBatches.
func (d *destination) returnBatches(batches []batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, returned := range batches {
		d.size += returned.size
	}
	d.batches, d.sentBatches = slices.Concat(batches, d.batches), nil
}

// removeBatches returns all but those of the request in flight, also the retained ones. The caller must release them.
func (d *destination) removeBatches() (batches []batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.requeueRetainedLocked()
	batches, d.batches, d.size = d.batches, nil, 0
	return batches
}

// copyBatches returns released copies of all that the service may not have stored.
func (d *destination) copyBatches() (batches []batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, request := range d.retained {
		batches = append(batches, request.batches...)
	}
	batches = slices.Concat(batches, d.sentBatches, d.batches)
	for index := range batches {
		batches[index].isReleased = true
	}
	return batches
}

func (d *destination) dropBatches() { releaseBatches(d.removeBatches()) }

func (d *destination) suspendSending() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isSuspended {
		d.isSuspended, d.suspensionTime = true, time.Now()
	}
}

// excludeFromFlush sets skipsFlush until the service is listed again.
func (d *destination) excludeFromFlush() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.skipsFlush = true
	releaseBatches(d.batches)
	for index := range d.batches {
		d.batches[index].isReleased = true
	}
}

// hasWork reports whether d has batches, or may get back those of a request.
func (d *destination) hasWork() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.batches) > 0 || len(d.retained) > 0 || d.isSending
}

func (d *destination) isRequestDueLocked() bool {
	return !d.isSuspended && (len(d.batches) > 0 || len(d.retained) > 0 && time.Since(d.requestTime) >= receiptInterval)
}

func (d *destination) startSending() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isSending && d.isRequestDueLocked() {
		d.isSending = true
		d.forwarder.startTask(d.runSender)
	}
}

// takeBatches returns those of the next request, or ends the sender.
func (d *destination) takeBatches() (batches []batch, isDue bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isSending, d.sentBatches = d.isRequestDueLocked(), nil; !d.isSending {
		return nil, false
	}
	count, size := 0, 0
	for ; count < len(d.batches) && (count == 0 || size+d.batches[count].size <= maxRequestSize); count++ {
		size += d.batches[count].size
	}
	d.sentBatches = slices.Clone(d.batches[:count])
	d.batches, d.size, d.requestTime = slices.Delete(d.batches, 0, count), d.size-size, time.Now()
	return d.sentBatches, true
}

func (d *destination) runSender() {
	client := d.forwarder.client
	for batches, isDue := d.takeBatches(); isDue; batches, isDue = d.takeBatches() {
		logs := make([]wire.ForwardedLog, len(batches))
		for index, sent := range batches {
			logs[index] = sent.ForwardedLog
		}
		startTime := time.Now()
		receipt, err := d.sendLogs(logs)
		// The failures before a pause say nothing about these records.
		if err == nil || startTime.Sub(d.failureTime) > 2*retryTimeout {
			d.failureTime = time.Time{}
		}
		if err == nil {
			d.applyReceipt(receipt, batches)
			releaseBatches(batches)
			continue
		}
		if d.returnBatches(batches); d.failureTime.IsZero() {
			d.failureTime = startTime
		}
		if clock.Sleep(client.GetContext(), retryDelay) != nil {
			d.dropBatches()
		} else if time.Since(d.failureTime) > retryTimeout {
			client.Logger.Warn("cannot forward records to a backup service, which will copy the changed blocks instead", "service", d.service.Member, "error", err)
			d.dropBatches()
			d.failureTime = time.Time{}
		}
	}
}
