package shardstore

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// The dense runs of a shard are folded at minDenseFoldSize bytes, or at 1/denseFoldDivisor of the shard if that is more.
	minDenseFoldSize = 2 << 20
	denseFoldDivisor = 64
	// denseFoldTimeout bounds the delay of a part's reply.
	denseFoldTimeout = 250 * time.Millisecond
)

// isDense reports whether the deltas replace at least half of the bytes from their first block to their last.
func (r *run) isDense() bool { return 2*len(r.deltas) >= int(r.getEnd()-r.index[0].slot)*blockSize }

// needsDenseFold has a lower threshold between two batches, because live entries keep the dead ones after them in the log.
func (h *shard) needsDenseFold() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	denseSize, threshold := 0, max(minDenseFoldSize, int(h.header.FileExtent)*blockSize/denseFoldDivisor)
	for _, r := range h.runs {
		if r.isDense() {
			denseSize += len(r.deltas)
		}
	}
	return denseSize >= threshold || h.header.AppliedLSN == h.header.MaxWrittenLSN && denseSize >= threshold/4
}

// foldDenseRuns follows each part of a large batch, and makes the batch keep pace with the folds. Dense runs, as VACUUM
// writes them, gain nothing in the write buffer, and would be a third copy on the disk beside the shard file and the chunks.
func (s *Store) foldDenseRuns(shard *shard, part *wire.ShardPart) {
	if part.Index == 0 || !shard.needsDenseFold() || shard.isScheduled.Swap(true) {
		return
	}
	done := make(chan struct{})
	s.tasks.Go(func() {
		defer close(done)
		shard.fileWaiterCount.Add(1)
		for shard.needsDenseFold() {
			if err := s.foldShard(context.Background(), shard, false); err != nil {
				s.options.Logger.Warn("fold failed", "error", err)
				break
			}
		}
		shard.fileWaiterCount.Add(-1)
		shard.isScheduled.Store(false)
		s.requestFolds()
	})
	select {
	case <-done:
	case <-time.After(denseFoldTimeout):
	}
}
