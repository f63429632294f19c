package shardclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// maxReadClassBlockCount is the size above which a read takes the bulk class.
const maxReadClassBlockCount = 16

// BlockRead selects consecutive blocks of one stripe; see wire.ReadBlocks.
type BlockRead struct {
	FirstBlock uint64
	BlockCount int
	// Blocks, unless it is nil, lists BlockCount scattered blocks of one shard instead. It starts with FirstBlock.
	Blocks     []uint64
	MinVersion uint64
	MaxVersion uint64
	// IsPrefetch says that the caller is one of many background goroutines.
	IsPrefetch bool
	// IsSpeculative says that no statement waits for the blocks. The read then fails at once with wire.StatusOverloaded beyond the node's budget.
	IsSpeculative bool
}

// CorruptBlockError is returned by the verify function of ReadBlocks for a block whose checksum is wrong.
type CorruptBlockError struct {
	Block uint64
}

func (e *CorruptBlockError) Error() string {
	return fmt.Sprintf("block %d fails its checksum", e.Block)
}

// Unwrap classifies the error as corruption.
func (e *CorruptBlockError) Unwrap() error { return wire.StatusCorrupt }

func (r BlockRead) isBulk() bool { return r.BlockCount > maxReadClassBlockCount }

func (r BlockRead) getHedgeDelay() time.Duration {
	return timing.ReadHedgeDelay + time.Duration(r.BlockCount)*timing.ReadHedgeDelayPerBlock
}

func (r BlockRead) buildRequest(route wire.Route) wire.ReadBlocks {
	return wire.ReadBlocks{
		Route: route, FirstBlock: r.FirstBlock, BlockCount: uint32(r.BlockCount), Blocks: r.Blocks,
		MinVersion: r.MinVersion, MaxVersion: r.MaxVersion, IsSpeculative: r.IsSpeculative,
	}
}

// ReadBlocks passes one replica's answer after another to verify, until it returns nil. verify must not retain the data.
func (c *Client) ReadBlocks(ctx context.Context, read BlockRead, verify func(*wire.BlockRange) error) error {
	name, shard := c.getShardName(), c.lease.Layout.GetShard(read.FirstBlock)
	attempt := func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(name, shard)
		holders := group.AppendReadOrder(nil, shard)
		if err := c.checkMajorityReachable(ctx, view, holders); err != nil {
			return err
		}
		request := read.buildRequest(wire.Route{Name: name, Generation: group.Generation})
		return readFromReplicas(ctx, c.cluster, view, replicaRead{read, holders, &request, request.Route, verify})
	}
	if !read.isBulk() {
		return c.lease.RetryWithLease(ctx, attempt)
	}
	return c.lease.RetryTransfer(ctx, c.cluster.GetView().GetShardGroup(name, shard).ListShardHolders(), read.BlockCount*placement.BlockSize, attempt)
}

// replicaRead is one attempt of a BlockRead.
type replicaRead struct {
	BlockRead
	nodes   []placement.NodeID
	request wire.Message
	route   wire.Route
	verify  func(*wire.BlockRange) error
}

func readFromReplicas(ctx context.Context, client *cluster.Client, view *cluster.View, read replicaRead) error {
	class, hedgeDelay := transport.ClassRead, read.getHedgeDelay()
	if read.isBulk() {
		class, hedgeDelay = transport.ClassBulk, max(hedgeDelay, client.StripeTransfers.GetHedgeDelay(read.nodes))
	}
	if read.IsSpeculative {
		hedgeDelay += timing.SpeculativeHedgeDelay
	}
	return client.ReadFromAny(ctx, view, cluster.HedgedRead{
		Nodes: read.nodes, TrafficClass: class, IsPrefetch: read.IsPrefetch, HedgeDelay: hedgeDelay,
		BuildRequest: func(placement.NodeID) wire.Message { return read.request },
		IsSuperseded: func(failure fanout.Response) bool {
			// Another replica would merge and cache its runs as if it served the shard's reads.
			return errors.Is(failure.Err, wire.StatusShardAhead) || read.IsSpeculative && errors.Is(failure.Err, wire.StatusOverloaded)
		},
		Check: func(response *fanout.Response) error {
			blocks, err := getBlocks(&response.Reply, read.BlockCount)
			if err != nil {
				return err
			}
			err = read.verify(blocks)
			codec.RecycleBytes(&blocks.Data)
			if corrupt, isCorrupt := errors.AsType[*CorruptBlockError](err); isCorrupt {
				report := &wire.ReportCorruption{Route: read.route, Block: corrupt.Block}
				client.PostRequest(view, response.Node, transport.ClassControl, report)
				return fmt.Errorf("replica with applied LSN %d and maximum written LSN %d: %w", blocks.AppliedLSN, blocks.MaxWrittenLSN, err)
			}
			return err
		},
	})
}

func getBlocks(reply *wire.Reply, blockCount int) (*wire.BlockRange, error) {
	blocks, err := wire.GetBody[*wire.BlockRange](reply)
	if err == nil && (len(blocks.Checksums) != blockCount || len(blocks.Data) != blockCount*placement.BlockSize) {
		return nil, fmt.Errorf("reply has %d checksums and %d bytes for %d blocks", len(blocks.Checksums), len(blocks.Data), blockCount)
	}
	return blocks, err
}

// checkMajorityReachable fails if too many of nodes are known to be unreachable and still do not answer.
func (c *Client) checkMajorityReachable(ctx context.Context, view *cluster.View, nodes []placement.NodeID) error {
	if isMajorityReachable(view, nodes) {
		return nil
	}
	return c.cluster.PingNodes(view, nodes).AwaitSuccesses(ctx, placement.ShardMajority)
}

func isMajorityReachable(view *cluster.View, nodes []placement.NodeID) bool {
	reachableCount := 0
	for _, node := range nodes {
		if view.IsReachable(node) {
			reachableCount++
		}
	}
	return reachableCount >= placement.ShardMajority
}
