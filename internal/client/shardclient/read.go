package shardclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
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
	MinVersion uint64
	MaxVersion uint64
	// IsPrefetch says that the caller is one of many background goroutines.
	IsPrefetch bool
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

// ReadBlocks passes one replica's answer after another to verify, until it returns nil.
func (c *Client) ReadBlocks(ctx context.Context, read BlockRead, verify func(*wire.BlockRange) error) error {
	class, hedgeDelay := transport.ClassRead, timing.ReadHedgeDelay+time.Duration(read.BlockCount)*timing.ReadHedgeDelayPerBlock
	var bulkNodes []placement.NodeID
	if read.BlockCount > maxReadClassBlockCount {
		bulkNodes = c.cluster.GetView().GetShardGroup(c.lease.Name, c.lease.Layout.GetShard(read.FirstBlock)).ListShardHolders()
		class, hedgeDelay = transport.ClassBulk, max(hedgeDelay, c.cluster.StripeTransfers.GetHedgeDelay(bulkNodes))
	}
	attempt := func(ctx context.Context, view *cluster.View) error {
		group := view.GetShardGroup(c.lease.Name, c.lease.Layout.GetShard(read.FirstBlock))
		holders := group.ListShardHolders()
		if err := c.checkMajorityReachable(ctx, view, holders); err != nil {
			return err
		}
		route := wire.Route{Name: c.lease.Name, Generation: group.Generation}
		request := &wire.ReadBlocks{
			Route: route, FirstBlock: read.FirstBlock, BlockCount: uint32(read.BlockCount),
			MinVersion: read.MinVersion, MaxVersion: read.MaxVersion,
		}
		return c.cluster.ReadFromAny(ctx, view, cluster.HedgedRead{
			Nodes: holders, TrafficClass: class, IsPrefetch: read.IsPrefetch, HedgeDelay: hedgeDelay,
			BuildRequest: func(placement.NodeID) wire.Message { return request },
			IsSuperseded: func(failure fanout.Response) bool { return errors.Is(failure.Err, wire.StatusShardAhead) },
			Check: func(response *fanout.Response) error {
				blocks, err := wire.GetBody[*wire.BlockRange](&response.Reply)
				if err != nil {
					return err
				}
				if len(blocks.Checksums) != read.BlockCount || len(blocks.Data) != read.BlockCount*placement.BlockSize {
					return fmt.Errorf("reply has %d checksums and %d bytes for %d blocks", len(blocks.Checksums), len(blocks.Data), read.BlockCount)
				}
				err = verify(blocks)
				if corrupt, isCorrupt := errors.AsType[*CorruptBlockError](err); isCorrupt {
					report := &wire.ReportCorruption{Route: route, Block: corrupt.Block}
					c.cluster.PostRequest(view, response.Node, transport.ClassControl, report)
					return fmt.Errorf("replica with applied LSN %d and maximum written LSN %d: %w", blocks.AppliedLSN, blocks.MaxWrittenLSN, err)
				}
				return err
			},
		})
	}
	if class == transport.ClassRead {
		return c.lease.RetryWithLease(ctx, attempt)
	}
	return c.lease.RetryTransfer(ctx, bulkNodes, read.BlockCount*placement.BlockSize, attempt)
}

// checkMajorityReachable fails if too many of nodes are known to be unreachable and still do not answer.
func (c *Client) checkMajorityReachable(ctx context.Context, view *cluster.View, nodes []placement.NodeID) error {
	reachableCount := 0
	for _, node := range nodes {
		if view.IsReachable(node) {
			reachableCount++
		}
	}
	if reachableCount >= shardMajority {
		return nil
	}
	return c.cluster.PingNodes(view, nodes).AwaitSuccesses(ctx, shardMajority)
}
