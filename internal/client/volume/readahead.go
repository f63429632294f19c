package volume

import (
	"context"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/readahead"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// recentBlockLister is the method of quorum.Session that the warm-up uses if the session has it.
type recentBlockLister interface {
	ListRecentBlocks(context.Context, placement.ShardIndex) []uint64
}

// listChangedBlocks returns the blocks that have inline deltas, in ascending order.
func (o *memtable) listChangedBlocks() (blocks []uint64) {
	for _, l := range append(slices.Clone(o.sealedLayers), o.activeLayer) {
		if l != nil {
			blocks = slices.AppendSeq(blocks, maps.Keys(l.getLatestChanges()))
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

// GetReadAhead returns the tracker that prefetches blocks for ReadAt.
func (v *Volume) GetReadAhead() *readahead.Tracker { return v.reader.readAhead }

// The remaining methods implement readahead.Source.

func (r *reader) IsClosed() bool { return r.isClosed.Load() }

func (r *reader) CountBlocks() uint64 { return r.state.countBlocks() }

func (r *reader) IsCached(block uint64) bool { return r.state.cache.Contains(r.state.getKey(block)) }

func (r *reader) PrefetchBlocks(blocks blockset.Set) error { return r.fetchMissing(blocks, fetchAhead) }

func (r *reader) SpeculateBlocks(blocks blockset.Set) error {
	return r.fetchMissing(blocks, fetchSpeculative)
}

// fetchMissing omits the cached blocks at both ends of a range.
func (r *reader) fetchMissing(blocks blockset.Set, mode fetchMode) (err error) {
	defer panics.Capture(&err)
	for blocks.List == nil && blocks.First < blocks.End && r.IsCached(blocks.First) {
		blocks.First++
	}
	for blocks.List == nil && blocks.First < blocks.End && r.IsCached(blocks.End-1) {
		blocks.End--
	}
	return r.fetchBlocks(blocks, blockset.Range{}, mode, func(uint64, []byte) {})
}

func (r *reader) ListRecentBlocks(shard placement.ShardIndex) []uint64 {
	if lister, isLister := r.session.(recentBlockLister); isLister {
		return lister.ListRecentBlocks(r.ctx, shard)
	}
	return nil
}

func (r *reader) ReserveBlocks(blockCount, pendingCount int) bool {
	return r.manager.cacheSizer.reserveBlocks(r.state.cache, blockCount, pendingCount)
}

func (r *reader) GetProbationBlockCount() int { return r.state.cache.GetProbationBlockCount() }

func (r *reader) GetMaxBlockCount() int { return int(r.state.cache.GetMaxSize() / blockSize) }

func (r *reader) CountOpenVolumes() int { return int(r.manager.openCount.Load()) }

func (r *reader) PeekAt(p []byte, offset int64) bool {
	for part := range splitSegments(p, offset) {
		if !r.state.cache.Inspect(r.state.getKey(part.block), part.copyFrom) {
			return false
		}
	}
	return true
}
