package logwriter

import (
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// latencySmoothing is the inverse weight of one write in stream.typicalLatencies.
const latencySmoothing = 8

func (r *round) isDurable(nodes []placement.NodeID) bool { return r.copyRule.IsDurable(r.group, nodes) }

// appendHoldersLocked appends the members that have acknowledged the write.
func (r *round) appendHoldersLocked(nodes []placement.NodeID) []placement.NodeID {
	for index := range r.copies {
		if c := &r.copies[index]; c.state == copyAcknowledged {
			nodes = append(nodes, c.member.Node)
		}
	}
	return nodes
}

// hasAllCopiesLocked reports whether no further acknowledgement is worth a wait.
func (r *round) hasAllCopiesLocked() bool {
	return r.acknowledgementCount >= placement.ReplicaCount && r.isDurable(r.appendHoldersLocked(make([]placement.NodeID, 0, placement.MaxMemberCount)))
}

// hasQuorumLocked reports whether the write may succeed. Before it settles for two copies or for one rack, it waits for the other members.
func (r *round) hasQuorumLocked(elapsed time.Duration) bool {
	if r.hasAllCopiesLocked() {
		return true
	}
	isAwaited := func(c memberCopy) bool { return c.state != copyAcknowledged && !c.peer.MissesAppends.Load() }
	return r.copyRule.AllowsCommit(r.group, r.appendHoldersLocked(make([]placement.NodeID, 0, placement.MaxMemberCount))) &&
		(!slices.ContainsFunc(r.copies, isAwaited) || elapsed > r.latestLatency+timing.TwoCopyTimeout)
}

// checkProgressLocked returns an error if the round cannot or must not continue.
func (r *round) checkProgressLocked(elapsed time.Duration) error {
	view := r.stream.client.GetView()
	// A later map can also require less of the same generation.
	isSuperseded := view.Groups[r.group.Index].Generation != r.group.Generation ||
		view != r.view && !r.isDurable(r.appendHoldersLocked(nil)) && view.GetCopyRule().IsDurable(r.group, r.appendHoldersLocked(nil))
	for index := range r.progress {
		part := &r.progress[index]
		if err := part.writer.lease.GetFailure(); err != nil {
			return err
		}
		if part.writer.hasUnverifiedContent() {
			return errContentUnverified
		}
		isSuperseded = isSuperseded || part.writer.lease.GetEpoch() != part.epoch
	}
	shortfall := &fanout.ShortfallError{SuccessCount: r.acknowledgementCount, RequiredCount: placement.ReplicaCount, SpareCount: len(r.copies) - r.group.CountMajority()}
	rejectionCount := 0
	for _, c := range r.copies {
		if c.err == nil || c.state == copyAcknowledged {
			continue
		}
		shortfall.Failures = append(shortfall.Failures, fanout.Response{Node: c.member.Node, Err: c.err})
		if errors.Is(c.err, wire.StatusSizeLimit) {
			return shortfall // Further copies could only reach a member that does not know the limit.
		}
		if cluster.IsRejected(c.err) || errors.Is(c.err, wire.StatusDiskFull) && elapsed > timing.FirstAttemptTimeout {
			rejectionCount++
		}
	}
	if rejectionCount > shortfall.SpareCount || r.start.Add(elapsed).After(r.deadline) {
		return cluster.ExplainShortfall(shortfall)
	}
	if isSuperseded {
		return errRoundSuperseded
	}
	return nil
}

// finishRound makes later writes avoid each member that a standby has superseded.
func (r *round) finishRound(hasQuorum bool) (hasPendingCopy bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	hasPendingCopy = slices.ContainsFunc(r.copies, func(c memberCopy) bool { return c.state == copyPending })
	if !hasQuorum {
		return hasPendingCopy
	}
	typicalLatency := &r.stream.typicalLatencies[r.class]
	typicalLatency.Add((int64(r.latestLatency) - typicalLatency.Load()) / latencySmoothing)
	isTwoCopy, hasAllCopies := r.acknowledgementCount < placement.ReplicaCount, r.hasAllCopiesLocked()
	for index, part := range r.progress {
		r.parts[index].hasQuorum = r.isPartDurableLocked(part)
		if isTwoCopy && r.parts[index].hasQuorum {
			part.writer.twoCopyCommitCount.Add(1)
		}
	}
	if r.holders != nil {
		*r.holders = r.appendHoldersLocked(*r.holders)
	}
	for index := range r.copies {
		c := &r.copies[index]
		if !hasAllCopies && c.state != copyAcknowledged {
			cluster.SetFlag(&c.peer.MissesAppends, true)
		}
		if c.state == copyPending && c.isHedged && !c.isProbe {
			c.peer.Appends.RecordLateness(time.Since(r.start) - c.sendTime)
		}
	}
	return hasPendingCopy
}

// isPartDurableLocked requires that the write has its quorum.
func (r *round) isPartDurableLocked(part partProgress) bool {
	if len(part.refusingNodes) == 0 {
		return true
	}
	holders := slices.DeleteFunc(r.appendHoldersLocked(nil), func(node placement.NodeID) bool { return slices.Contains(part.refusingNodes, node) })
	return len(holders) >= placement.ReplicaCount && (r.isDurable(holders) || !r.hasAllCopiesLocked() && r.copyRule.AllowsCommit(r.group, holders))
}
