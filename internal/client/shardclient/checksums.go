package shardclient

import (
	"context"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ListChecksums asks one replica after another, once, for the checksums at the pin of the consecutive blocks of read.
// A checksum is 0 if the replica that answers does not know it.
func (p *Pin) ListChecksums(ctx context.Context, read BlockRead) (checksums []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, placement.ReplicaCount*timing.FirstAttemptTimeout)
	defer cancel()
	// The end of ctx does not interrupt a hedge delay, so the delays of all replicas must fit before its deadline.
	deadline, _ := ctx.Deadline()
	hedgeDelay := min(timing.MaxRetryDelay, time.Until(deadline)/placement.ReplicaCount)
	request := &wire.ListChecksums{
		Route: wire.Route{Name: p.name}, PinID: p.id,
		FirstBlock: read.FirstBlock, BlockCount: uint64(read.BlockCount), MinVersion: read.MinVersion, MaxVersion: read.MaxVersion,
	}
	err = p.cluster.ReadFromAny(ctx, p.cluster.GetView(), cluster.HedgedRead{
		Nodes: p.listReceivers(), TrafficClass: transport.ClassBulk, IsPrefetch: true, HedgeDelay: hedgeDelay,
		BuildRequest: func(placement.NodeID) wire.Message { return request },
		IsSuperseded: func(fanout.Response) bool { return false },
		Check: func(response *fanout.Response) error {
			list, err := wire.GetBody[*wire.ChecksumList](&response.Reply)
			if err != nil {
				return err
			}
			if len(list.Checksums) != read.BlockCount {
				return fmt.Errorf("reply has %d checksums, expected %d", len(list.Checksums), read.BlockCount)
			}
			checksums = list.Checksums
			return nil
		},
	})
	return checksums, err
}
