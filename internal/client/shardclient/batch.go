package shardclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// maxCorrectionCount limits the resends of a part to a minority that refused its guard.
const maxCorrectionCount = 4

// Batch takes the replicas of one shard to a new version.
type Batch struct {
	client *Client
	shard  placement.ShardIndex
	part   wire.ShardPart
	// lagging lists the nodes that missed a part, and so get no later one.
	lagging []placement.NodeID
	// hintReceivers lists the nodes that store the parts instead of applying them.
	hintReceivers []placement.NodeID
	// behindReplicas have accepted the epoch, and refused the first part because they lack its base.
	behindReplicas []placement.NodeID
	// These sum the time from the sending of each part to its majority, and to the end of that attempt.
	majorityDuration, attemptDuration time.Duration
}

// StartBatch prepares the batch that holds the shard's changes in (base, target.LSN].
func (c *Client) StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) *Batch {
	return &Batch{client: c, shard: shard, part: wire.ShardPart{
		Base: base, Target: target.LSN, BlockCount: placement.CountBlocks(target.Size), StreamID: c.cluster.GenerateToken(),
	}}
}

// WritePart returns once deltas are durable; see placement.CopyRule. At least two copies are on replicas that have accepted the epoch, and at least one has
// applied them. The others store a hint. In a cluster of three nodes, two suffice if the third has failed or is late.
func (b *Batch) WritePart(ctx context.Context, deltas []byte, isLast bool) error {
	b.part.Deltas, b.part.IsLast = deltas, isLast
	defer func() { b.part.Deltas = nil }()
	attempt := partAttempt{Batch: b}
	holders := b.client.cluster.GetView().GetShardGroup(b.client.getShardName(), b.shard).ListShardHolders()
	if err := b.client.lease.RetryTransfer(ctx, holders, len(deltas), attempt.replicatePart); err != nil {
		return fmt.Errorf("write part %d of version %d to shard %d of %q: %w", b.part.Index, b.part.Target, b.shard, b.client.lease.Name, err)
	}
	b.part.Index++
	return nil
}

// partAttempt is the state of the current attempt to write one part.
type partAttempt struct {
	*Batch
	view      *cluster.View
	group     *placement.Group
	receivers []placement.NodeID
	collector *fanout.Collector
	// acknowledged and correctionCount describe the earlier attempts.
	acknowledged    []placement.NodeID
	correctionCount int
}

func (a *partAttempt) replicatePart(ctx context.Context, view *cluster.View) error {
	a.selectReceivers(view)
	start := time.Now()
	isSpaced := a.part.Index == 0 && a.part.IsLast && len(a.part.Deltas) > cluster.MaxCommitClassPayloadSize
	for index, node := range a.receivers {
		if isSpaced && index > 0 {
			time.Sleep(timing.CopySpacing)
		}
		a.sendPart(node)
	}
	defer func() {
		for _, success := range a.collector.Successes {
			a.acknowledged = append(a.acknowledged, success.Node)
		}
	}()
	if err := a.awaitMajority(ctx); err != nil {
		return a.classifyError(err)
	}
	majorityLatency := time.Since(start)
	a.majorityDuration += majorityLatency
	defer func() { a.attemptDuration += time.Since(start) }()
	awaitRemainingReplicas(ctx, view, a.collector, a.receivers, majorityLatency)
	if a.correctionCount < maxCorrectionCount && a.hasCorrectableFailure() {
		a.correctionCount++
		return errors.New("a replica refused the deadline or the generation")
	}
	if err := a.ensureThirdCopy(ctx); err != nil {
		return err
	}
	if err := a.awaitStoredMajority(ctx); err != nil {
		return a.classifyError(err)
	}
	a.lagging = append(a.lagging, slices.DeleteFunc(a.receivers, func(node placement.NodeID) bool {
		return slices.ContainsFunc(a.collector.Successes, func(success fanout.Response) bool { return success.Node == node })
	})...)
	return nil
}

