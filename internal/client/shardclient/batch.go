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
	// lagging lists the replicas that missed a part. They repair from the others.
	lagging []placement.NodeID
}

// StartBatch prepares the batch that holds the shard's changes in (base, target.LSN].
func (c *Client) StartBatch(shard placement.ShardIndex, base uint64, target wire.Position) *Batch {
	return &Batch{client: c, shard: shard, part: wire.ShardPart{
		Base: base, Target: target.LSN, BlockCount: placement.CountBlocks(target.Size), StreamID: c.cluster.GenerateToken(),
	}}
}

// WritePart returns once every replica has deltas on disk, or a majority has and the rest failed or are late.
func (b *Batch) WritePart(ctx context.Context, deltas []byte, isLast bool) error {
	b.part.Deltas, b.part.IsLast = deltas, isLast
	defer func() { b.part.Deltas = nil }()
	var acknowledged []placement.NodeID
	var generation uint64
	correctionCount := 0
	holders := b.client.cluster.GetView().GetShardGroup(b.client.getShardName(), b.shard).ListShardHolders()
	err := b.client.lease.RetryTransfer(ctx, holders, len(deltas), func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(b.client.getShardName(), b.shard)
		if group.Generation != generation {
			// A replica that acknowledged under an earlier generation may have restarted on an empty disk since.
			acknowledged, generation = nil, group.Generation
		}
		receivers := slices.DeleteFunc(group.ListShardHolders(), func(node placement.NodeID) bool {
			return slices.Contains(acknowledged, node) || slices.Contains(b.lagging, node)
		})
		start := time.Now()
		collector := b.sendPart(view, group, receivers)
		err := awaitMajority(ctx, view.GetHosts(), group, collector, acknowledged)
		if err == nil {
			awaitRemainingReplicas(ctx, view, collector, receivers, time.Since(start))
		}
		for _, success := range collector.Successes {
			acknowledged = append(acknowledged, success.Node)
		}
		if err != nil {
			return classifyPartError(err, len(acknowledged)+len(receivers)-len(collector.Successes), collector)
		}
		if correctionCount < maxCorrectionCount && (collector.HasFailure(wire.StatusDeadlineExpired) || collector.HasFailure(wire.StatusStaleGeneration)) {
			correctionCount++
			return errors.New("a replica refused the deadline or the generation")
		}
		b.lagging = append(b.lagging, slices.DeleteFunc(receivers, func(node placement.NodeID) bool {
			return slices.Contains(acknowledged, node)
		})...)
		return nil
	})
	if err != nil {
		return fmt.Errorf("write part %d of version %d to shard %d of %q: %w", b.part.Index, b.part.Target, b.shard, b.client.lease.Name, err)
	}
	b.part.Index++
	return nil
}

func (b *Batch) sendPart(view *cluster.View, group *placement.Group, receivers []placement.NodeID) *fanout.Collector {
	c := b.client
	route, epoch := wire.Route{Name: c.getShardName(), Generation: group.Generation}, c.lease.GetEpoch()
	collector := fanout.NewCollector(len(receivers))
	isSpaced := b.part.Index == 0 && b.part.IsLast && len(b.part.Deltas) > cluster.MaxCommitClassPayloadSize
	for index, node := range receivers {
		if isSpaced && index > 0 {
			time.Sleep(timing.CopySpacing)
		}
		start := time.Now()
		receiver, completion := view.GetPeer(node), collector.AddRequest(node)
		request := &wire.WriteShard{Guard: c.lease.BuildGuard(route, epoch, view, node), Shard: b.shard, Part: b.part}
		c.cluster.SendRequest(view, node, transport.ClassBulk, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
			if err == nil && time.Since(start) < timing.LateReplicaTimeout {
				cluster.SetFlag(&receiver.MissesBatches, false)
			}
			completion.Complete(reply, err)
		}))
	}
	return collector
}

// awaitMajority waits until acknowledged and the successes of collector are a majority that survives the loss of a host.
func awaitMajority(ctx context.Context, hosts placement.HostTable, group *placement.Group, collector *fanout.Collector, acknowledged []placement.NodeID) error {
	holders := slices.Clone(acknowledged)
	for index := 0; len(holders) < shardMajority || hosts.NeedsAnotherHost(group, holders); index++ {
		if err := collector.AwaitSuccesses(ctx, index+1); err != nil {
			return err
		}
		holders = append(holders, collector.Successes[index].Node)
	}
	return nil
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

// classifyPartError makes err permanent if too few of candidateCount replicas can still continue the batch.
func classifyPartError(err error, candidateCount int, collector *fanout.Collector) error {
	for _, failure := range collector.Failures {
		switch wire.GetStatus(failure.Err) {
		case wire.StatusOutOfSequence, wire.StatusShardAhead, wire.StatusDiskFull:
			candidateCount--
		default:
		}
	}
	if candidateCount < shardMajority {
		return cluster.MarkPermanent(fmt.Errorf("%w: %w", cluster.ErrUnavailable, err))
	}
	return err
}
