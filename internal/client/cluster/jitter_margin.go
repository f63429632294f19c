package cluster

import (
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
)

// A premature hedge raises the margin by 1/marginGrowthDivisor, and every write lowers it
// by 1/marginDecayDivisor. It is therefore stable when about one write in 120 has such a hedge.
const (
	marginGrowthDivisor = 8
	marginDecayDivisor  = 1024
)

// JitterMargin is the time by which healthy nodes differ, beyond timing.HedgeMargin.
// It may lose a concurrent update, and writes nothing while it is 0.
type JitterMargin struct{ margin atomic.Int64 }

// GetMargin returns the current estimate.
func (j *JitterMargin) GetMargin() time.Duration { return time.Duration(j.margin.Load()) }

// CountWrite lowers the margin.
func (j *JitterMargin) CountWrite() {
	if margin := j.GetMargin(); margin > 0 {
		j.margin.Store(int64(max(margin-(margin+timing.HedgeMargin)/marginDecayDivisor, 0)))
	}
}

// CountPrematureHedge raises the margin, to at most limit.
func (j *JitterMargin) CountPrematureHedge(limit time.Duration) {
	margin := j.GetMargin()
	j.margin.Store(int64(min(margin+(margin+timing.HedgeMargin)/marginGrowthDivisor, limit)))
}
