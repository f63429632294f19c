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
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ErrForkIncomplete reports a fork that fewer than three replicas have taken. A batch of whole blocks can replace it.
var ErrForkIncomplete = errors.New("the fork lacks its third replica")

// StartFork makes the replicas of an empty shard share the blocks at pin, whose version must be within the
// bounds. The batch then needs the source's changes in (minVersion, maxVersion].
func (c *Client) StartFork(ctx context.Context, pin *Pin, minVersion, maxVersion uint64, target wire.Position) (*Batch, error) {
	batch := c.StartBatch(pin.shard, 0, target)
	batch.part.Source = wire.ForkSource{Name: pin.name, PinID: pin.id, MinVersion: minVersion, MaxVersion: maxVersion}
	return batch, batch.WritePart(ctx, nil, false)
}

// awaitThirdFork is ensureThirdCopy for a fork. A hint would lack the blocks that the fork shares, so only replicas count.
func (a *partAttempt) awaitThirdFork(ctx context.Context) error {
	var timeout time.Duration
	if !slices.ContainsFunc(a.group.ListShardHolders(), func(node placement.NodeID) bool { return !a.view.GetNode(node).IsUp }) {
		timeout = timing.TransferResendTimeout
	}
	if a.awaitCopies(ctx, placement.ReplicaCount, timeout) {
		return nil
	}
	return a.describeIncompleteFork()
}

// isForkRefused reports whether one replica has taken the fork, while another lacks the version to fork.
func (a *partAttempt) isForkRefused() bool {
	return a.part.Source.Name != "" && a.allowsHints() && a.countCopies() > 0 && a.collector.HasFailure(wire.StatusOutOfSequence)
}

func (a *partAttempt) describeIncompleteFork() error {
	return cluster.MarkPermanent(fmt.Errorf("%w: %w: %d replicas have it", cluster.ErrUnavailable, ErrForkIncomplete, a.countCopies()))
}

// MeasureSnapshots returns the bytes that only snapshots use in one replica of a shard of their database.
func MeasureSnapshots(ctx context.Context, client *cluster.Client, shardName string, shard placement.ShardIndex) (size uint64, err error) {
	request := &wire.MeasureSnapshots{Route: wire.Route{Name: shardName}, Shard: shard}
	err = client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		collector := client.SendToNodes(view, view.GetShardGroup(shardName, shard).ListShardHolders(), request)
		collector.Check = fanout.RequireBody[*wire.SnapshotSpace]
		err := collector.AwaitSuccesses(ctx, placement.ShardMajority)
		for _, success := range collector.Successes {
			size = max(size, success.Reply.Body.(*wire.SnapshotSpace).Size)
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("measure the snapshots in shard %d: %w", shard, err)
	}
	return size, nil
}
