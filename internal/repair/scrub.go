package repair

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/store/shardstore"
)

// minScrubCharge accounts for opening the file of a small shard.
const minScrubCharge = 128 << 10

// runScrubber verifies every block again and again. The store reports what it finds to the rounds.
func (r *Repairer) runScrubber(ctx context.Context) {
	limiter, random := newLimiter(r.options.ScrubRate), rand.New(rand.NewPCG(r.options.Seed, 1))
	for sleepFor(ctx, r.options.ScrubPause); ctx.Err() == nil; sleepFor(ctx, r.options.ScrubPause) {
		// A pass takes weeks on a large disk. In a fixed order, restarts would starve the last groups.
		groups := r.store.ListGroups()
		random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		for group := range slices.Chunk(groups, 1) {
			for _, state := range r.store.ListShards(group) {
				if state.BlockCount > 0 && ctx.Err() == nil {
					r.scrubShard(ctx, limiter, shardstore.GetKey(&state))
				}
			}
		}
	}
}

func (r *Repairer) scrubShard(ctx context.Context, limiter *rate.Limiter, key shardstore.Key) {
	for block := uint64(0); ; {
		nextBlock, blockCount, err := r.store.VerifyBlocks(key, block)
		if err != nil {
			r.options.Logger.Warn("scrubbing failed", "database", key.Name, "block", block, "error", err)
		}
		size := blockCount * placement.BlockSize
		r.scrubbedBytes.Add(uint64(size))
		if blockCount == 0 || limiter.WaitN(ctx, max(size, minScrubCharge)) != nil {
			return
		}
		block = nextBlock
	}
}
