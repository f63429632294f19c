package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

const (
	// readCacheShare is the part of a node's cache limit that its own cache gets. The page cache gets the rest.
	readCacheShare = 0.85
	// readCacheTolerance is the change of a node's files after which its cache is resized.
	readCacheTolerance = 0.05
	readCacheGauge     = "shard_read_cache_bytes"
	// readCacheUnit is too small for a cache to hold a page.
	readCacheUnit = 4096
	// maxReadCacheFetchCount answers with another size fail the run, whose figures would be too good.
	maxReadCacheFetchCount = 40
)

// readCacheLimiter adapts read_cache_mib of one node to the size of its files.
type readCacheLimiter struct {
	configPath, metricsAddress string
	// requestedSize is in the node's configuration, and reportedSize in its metrics.
	requestedSize, reportedSize float64
	// nextFetchTime limits the requests for metrics, which cost the node CPU time.
	nextFetchTime time.Time
	// fetchCount counts the node's answers since the last change of requestedSize.
	fetchCount int
	// lacksCache is set for a release without a read cache.
	lacksCache bool
}

// applyLimit gives the read cache its share of maxSize bytes. It returns the size that the cache may have now.
func (l *readCacheLimiter) applyLimit(ctx context.Context, maxSize float64) (float64, error) {
	if !l.lacksCache && (l.requestedSize == 0 || l.reportedSize != l.requestedSize) && time.Now().After(l.nextFetchTime) {
		counters := fetchCounters(ctx, l.metricsAddress)
		if _, isRecovered := counters["shard_folds"]; !isRecovered {
			return max(l.reportedSize, l.requestedSize), nil
		}
		size, hasCache := counters[readCacheGauge]
		l.reportedSize, l.lacksCache = size, !hasCache
		if l.fetchCount++; l.fetchCount > maxReadCacheFetchCount && size != l.requestedSize {
			return 0, fmt.Errorf("%s is %.0f, expected %.0f from read_cache_mib", readCacheGauge, size, l.requestedSize)
		}
	}
	var err error
	size := max(math.Floor(readCacheShare*maxSize/readCacheUnit), 1) * readCacheUnit
	if isApplied := l.requestedSize == 0 || l.reportedSize == l.requestedSize; isApplied && !l.lacksCache && math.Abs(size-l.requestedSize) > readCacheTolerance*size {
		l.fetchCount, l.nextFetchTime = 0, time.Now().Add(servertiming.MonitorListInterval)
		l.requestedSize, err = size, setConfigField(l.configPath, "read_cache_mib", size/(1<<20))
	}
	return max(l.reportedSize, l.requestedSize), err
}