func (a *partAttempt) selectReceivers(view *cluster.View) {
	group := view.GetShardGroup(a.client.getShardName(), a.shard)
	if a.group != nil && a.group.Generation != group.Generation {
		// A node that acknowledged under an earlier generation may have restarted on an empty disk since.
		a.acknowledged = nil
	}
	if a.part.Index == 0 {
		a.hintReceivers = slices.DeleteFunc(a.hintReceivers, func(node placement.NodeID) bool { return !slices.Contains(a.acknowledged, node) })
	}
	a.view, a.group = view, group
	a.receivers = slices.DeleteFunc(append(a.removeHintReceivers(group.ListShardHolders()), a.hintReceivers...), func(node placement.NodeID) bool {
		return slices.Contains(a.acknowledged, node) || slices.Contains(a.lagging, node)
	})
	a.collector = fanout.NewCollector(2*len(a.receivers) + len(group.Members)) // Each receiver and each member may get a hint too.
}

// removeHintReceivers modifies nodes.
func (b *Batch) removeHintReceivers(nodes []placement.NodeID) []placement.NodeID {
	return slices.DeleteFunc(nodes, func(node placement.NodeID) bool { return slices.Contains(b.hintReceivers, node) })
}

func (a *partAttempt) hasCorrectableFailure() bool {
	return a.collector.HasFailure(wire.StatusDeadlineExpired) || a.collector.HasFailure(wire.StatusStaleGeneration)
}

func (a *partAttempt) sendPart(node placement.NodeID) {
	c, start := a.client, time.Now()
	route := wire.Route{Name: c.getShardName(), Generation: a.group.Generation}
	receiver, completion := a.view.GetPeer(node), a.collector.AddRequest(node)
	write := &wire.WriteShard{Guard: c.lease.BuildGuard(route, c.lease.GetEpoch(), a.view, node), Shard: a.shard, Part: a.part}
	request := wire.Message(write)
	if slices.Contains(a.hintReceivers, node) {
		request = &wire.WriteHint{WriteShard: *write}
	}
	c.cluster.SendRequest(a.view, node, transport.ClassBulk, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if err == nil && time.Since(start) < timing.LateReplicaTimeout {
			cluster.SetFlag(&receiver.MissesBatches, false)
		}
		completion.Complete(reply, err)
	}))
}

// awaitRemainingReplicas waits for the receivers outside the majority. A node
// that was late before gets only a short wait, until it answers in time again.
func awaitRemainingReplicas(ctx context.Context, view *cluster.View, collector *fanout.Collector, receivers []placement.NodeID, majorityLatency time.Duration) {
	listPending := func() (pending []*cluster.Peer) {
		responses := slices.Concat(collector.Successes, collector.Failures)
		for _, node := range receivers {
			if !slices.ContainsFunc(responses, func(response fanout.Response) bool { return response.Node == node }) {
				pending = append(pending, view.GetPeer(node))
			}
		}
		return pending
	}
	timeout := timing.KnownLateTimeout
	if slices.ContainsFunc(listPending(), func(p *cluster.Peer) bool { return !p.MissesBatches.Load() }) {
		timeout = timing.LateReplicaTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(timeout+2*majorityLatency, timing.TransferResendTimeout))
	defer cancel()
	collector.AwaitAll(ctx)
	for _, late := range listPending() {
		cluster.SetFlag(&late.MissesBatches, true)
	}
}

// classifyError makes err permanent if too few replicas can still continue the batch.
func (a *partAttempt) classifyError(err error) error {
	if a.isForkRefused() {
		return a.describeIncompleteFork()
	}
	candidates := slices.Concat(a.acknowledged, a.receivers)
	for _, failure := range a.collector.Failures {
		switch wire.GetStatus(failure.Err) {
		case wire.StatusOutOfSequence, wire.StatusShardAhead, wire.StatusDiskFull:
			candidates = slices.DeleteFunc(candidates, func(node placement.NodeID) bool { return node == failure.Node })
		default:
		}
	}
	if len(a.selectReplicas(candidates)) < placement.ShardMajority {
		return cluster.MarkPermanent(fmt.Errorf("%w: %w", cluster.ErrUnavailable, a.addFullDiskCause(err)))
	}
	return err
}

// addFullDiskCause wraps wire.StatusDiskFull if full disks alone prevent a majority of the replicas. The counts in err may be those of another step.
func (a *partAttempt) addFullDiskCause(err error) error {
	var fullNodes []placement.NodeID
	for _, failure := range a.collector.Failures {
		if wire.IsDiskFullError(failure.Err) && !slices.Contains(fullNodes, failure.Node) {
			fullNodes = append(fullNodes, failure.Node)
		}
	}
	if len(a.selectReplicas(fullNodes)) <= placement.ReplicaCount-placement.ShardMajority || wire.IsDiskFullError(err) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.StatusDiskFull, err)
}
