package volume

import (
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
)

// SharedState lets code outside the Go runtime read a volume's cached blocks, until Close.
// sqlitevfs/cache.h depends on its layout.
type SharedState struct {
	Cache                         *blockcache.SharedIndex
	CacheNamespace, CacheHitCount *atomic.Uint64
	Size, LeaseDeadline           *atomic.Int64
}

// GetSharedState returns addresses that stay the same for the life of v.
func (v *Volume) GetSharedState() SharedState {
	return SharedState{v.state.cache.GetSharedIndex(), &v.state.namespace, &v.counters.cacheHits, &v.state.size, v.session.GetReadDeadline()}
}

// PeekAt reports whether it has filled p from the cache alone. It counts as no read.
func (v *Volume) PeekAt(p []byte, offset int64) bool {
	for part := range splitSegments(p, offset) {
		if !v.state.cache.Inspect(v.state.getKey(part.block), part.copyFrom) {
			return false
		}
	}
	return true
}

// ReportPrefetchedRead continues read-ahead after the first read of a prefetched block through SharedState.
// It returns the window in blocks of the sequential scan that the read continues, or 0.
func (v *Volume) ReportPrefetchedRead(block uint64) (windowBlockCount int) {
	return v.reader.readAhead.recordPrefetchedRead(block)
}
