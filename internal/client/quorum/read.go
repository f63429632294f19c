package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// A read goes to the next replica too after readHedgeDelay plus readHedgeDelayPerBlock for each block.
	readHedgeDelay         = 3 * time.Millisecond
	readHedgeDelayPerBlock = 100 * time.Microsecond
	chunkHedgeDelay        = 50 * time.Millisecond
	// estimatedChunkSize is the size in bytes at which the read of a chunk counts toward a transfer window.
	estimatedChunkSize = 1 << 20
	// readAvoidanceDuration is how long reads prefer other replicas to one that was overtaken.
	readAvoidanceDuration = time.Second
	// maxReadLaneBlockCount is the size above which a read takes the bulk lane.
	maxReadLaneBlockCount = 16
)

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
func (s *Session) ReadBlocks(ctx context.Context, read BlockRead, verify func(*wire.BlockRange) error) error {
	lane, hedgeDelay := transport.LaneRead, readHedgeDelay+time.Duration(read.BlockCount)*readHedgeDelayPerBlock
	var bulkNodes []placement.NodeID
	if read.BlockCount > maxReadLaneBlockCount {
		bulkNodes = s.client.view.Load().getShardGroup(s.name, s.layout.GetShard(read.FirstBlock)).ListShardHolders()
		lane, hedgeDelay = transport.LaneBulk, max(hedgeDelay, s.client.stripeTransfers.getHedgeDelay(bulkNodes))
	}
	attempt := func(ctx context.Context, view *clusterView) error {
		group := view.getShardGroup(s.name, s.layout.GetShard(read.FirstBlock))
		holders := group.ListShardHolders()
		if err := s.client.checkMajorityReachable(ctx, view, holders); err != nil {
			return err
		}
		route := wire.Route{Name: s.name, Generation: group.Generation}
		request := &wire.ReadBlocks{
			Route: route, FirstBlock: read.FirstBlock, BlockCount: uint32(read.BlockCount),
			MinVersion: read.MinVersion, MaxVersion: read.MaxVersion,
		}
		return s.client.readFromAny(ctx, view, hedgedRead{
			nodes: holders, lane: lane, isPrefetch: read.IsPrefetch, hedgeDelay: hedgeDelay,
			buildRequest: func(placement.NodeID) wire.Message { return request },
			isSuperseded: func(failure fanout.Response) bool { return errors.Is(failure.Err, wire.StatusShardAhead) },
			check: func(response *fanout.Response) error {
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
					s.client.postRequest(view, response.Node, transport.LaneControl, report)
					return fmt.Errorf("replica at version %d, begun %d: %w", blocks.Version, blocks.Begun, err)
				}
				return err
			},
		})
	}
	if lane == transport.LaneRead {
		return s.retryWithLease(ctx, attempt)
	}
	return s.retryTransfer(ctx, bulkNodes, read.BlockCount*placement.BlockSize, attempt)
}

// ReadChunk returns the verified content of a chunk. It wraps wire.StatusNotFound if a checkpoint has freed it.
func (s *Session) ReadChunk(ctx context.Context, id wire.ChunkID) (payload []byte, err error) {
	address := logAddress{s.name, s.findLogGroup(id.LSN)}
	err = s.retryTransfer(ctx, placement.ListNodes(s.client.view.Load().getLogGroup(address).Members), estimatedChunkSize, func(ctx context.Context, view *clusterView) error {
		group := view.getLogGroup(address)
		nodes := placement.ListNodes(group.Members)
		return s.client.readFromAny(ctx, view, hedgedRead{
			nodes: nodes, lane: transport.LaneBulk, hedgeDelay: max(chunkHedgeDelay, s.client.stripeTransfers.getHedgeDelay(nodes)),
			buildRequest: func(node placement.NodeID) wire.Message {
				member, _ := group.FindMember(node)
				return &wire.ReadChunk{Route: address.getRoute(group, member), ID: id}
			},
			isSuperseded: func(failure fanout.Response) bool {
				return errors.Is(failure.Err, wire.StatusNotFound) && id.LSN <= s.checkpointLSN.Load()
			},
			check: func(response *fanout.Response) error {
				chunk, err := wire.GetBody[*wire.Chunk](&response.Reply)
				if err != nil {
					return err
				}
				if payload = chunk.Payload; wire.ComputeChunkChecksum(payload) != id.Checksum {
					return fmt.Errorf("%w: chunk %016x fails its checksum", wire.StatusCorrupt, id.Checksum)
				}
				return nil
			},
		})
	})
	if errors.Is(err, wire.StatusNotFound) && id.LSN > s.checkpointLSN.Load() {
		err = cmp.Or(s.checkNoForeignCheckpoint(ctx, id.LSN), err)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %016x of LSN %d of %q: %w", id.Checksum, id.LSN, s.name, err)
	}
	return payload, nil
}

// checkNoForeignCheckpoint fails the session if another owner's checkpoint has freed the chunks
// of lsn. That of an earlier owner can be on a minority that recovery missed, and spread by merges.
func (s *Session) checkNoForeignCheckpoint(ctx context.Context, lsn uint64) error {
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
	defer cancel()
	probes := s.probeLock(s.client.view.Load())
	probes.AwaitAll(ctx)
	for _, state := range listStates(probes.Successes, probes.Failures) {
		if state.Checkpoint.LSN >= lsn && lsn > s.checkpointLSN.Load() {
			return s.recordFailure(fmt.Errorf("another owner's checkpoint at LSN %d has freed a chunk", state.Checkpoint.LSN))
		}
	}
	return nil
}

// checkMajorityReachable fails if too many of nodes are known to be unreachable and still do not answer.
func (c *Client) checkMajorityReachable(ctx context.Context, view *clusterView, nodes []placement.NodeID) error {
	reachableCount := 0
	for _, node := range nodes {
		if !view.getPeer(node).isUnreachable.Load() && view.GetNode(node).IsUp {
			reachableCount++
		}
	}
	if reachableCount >= shardMajority {
		return nil
	}
	return c.pingNodes(view, nodes).AwaitSuccesses(ctx, shardMajority)
}
