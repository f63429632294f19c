package logwriter

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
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
	// A hedge was premature if the late copy is acknowledged within prematureFactor times the hedge delay.
	prematureFactor = 4
	// maxJitterFactor times the typical latency of a write bounds the jitter margin.
	maxJitterFactor = 8
	// probeSpacingFactor times that latency separates the probes of a node, so that they stay a small share of slow writes.
	probeSpacingFactor = 32
)

func getHedgeDelay(acknowledgementLatency time.Duration) time.Duration {
	return 2*acknowledgementLatency + timing.HedgeMargin
}

// computeExpectedLatencyLocked returns how long c takes if its node is as fast as those that have acknowledged, which may be in a nearer zone.
func (r *round) computeExpectedLatencyLocked(c *memberCopy) time.Duration {
	return max(r.latestLatency, r.serviceTime+c.baseline)
}

// chooseAdditionsLocked replaces failed and late copies.
func (r *round) chooseAdditionsLocked(elapsed time.Duration) []*memberCopy {
	// expected lists the members that have acknowledged, or should soon.
	expected := r.appendHoldersLocked(make([]placement.NodeID, 0, placement.MaxMemberCount))
	lateCount := 0
	for index := range r.copies {
		switch c := &r.copies[index]; {
		case c.state != copyPending || c.isHedged:
		case r.startHedgeLocked(c, elapsed):
			lateCount++
		default:
			expected = append(expected, c.member.Node)
		}
	}
	var additions []*memberCopy
	for _, state := range []copyState{copyUnsent, copyFailed} {
		for index := range r.copies {
			c := &r.copies[index]
			// The pause before a resend grows with the age of the round.
			isDue := c.state == state && (state == copyUnsent || elapsed > c.sendTime+min(c.sendTime/2, timing.MaxRetryDelay))
			if isDue && (len(expected) < placement.ReplicaCount || !r.isDurable(expected) && r.isDurable(append(expected, c.member.Node))) {
				additions, expected = append(additions, c), append(expected, c.member.Node)
			}
		}
	}
	for _, c := range additions {
		c.state, c.sendTime, c.isHedged, c.hedgeDelay = copyPending, elapsed, false, 0
	}
	if hedgeCount := min(lateCount, len(additions)); hedgeCount > 0 {
		for _, part := range r.parts {
			part.writer.hedgeCount.Add(uint64(hedgeCount))
		}
	}
	return additions
}

// startHedgeLocked reports whether the pending copy c is so late that another member replaces it.
func (r *round) startHedgeLocked(c *memberCopy, elapsed time.Duration) bool {
	delay := getHedgeDelay(r.computeExpectedLatencyLocked(c)) + min(r.getJitter().GetMargin(), r.getMaxJitterMargin())
	credit := &r.stream.shared.hedgeCredit
	hasCredit := credit.Load() >= hedgeCost
	if !hasCredit {
		delay *= unbudgetedFactor
	}
	// A standby gets at least half of the time between the latest acknowledgement and the timeout.
	delay = min(delay, r.latestLatency+timing.MaxHedgeWait, (r.latestLatency+timing.OperationTimeout)/2)
	if r.acknowledgementCount == 0 {
		// The standbys are too few for a quorum, so their copies mostly add to an overload.
		delay = timing.TransferResendTimeout
	}
	if elapsed-c.sendTime < delay || r.acknowledgementCount == 0 && !hasCredit {
		return false
	}
	if c.isHedged, c.hedgeDelay = true, elapsed-c.sendTime; hasCredit {
		credit.Add(-hedgeCost)
	}
	return true
}

// recordLatencyLocked learns from the acknowledgement of c, which the round has not counted yet.
func (r *round) recordLatencyLocked(c *memberCopy, latency time.Duration) {
	if latency < prematureFactor*c.hedgeDelay && r.acknowledgementCount > 0 {
		r.getJitter().CountPrematureHedge(r.getMaxJitterMargin())
	}
	if r.class == transport.ClassCommit {
		c.peer.Appends.RecordAcknowledgement(latency, r.isTimelyLocked(c, latency))
	}
}

// isTimelyLocked is stricter than the hedge delay, because only several equal results in a row have an effect.
func (r *round) isTimelyLocked(c *memberCopy, latency time.Duration) bool {
	return r.acknowledgementCount == 0 || latency < r.computeExpectedLatencyLocked(c)*3/2+timing.HedgeMargin
}

func (r *round) getJitter() *cluster.JitterMargin { return &r.stream.client.JitterMargins[r.class] }

func (r *round) getMaxJitterMargin() time.Duration {
	return maxJitterFactor * r.stream.getTypicalLatency(r.class)
}

// getProbeInterval is shortest if the copy at index is sent anyway, as after an outage in which all members have failed.
func (r *round) getProbeInterval(index int) time.Duration {
	if index < placement.ReplicaCount {
		return timing.ProbeInterval
	}
	return max(timing.ProbeInterval, probeSpacingFactor*r.stream.getTypicalLatency(r.class))
}
