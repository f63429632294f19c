package readahead

import (
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/platform/dutycycle"
)

// The measurements behind these limits are in journal/fleet-plans.md.
const (
	// From minPacedCommitsPerMiss commits for each miss on, a faster prefetch would delay more transactions than it saves misses.
	minPacedCommitsPerMiss = 32
	// missSmoothing is the inverse weight of one miss in that ratio.
	missSmoothing = 8
	// The pause after a paced request is prefetchPauseFactor times its latency.
	prefetchPauseFactor = 7
)

// prefetchPacer spaces the requests that load a large working set while the process mostly commits.
// Their replies would otherwise queue in front of every acknowledgement. A later miss resumes the queue, so it needs no timer.
type prefetchPacer struct {
	// lastCommitCount is the result of Pool.GetCommitCount at the latest miss.
	lastCommitCount atomic.Int64
	// scaledCommitsPerMiss is missSmoothing times the moving average. It may lose a concurrent update.
	scaledCommitsPerMiss atomic.Int64
	limiter              *dutycycle.Limiter
}

func (p *prefetchPacer) countMiss(commitCount int64) {
	// The limit lets a few consecutive misses outweigh a long time without any.
	increase := min(max(commitCount-p.lastCommitCount.Swap(commitCount), 0), missSmoothing*minPacedCommitsPerMiss)
	scaled := p.scaledCommitsPerMiss.Load()
	p.scaledCommitsPerMiss.Store(scaled - scaled/missSmoothing + increase)
}

func (p *prefetchPacer) isActive() bool {
	return p.scaledCommitsPerMiss.Load() >= missSmoothing*minPacedCommitsPerMiss
}
