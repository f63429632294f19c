package logwriter

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// handleRefusals passes the refusals in reply to their writers, and returns those that an acknowledgement lists.
func (r *round) handleRefusals(node placement.NodeID, reply *wire.Reply) (refusals []wire.Refusal) {
	if result, isResult := reply.Body.(*wire.AppendResult); isResult {
		refusals = result.Refusals
		for _, index := range result.HandoverIndexes {
			r.progress[index].writer.lease.NotifyHandoverRequest()
		}
	} else if reply.Status == wire.StatusOK {
		return nil
	}
	r.stream.client.ObserveClock(node, reply)
	for index := range r.progress {
		status := reply.Status
		if refusalIndex := slices.IndexFunc(refusals, func(refusal wire.Refusal) bool { return int(refusal.Index) == index }); refusalIndex >= 0 {
			status = refusals[refusalIndex].Status
		}
		if part := &r.progress[index]; part.epoch == part.writer.lease.GetEpoch() {
			part.writer.lease.HandleRefusal(status)
		}
	}
	return refusals
}

// Complete implements transport.Completion.
func (c *memberCopy) Complete(reply *wire.Reply, err error) {
	r := c.round
	elapsed := time.Since(r.start)
	r.stream.client.ObserveReply(c.member.Node, reply, err)
	if err == nil {
		err = wire.CheckRefusals(reply, len(r.progress))
	}
	var refusals []wire.Refusal
	if err == nil {
		refusals, err = r.handleRefusals(c.member.Node, reply), reply.GetError()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latency := elapsed - c.sendTime
	c.recordHealthLocked(latency, err)
	if r.isFinished {
		return
	}
	if c.err = err; err != nil {
		c.state = copyFailed
		r.isNotified = true
		r.signal.Notify()
		return
	}
	for _, refusal := range refusals {
		part := &r.progress[refusal.Index]
		part.refusingNodes = append(part.refusingNodes, c.member.Node)
	}
	c.state, r.latestLatency = copyAcknowledged, max(r.latestLatency, latency)
	r.serviceTime = max(r.serviceTime, latency-c.baseline)
	if r.acknowledgementCount++; r.hasQuorumLocked(elapsed) {
		r.isNotified = true
		r.signal.Notify()
	}
}

func (c *memberCopy) recordHealthLocked(latency time.Duration, err error) {
	switch wire.GetStatus(err) {
	case wire.StatusOK:
		if c.round.class == transport.ClassCommit {
			c.peer.AppendLatencies.AddSample(latency)
		}
		c.round.view.ObserveRoundTrip(c.member.Node, latency)
		c.round.recordLatencyLocked(c, latency)
		if latency < timing.TwoCopyTimeout {
			cluster.SetFlag(&c.peer.MissesAppends, false)
		}
	case wire.StatusStaleGeneration, wire.StatusStaleEpoch, wire.StatusLeaseExpired, wire.StatusDeadlineExpired, wire.StatusStaleReading, wire.StatusConflict,
		wire.StatusSizeLimit:
		// These refusals concern the writer, not the node.
	default:
		latency = timing.FailurePenalty
		c.peer.Appends.RecordLateness(latency)
	}
	if c.isProbe {
		c.isProbe = false
		c.peer.Appends.FinishProbe(latency, err == nil && c.round.isTimelyLocked(c, latency))
	}
}
