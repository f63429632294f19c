package shardclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ErrBatchInterrupted reports a batch that has lost its third receiver after the first part. A hint needs
// all parts, so the caller starts the batch again. It then has a fourth receiver from the start.
var ErrBatchInterrupted = errors.New("the batch has lost its third receiver")

// ensureThirdCopy follows the acknowledgements of a majority, and returns nil once the part is durable.
func (a *partAttempt) ensureThirdCopy(ctx context.Context) error {
	if !a.allowsHints() {
		return nil
	}
	if a.part.Source.Name != "" {
		return a.awaitThirdFork(ctx)
	}
	wasInterrupted := &a.client.wasInterrupted[a.shard]
	if a.part.Index == 0 {
		copyCount := placement.ReplicaCount
		if wasInterrupted.Load() && !a.part.IsLast {
			copyCount++
		}
		a.addHintReceivers(ctx, copyCount)
	}
	isRetryable, timeout := true, timing.TransferResendTimeout
	if a.part.Index > 0 && !wasInterrupted.Load() {
		// In total, the batch waits for slow receivers about as long as repeating it would take.
		isRetryable, timeout = false, min(timeout, timing.LateReplicaTimeout+2*a.majorityDuration-a.attemptDuration)
	}
	// The members in other racks have had timing.LateReplicaTimeout by now, or are known to be late.
	allowsBatch := func() bool { return a.view.GetCopyRule().AllowsBatch(a.group, a.listCopies()) }
	if allowsBatch() || a.awaitCopies(ctx, placement.ReplicaCount, timeout) || allowsBatch() {
		if a.part.IsLast {
			wasInterrupted.Store(false)
		}
		return nil
	}
	err := a.addFullDiskCause(cluster.ExplainShortfall(&fanout.ShortfallError{
		SuccessCount: a.countCopies(), RequiredCount: placement.ReplicaCount,
		SpareCount: len(a.group.Members) - placement.ReplicaCount, Failures: a.collector.Failures,
	}))
	isPending := a.collector.CountPending() > 0
	switch {
	case a.hasCorrectableFailure():
	case a.part.Index > 0 && (!isRetryable || !isPending && !a.collector.HasFailure(wire.StatusOverloaded)):
		wasInterrupted.Store(true)
		return cluster.MarkPermanent(fmt.Errorf("%w: %w: %w", cluster.ErrUnavailable, ErrBatchInterrupted, err))
	case !isPending && a.collector.HasFailure(wire.StatusDiskFull):
		return cluster.MarkPermanent(fmt.Errorf("%w: %w", cluster.ErrUnavailable, err))
	}
	return err
}

// addHintReceivers sends the first part to one further member after another, until hasCopies is true.
// It starts with the replicas that the majority needs.
func (a *partAttempt) addHintReceivers(ctx context.Context, copyCount int) {
	if !a.isMajority(a.selectReplicas(a.listCopies())) {
		for _, node := range a.recordBehindReplicas() {
			if !slices.Contains(a.hintReceivers, node) {
				a.hintReceivers = append(a.hintReceivers, node)
				a.sendPart(node)
			}
		}
		if a.awaitStoredMajority(ctx) != nil {
			return
		}
	}
	if a.hasCopies(copyCount) {
		return
	}
	for _, node := range a.listHintCandidates() {
		if a.countCopies() >= copyCount && !a.isDurableWith(node) {
			continue
		}
		a.hintReceivers, a.receivers = append(a.hintReceivers, node), append(a.receivers, node)
		if a.sendPart(node); a.awaitCopies(ctx, copyCount, timing.LateReplicaTimeout) {
			return
		}
		if !slices.Contains(a.listCopies(), node) {
			cluster.SetFlag(&a.view.GetPeer(node).MissesBatches, true)
		}
	}
}

// listHintCandidates returns the responsive members first. Among those it prefers a replica
// that is behind or replays its log, which needs no other node in order to apply its hints, to the standbys, and those to a leaving replica.
// A member whose copy would leave all in one failure domain comes last.
func (a *partAttempt) listHintCandidates() (candidates []placement.NodeID) {
	for _, failure := range a.collector.Failures {
		switch wire.GetStatus(failure.Err) {
		case wire.StatusShardBehind, wire.StatusShardAhead, wire.StatusNotReady:
			if !slices.Contains(a.hintReceivers, failure.Node) {
				candidates = append(candidates, failure.Node)
			}
		default:
		}
	}
	for _, standby := range a.group.Members[placement.ReplicaCount:] {
		if standby.Node != a.group.Leaving && !slices.Contains(a.hintReceivers, standby.Node) {
			candidates = append(candidates, standby.Node)
		}
	}
	getRank := func(node placement.NodeID) int {
		switch {
		case !a.view.GetNode(node).IsUp:
			return 3
		case a.countCopies() > 1 && !a.isDurableWith(node):
			return 2
		case a.view.GetPeer(node).MissesBatches.Load() || node == a.group.Leaving:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(candidates, func(left, right placement.NodeID) int { return cmp.Compare(getRank(left), getRank(right)) })
	return candidates
}

func (a *partAttempt) countCopies() int { return len(a.acknowledged) + len(a.collector.Successes) }

// hasCopies reports whether copyCount or more nodes have the part, and it is durable.
func (a *partAttempt) hasCopies(copyCount int) bool {
	return a.countCopies() >= copyCount && a.view.GetCopyRule().IsDurable(a.group, a.listCopies())
}

func (a *partAttempt) isDurableWith(node placement.NodeID) bool {
	return a.view.GetCopyRule().IsDurable(a.group, append(a.listCopies(), node))
}

// awaitCopies reports whether hasCopies becomes true within timeout.
func (a *partAttempt) awaitCopies(ctx context.Context, copyCount int, timeout time.Duration) bool {
	if a.hasCopies(copyCount) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.collector.AwaitSuccesses(ctx, copyCount-len(a.acknowledged)) == nil && a.collector.AwaitCondition(ctx, func() bool { return a.hasCopies(copyCount) })
}
