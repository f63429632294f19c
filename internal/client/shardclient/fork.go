package shardclient

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// StartFork makes the replicas of an empty shard share the blocks at pin, whose version must be within the
// bounds. The batch then needs the source's changes in (minVersion, maxVersion].
func (c *Client) StartFork(ctx context.Context, pin *Pin, minVersion, maxVersion uint64, target wire.Position) (*Batch, error) {
	batch := c.StartBatch(pin.shard, 0, target)
	batch.part.Source = wire.ForkSource{Name: pin.name, PinID: pin.id, MinVersion: minVersion, MaxVersion: maxVersion}
	return batch, batch.WritePart(ctx, nil, false)
}

// MeasureSnapshots returns the bytes that only snapshots use in one replica of a shard of their database.
func MeasureSnapshots(ctx context.Context, client *cluster.Client, shardName string, shard placement.ShardIndex) (size uint64, err error) {
	request := &wire.MeasureSnapshots{Route: wire.Route{Name: shardName}, Shard: shard}
	err = client.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		collector := client.SendToNodes(view, view.GetShardGroup(shardName, shard).ListShardHolders(), request)
		collector.Check = fanout.RequireBody[*wire.SnapshotSpace]
		err := collector.AwaitSuccesses(ctx, shardMajority)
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
