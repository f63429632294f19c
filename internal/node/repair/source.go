package repair

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxSourceDelay keeps a throttled request well within servertiming.MaxAdmissionWait for those behind it.
	maxSourceDelay = 500 * time.Millisecond
	// receiversPerSource multiplies the guaranteed rate of a source. The busiest of 120 nodes is one of two sources for six groups of a lost node.
	receiversPerSource = 3
)

// isSourceOfMissingCopies gives all requests the guaranteed rate, since those of rebalancing would otherwise delay the others in the same queue.
func (r *Repairer) isSourceOfMissingCopies() bool {
	requestTime := r.missingRequestTime.Load()
	return requestTime != nil && time.Since(*requestTime) <= maxSourceDelay
}

// ReadChanges answers a peer's request. The peer cannot see this node's latency, so the pages of a
// full copy wait for this node's throttle. Those of a later pass do not, since it must fit between two batches.
func (r *Repairer) ReadChanges(ctx context.Context, request *wire.ReadChanges) (*wire.ChangePage, error) {
	if request.Since > 0 {
		return r.store.ReadChanges(request)
	}
	if !request.IsRebalancing {
		r.missingRequestTime.Store(new(time.Now()))
	}
	ctx, cancel := context.WithTimeout(ctx, maxSourceDelay)
	defer cancel()
	reserved, waitErr := r.sourceThrottle.reservePage(ctx)
	start := time.Now()
	page, err := r.store.ReadChanges(request)
	// A page that has timed out is not charged, so that the delay cannot accumulate.
	if err == nil && waitErr == nil {
		r.sourceThrottle.finishPage(reserved, len(page.Deltas), time.Since(start))
	}
	return page, err
}
