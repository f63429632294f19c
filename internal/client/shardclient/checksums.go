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

// ListDigests asks one replica after another, once, for the digests at the pin of read.Blocks, which are within one stripe.
// A digest is unknown if the replica that answers has lost the block.
func (p *Pin) ListDigests(ctx context.Context, read BlockRead) (digests []wire.BlockDigest, err error) {
	ctx, cancel := context.WithTimeout(ctx, placement.ReplicaCount*timing.FirstAttemptTimeout)
	defer cancel()
	// The end of ctx does not interrupt a hedge delay, so the delays of all replicas must fit before its deadline.
	deadline, _ := ctx.Deadline()
	hedgeDelay := min(timing.MaxRetryDelay, time.Until(deadline)/placement.ReplicaCount)
	request := p.buildDigestRequest(read)
	err = p.cluster.ReadFromAny(ctx, p.cluster.GetView(), cluster.HedgedRead{
		Nodes: p.listReceivers(), TrafficClass: transport.ClassBulk, IsPrefetch: true, HedgeDelay: hedgeDelay,
		BuildRequest: func(placement.NodeID) wire.Message { return request },
		IsSuperseded: func(fanout.Response) bool { return false },
		Check: func(response *fanout.Response) error {
			listed, err := getDigests(&response.Reply, request)
			if err == nil {
				digests = listed
			}
			return err
		},
	})
	return digests, err
}

func (p *Pin) buildDigestRequest(read BlockRead) *wire.ListChecksums {
	return &wire.ListChecksums{
		Route: wire.Route{Name: p.name}, PinID: p.id, FirstBlock: read.Blocks[0], BlockCount: read.Blocks[len(read.Blocks)-1] + 1 - read.Blocks[0],
		MinVersion: read.MinVersion, MaxVersion: read.MaxVersion, Blocks: read.Blocks,
	}
}

func getDigests(reply *wire.Reply, request *wire.ListChecksums) ([]wire.BlockDigest, error) {
	list, err := wire.GetBody[*wire.ChecksumList](reply)
	if err != nil {
		return nil, err
	}
	if len(list.Digests) != len(request.Blocks) {
		return nil, fmt.Errorf("reply has %d digests, expected %d: a node of release 0.3.0 lists none", len(list.Digests), len(request.Blocks))
	}
	return list.Digests, nil
}
