package shardclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// readPage asks a second replica if the first lists most blocks. A replica that was rebuilt from the files of a snapshot has no earlier stamps.
func (l changeListing) readPage(ctx context.Context, request wire.ListChangedBlocks) (page *wire.ChangedBlockPage, err error) {
	var source placement.NodeID
	err = l.retry(ctx, func(ctx context.Context, view *cluster.View) (err error) {
		page, source, err = l.askReplicas(ctx, view, l.listNodes(view), request)
		if errors.Is(err, wire.StatusPinLost) {
			return cluster.MarkPermanent(fmt.Errorf("%w: %w", ErrPinLost, err)) // Only the reader's next transaction pins the shard again.
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	view := l.client.GetView()
	if 2*uint64(len(page.Distances))*uint64(view.Layout.ShardCount) <= min(page.NextBlock, request.EndBlock)-request.FirstBlock {
		return page, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	others := slices.DeleteFunc(l.listNodes(view), func(node placement.NodeID) bool { return node == source })
	if second, _, err := l.askReplicas(ctx, view, others, request); err == nil && len(second.Distances) < len(page.Distances) {
		page = second
	}
	return page, nil
}

func (l changeListing) askReplicas(ctx context.Context, view *cluster.View, nodes []placement.NodeID, request wire.ListChangedBlocks) (page *wire.ChangedBlockPage, source placement.NodeID, err error) {
	err = l.client.ReadFromAny(ctx, view, cluster.HedgedRead{
		Nodes: nodes, TrafficClass: transport.ClassBulk, IsPrefetch: true, HedgeDelay: timing.MaxRetryDelay,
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
			page, source = received, response.Node
			return nil
		},
	})
	return page, source, err
}
