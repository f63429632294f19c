package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// By default a pass takes at most maxPassDuration, and reads at least minScrubRate bytes per second.
	// With maxScrubPause, that leaves one day of each week for downtime and for a busy disk.
	maxPassDuration = 5 * 24 * time.Hour
	minScrubRate    = 8 << 20
	// minScrubCharge accounts for opening the file of a small shard.
	minScrubCharge = 128 << 10
	// scrubBurstSize is the charge between two waits. A wake-up costs more CPU time than a small shard.
	scrubBurstSize = 3 << 20
	// The pause after a pass is scrubPauseFactor times its duration, up to maxScrubPause,
	// so that a node with little data is mostly idle.
	scrubPauseFactor = 10
	maxScrubPause    = 24 * time.Hour
	// scrubSaveInterval is the work that a restart repeats. A shorter pass writes nothing.
	scrubSaveInterval = time.Minute
)

type scrubber struct {
	*Repairer
	limiter *rate.Limiter
	// charge is the size that the limiter has not paid for yet.
	charge                  int
	position, savedPosition scrubPosition
	saveTime                time.Time
}

// runScrubber verifies every block again and again. The store reports what it finds to the rounds.
func (r *Repairer) runScrubber(ctx context.Context) {
	position := decodeScrubPosition(r.options.ScrubPosition)
	s := &scrubber{Repairer: r, limiter: rate.NewLimiter(minScrubRate, wire.MaxPayloadSize), position: position, savedPosition: position}
	for pause := r.options.ScrubPause; clock.Sleep(ctx, pause) == nil; {
		start := time.Now()
		s.finishPass(ctx)
		pause = max(r.options.ScrubPause, min(scrubPauseFactor*time.Since(start), maxScrubPause))
	}
}

// finishPass verifies the blocks from position on.
func (s *scrubber) finishPass(ctx context.Context) {
	s.recordProgress()
	for group := range slices.Chunk(s.store.ListGroups(), 1) {
		for _, state := range s.store.ListShards(group) {
			start := scrubPosition{group: group[0], key: shardstore.GetKey(&state)}
			order := start.compareShards(s.position)
			if order > 0 {
				s.position = start
				s.obsolete.addCandidate(state)
			}
			if order >= 0 && state.BlockCount > 0 && s.scrubShard(ctx) != nil {
				return
			}
		}
	}
	s.position = scrubPosition{}
	s.recordProgress()
}

// scrubShard fails only if ctx ends.
func (s *scrubber) scrubShard(ctx context.Context) error {
	for key, blockCount := s.position.key, -1; blockCount != 0; {
		var err error
		if s.position.block, blockCount, err = s.store.VerifyBlocks(key, s.position.block); err != nil {
			s.options.Logger.Warn("scrubbing failed", "database", key.Name, "shard", key.Shard, "error", err)
		}
		size := blockCount * placement.BlockSize
		s.scrubbedBytes.Add(uint64(size))
		if s.charge += max(size, minScrubCharge); s.charge >= scrubBurstSize {
			if err := s.limiter.WaitN(ctx, s.charge); err != nil {
				return err
			}
			if s.charge = 0; time.Since(s.saveTime) >= scrubSaveInterval {
				s.recordProgress()
			}
		}
	}
	return ctx.Err()
}

// recordProgress stores the position if it has changed, and adapts the rate to the size of the node's shards.
func (s *scrubber) recordProgress() {
	s.saveTime = time.Now()
	s.limiter.SetLimit(rate.Limit(cmp.Or(s.options.ScrubRate, computeScrubRate(s.options.Layout, s.store.ListShards(s.store.ListGroups())))))
	if s.position == s.savedPosition {
		return
	}
	if err := s.options.SaveScrubPosition(encodeScrubPosition(s.position)); err != nil {
		s.options.Logger.Warn("cannot store the position of the scrubber", "error", err)
	} else {
		s.savedPosition = s.position
	}
}

// computeScrubRate returns the default rate in bytes per second.
func computeScrubRate(layout placement.Layout, shards []wire.ShardState) int {
	var charge uint64
	for _, state := range shards {
		if state.BlockCount > 0 {
			// The last two reads of a shard are short and empty.
			charge += estimateShardSize(layout, state.BlockCount) + 2*minScrubCharge
		}
	}
	return max(minScrubRate, int(charge/uint64(maxPassDuration/time.Second)))
}

// estimateShardSize returns the mean size in bytes of the shards of a database with blockCount blocks.
func estimateShardSize(layout placement.Layout, blockCount uint64) uint64 {
	size := blockCount * placement.BlockSize
	return size / uint64(max(layout.CountShards(size), 1))
}
