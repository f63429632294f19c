package engine

import (
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// StartRead serves a cache miss without a goroutine, and never blocks. If it returns false, c needs ServeCall.
// Otherwise the transport flushes batch, and answers SQLiteOK when waiter is called, which may have happened already.
//
// The page only goes to the cache. The glue reads it there, with all its checks of the lease, the snapshot
// and the transaction's own writes, and calls again without the flag of engineabi.OpRead if that fails.
func (s *Session) StartRead(c Call, waiter volume.FetchWaiter, batch *transport.SendBatch) (isStarted bool) {
	if c.Operation != engineabi.OpRead || !c.getFlag() {
		return false
	}
	defer panics.Recover(func(err error) { GetLogger().Error("cannot start a read", "offset", c.Offset, "error", err) })
	f := s.files.getValue(c.Handle)
	if f.database.isReader || f.predictor != nil && f.predictor.IsAwaitingRead() || f.prefetcher.MayBlock(f.countUnreportedPages()) {
		return false
	}
	f.reportReads()
	f.prefetcher.PrepareRead(f.database.volume.GetReadAhead(), c.Offset)
	// Neither f nor c may be accessed once the fetch has started.
	c.Result, f.fetchedOffset = 1, c.Offset
	if f.database.volume.StartFetch(&f.asyncFetch, c.Offset, int(c.PayloadSize), waiter, batch) {
		return true
	}
	c.Result, f.fetchedOffset = 0, 0
	return false
}
