package shardclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// ErrUnproven reports that the changes since a position are unknown, so every block may differ.
var ErrUnproven = errors.New("the position cannot be proven")

// ListChangedBlocks passes to addBlock each block that request selects. It sets the request's route.
func (c *Client) ListChangedBlocks(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	request.Name = c.getShardName()
	listing := changeListing{c.cluster, c.lease.RetryWithLease, func(view *cluster.View) []placement.NodeID {
		return view.GetShardGroup(request.Name, request.Shard).AppendReadOrder(nil, request.Shard)
	}}
	return listing.readPages(ctx, request, addBlock)
}

// ListChangedBlocks is that of Client, on the replicas that have the pin.
func (p *Pin) ListChangedBlocks(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	request.Name, request.PinID = p.name, p.id
	listing := changeListing{p.cluster, p.cluster.RetryOperation, func(*cluster.View) []placement.NodeID { return p.listReadNodes() }}
	return listing.readPages(ctx, request, addBlock)
}

// changeListing has what differs between the listings of an owner and of a reader.
type changeListing struct {
	client    *cluster.Client
	retry     func(context.Context, func(context.Context, *cluster.View) error) error
	listNodes func(*cluster.View) []placement.NodeID
}

// readPages may take each page from another replica.
func (l changeListing) readPages(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	if !l.client.GetView().HasOwnershipVersion() {
		return fmt.Errorf("%w: not all servers run release 0.4.0", ErrUnproven)
	}
	for request.FirstBlock < request.EndBlock {
		page, err := l.readPage(ctx, request)
		if err != nil {
			return fmt.Errorf("list the changed blocks of shard %d from block %d: %w", request.Shard, request.FirstBlock, err)
		}
		block := request.FirstBlock
		for _, distance := range page.Distances {
			block += distance
			addBlock(block)
		}
		request.FirstBlock = page.NextBlock
	}
	return nil
}

func (l changeListing) readPage(ctx context.Context, request wire.ListChangedBlocks) (page *wire.ChangedBlockPage, err error) {
	err = l.retry(ctx, func(ctx context.Context, view *cluster.View) error {
		return l.client.ReadFromAny(ctx, view, cluster.HedgedRead{
			Nodes: l.listNodes(view), TrafficClass: transport.ClassBulk, IsPrefetch: true, HedgeDelay: timing.MaxRetryDelay,
			BuildRequest: func(placement.NodeID) wire.Message { return &request },
			IsSuperseded: func(fanout.Response) bool { return false },
			Check: func(response *fanout.Response) error {
				received, err := wire.GetBody[*wire.ChangedBlockPage](&response.Reply)
				if err != nil {
					return err
				}
				if received.NextBlock <= request.FirstBlock {
					return fmt.Errorf("the page from block %d continues at block %d", request.FirstBlock, received.NextBlock)
				}
				page = received
				return nil
			},
		})
	})
	return page, err
}
