package volume

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A reader whose next records a checkpoint has trimmed starts an empty cachedVersion, although most blocks of its previous one
// are unchanged. One request for their digests in a stripe shows which. See journal/client-miss-path.md.

// minRevalidatedBlockCount is the number of misses that take as long as that request.
const minRevalidatedBlockCount = 8

// addStripe notes that namespace has a block of the stripe that starts at firstBlock.
func (g *readerGroup) addStripe(firstBlock, namespace uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.namespacesByStripe[firstBlock] == 0 {
		g.namespacesByStripe[firstBlock] = namespace
	}
}

// claimStripe returns an earlier namespace with blocks of the stripe, and whether a version still has it. It returns 0 to a second call.
func (g *readerGroup) claimStripe(firstBlock, namespace uint64) (source uint64, isInUse bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if source = g.namespacesByStripe[firstBlock]; source >= namespace {
		return 0, false
	}
	g.namespacesByStripe[firstBlock] = namespace
	return source, slices.ContainsFunc(g.versions, func(version *cachedVersion) bool { return version.namespace == source })
}

// revalidateStripe caches those blocks of an earlier version that are in the stripe of missedBlock and still current. After a failure they stay uncached.
func (r *reader) revalidateStripe(missedBlock uint64) {
	stripe, cache := r.findChecksumRange(missedBlock), r.state.cache
	source, isInUse := r.state.readerGroup.claimStripe(stripe.First, r.state.namespace.Load())
	var candidates []uint64
	for block := stripe.First; source != 0 && block < min(stripe.End, r.CountBlocks()); block++ {
		if cache.Contains(blockcache.Key{Namespace: source, Block: block}) && !r.IsCached(block) {
			candidates = append(candidates, block)
		}
	}
	if len(candidates) < minRevalidatedBlockCount {
		return
	}
	defer r.meter.StartRead().FinishWait()
	ctx, cancel := context.WithTimeout(r.ctx, timing.RevalidationTimeout)
	defer cancel()
	head, _ := r.state.getHead()
	attempt := fetch{reader: r, snapshot: snapshot{head: head}, missed: stripe}
	digests, err := r.listKnownDigests(ctx, blockset.WrapList(candidates))
	if err != nil {
		return
	}
	content := make([]byte, blockSize)
	for index, block := range candidates {
		key := blockcache.Key{Namespace: source, Block: block}
		priority, isFound := cache.Visit(key, func(cached []byte) { copy(content, cached) })
		if !isInUse {
			cache.Remove(key)
		}
		if isFound && wire.ComputeBlockDigest(content) == digests[index] {
			r.state.mutex.Lock()
			attempt.cacheBlockLocked(block, content, max(priority, blockcache.UsedOnce))
			r.state.mutex.Unlock()
		}
	}
}
