package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// scrubRate limits the bytes per second that the scrubber reads.
	scrubRate = 8 << 20
	// minScrubCharge accounts for opening the file of a small shard.
	minScrubCharge = 128 << 10
	// scrubBurstSize is the charge between two waits. A wake-up costs more CPU time than a small shard.
	scrubBurstSize = 3 << 20
	// The pause after a pass is scrubPauseFactor times its duration, up to maxScrubPause,
	// so that a node with little data is mostly idle.
	scrubPauseFactor = 10
	maxScrubPause    = 24 * time.Hour
)

type scrubber struct {
	*Repairer
	limiter *rate.Limiter
	// charge is the size that the limiter has not paid for yet.
	charge int
}

// runScrubber verifies every block again and again. The store reports what it finds to the rounds.
func (r *Repairer) runScrubber(ctx context.Context) {
	s, random := &scrubber{Repairer: r, limiter: rate.NewLimiter(scrubRate, wire.MaxPayloadSize)}, rand.New(rand.NewPCG(r.options.Seed, 1))
	for pause := r.options.ScrubPause; clock.Sleep(ctx, pause) == nil; {
		start := time.Now()
		// A pass takes weeks on a large disk. In a fixed order, restarts would starve the last groups.
		groups := r.store.ListGroups()
		random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		for group := range slices.Chunk(groups, 1) {
			for _, state := range r.store.ListShards(group) {
				if state.BlockCount > 0 && ctx.Err() == nil {
					s.scrubShard(ctx, shardstore.GetKey(&state))
				}
			}
		}
		pause = max(r.options.ScrubPause, min(scrubPauseFactor*time.Since(start), maxScrubPause))
	}
}

func (s *scrubber) scrubShard(ctx context.Context, key shardstore.Key) {
	for block, blockCount := uint64(0), -1; blockCount != 0; {
		var err error
		if block, blockCount, err = s.store.VerifyBlocks(key, block); err != nil {
			s.options.Logger.Warn("scrubbing failed", "database", key.Name, "shard", key.Shard, "error", err)
		}
		size := blockCount * placement.BlockSize
		s.scrubbedBytes.Add(uint64(size))
		if s.charge += max(size, minScrubCharge); s.charge >= scrubBurstSize {
			if s.limiter.WaitN(ctx, s.charge) != nil {
				return
			}
			s.charge = 0
		}
	}
}
