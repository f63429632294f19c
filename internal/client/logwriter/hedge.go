package logwriter

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// Every write earns one credit and a hedge spends hedgeCost, so hedges add at
	// most a tenth to the writes. Without credit, the delay is unbudgetedFactor times longer.
	hedgeCost        = 10
	maxHedgeCredit   = 512 * hedgeCost
	unbudgetedFactor = 16
)

func getHedgeDelay(acknowledgementLatency time.Duration) time.Duration {
	return 2*acknowledgementLatency + timing.HedgeMargin
}

// chooseAdditionsLocked replaces failed and late copies.
func (r *round) chooseAdditionsLocked(elapsed time.Duration) []*memberCopy {
	missingCount := placement.ReplicaCount - r.acknowledgementCount
	for index := range r.copies {
		if c := &r.copies[index]; c.state == copyPending && !c.isHedged && !r.startHedgeLocked(c, elapsed) {
			missingCount--
		}
	}
	var additions []*memberCopy
	for _, state := range []copyState{copyUnsent, copyFailed} {
		for index := range r.copies {
			c := &r.copies[index]
			// The pause before a resend grows with the age of the round.
			if len(additions) < missingCount && c.state == state && (state == copyUnsent || elapsed > c.sendTime+min(c.sendTime/2, timing.MaxRetryDelay)) {
				additions = append(additions, c)
			}
		}
	}
	for _, c := range additions {
		c.state, c.sendTime, c.isHedged = copyPending, elapsed, false
	}
	return additions
}

// startHedgeLocked reports whether the pending copy c is so late that another member replaces it.
func (r *round) startHedgeLocked(c *memberCopy, elapsed time.Duration) bool {
	delay := getHedgeDelay(r.latestLatency)
	credit := &r.stream.shared.hedgeCredit
	hasCredit := credit.Load() >= hedgeCost
	switch {
	case r.acknowledgementCount == 0 && r.class == transport.ClassBulk:
		delay = timing.TransferResendTimeout
	case r.acknowledgementCount == 0:
		delay = timing.FirstAttemptTimeout
	case !hasCredit:
		delay *= unbudgetedFactor
	}
	if elapsed-c.sendTime < delay {
		return false
	}
	if c.isHedged = true; hasCredit {
		credit.Add(-hedgeCost)
	}
	for _, part := range r.parts {
		part.writer.hedgeCount.Add(1)
	}
	return true
}
