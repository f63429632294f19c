package readahead

import (
	"log/slog"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/platform/dutycycle"
)

// Pool has the limits that the trackers of a process share.
type Pool struct {
	// NeighborLimiter limits the blocks that are fetched without any sign that they are about to be read.
	NeighborLimiter *rate.Limiter
	// GetCommitCount returns the number of small commits of the process so far.
	GetCommitCount func() int64

	logger                                               *slog.Logger
	transferBlockCount                                   int
	scanSlots, pageReadSlots, neighborSlots, warmupSlots *semaphore.Weighted
	prefetchPacer                                        prefetchPacer
	scanningVolumes                                      scanningVolumes
}

// NewPool returns a pool whose sequential scans have up to transferCount requests of transferBlockCount blocks in flight.
func NewPool(transferCount int64, transferBlockCount int, logger *slog.Logger) *Pool {
	return &Pool{
		NeighborLimiter:    rate.NewLimiter(neighborBlockRate, neighborBlockBurst),
		GetCommitCount:     func() int64 { return 0 },
		logger:             logger,
		transferBlockCount: transferBlockCount,
		scanSlots:          semaphore.NewWeighted(transferCount),
		pageReadSlots:      semaphore.NewWeighted(maxPageReadCount),
		neighborSlots:      semaphore.NewWeighted(maxNeighborRequestCount),
		warmupSlots:        semaphore.NewWeighted(maxWarmupRequestCount),
		prefetchPacer:      prefetchPacer{limiter: dutycycle.NewLimiter(prefetchPauseFactor)},
	}
}

// NewTracker returns the tracker of one open volume.
func (p *Pool) NewTracker(options Options) *Tracker {
	return &Tracker{Options: options, pool: p, pageBlockCount: 1}
}
