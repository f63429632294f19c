package forwarder

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A service acknowledges records before it has stored them. So a destination retains them until
// a receipt says that the bucket has them, and sends them again if the service has ended before that.

// receiptInterval is the time after which a destination with retained batches sends an empty request, for its receipt.
const receiptInterval = time.Second

// retainedRequest has the batches of an acknowledged request. They have been released.
type retainedRequest struct {
	bundleNumber uint64
	batches      []batch
}

// applyReceipt follows the acknowledgement of batches. receipt is nil for a service of release 0.3.0.
func (d *destination) applyReceipt(receipt *wire.ForwardReceipt, batches []batch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if receipt == nil || receipt.ProcessID != d.processID {
		d.requeueRetainedLocked()
	}
	if receipt == nil {
		return
	}
	if d.processID = receipt.ProcessID; len(batches) > 0 {
		d.retained = append(d.retained, retainedRequest{receipt.BundleNumber, batches})
	}
	d.retained = slices.DeleteFunc(d.retained, func(request retainedRequest) bool { return request.bundleNumber <= receipt.StoredBundleNumber })
}

func (d *destination) requeueRetainedLocked() {
	var batches []batch
	for _, request := range d.retained {
		batches = append(batches, request.batches...)
	}
	for _, requeued := range batches {
		requeued.queue.unsentCount.Add(1)
		d.size += requeued.size
	}
	d.batches, d.retained = append(batches, d.batches...), nil
}

// trimRetained forgets the oldest retained batches beyond maxSize bytes, and returns the size of the others.
func (d *destination) trimRetained(maxSize int) (size int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, request := range slices.Backward(d.retained) {
		requestSize := 0
		for _, retained := range request.batches {
			requestSize += retained.size
		}
		if size+requestSize > maxSize {
			d.retained = slices.Delete(d.retained, 0, index+1)
			break
		}
		size += requestSize
	}
	return size
}
