package repair

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxSourceDelay keeps a throttled request well within servertiming.MaxAdmissionWait for those behind it.
const maxSourceDelay = 500 * time.Millisecond

// ReadChanges answers a peer's request. The peer cannot see this node's latency, so the pages of a
// full copy wait for this node's share. Those of a later pass do not, since it must fit between two batches.
func (r *Repairer) ReadChanges(ctx context.Context, request *wire.ReadChanges) (*wire.ChangePage, error) {
	if request.Since > 0 {
		return r.store.ReadChanges(request)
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
