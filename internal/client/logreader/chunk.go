package logreader

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// estimatedChunkSize is the size in bytes at which the read of a chunk counts toward a transfer window.
const estimatedChunkSize = 1 << 20

// ChunkLocator is what the writer of a log knows about its chunks.
type ChunkLocator interface {
	// FindLogGroup returns the group that stores lsn.
	FindLogGroup(lsn uint64) placement.LogGroup
	// GetCheckpointLSN returns the LSN of the latest checkpoint that the owner has sent.
	GetCheckpointLSN() uint64
}

// ReadChunk returns the verified content of a chunk. It wraps wire.StatusNotFound if a checkpoint has freed it.
func ReadChunk(ctx context.Context, ownerLease *lease.Lease, locator ChunkLocator, id wire.ChunkID) (payload []byte, err error) {
	address := cluster.LogAddress{Name: ownerLease.Name, Group: locator.FindLogGroup(id.LSN)}
	members := placement.ListNodes(ownerLease.Client.GetView().GetLogGroup(address).Members)
	err = ownerLease.RetryTransfer(ctx, members, estimatedChunkSize, func(ctx context.Context, view *cluster.View) (err error) {
		payload, err = fetchChunk(ctx, ownerLease.Client, view, address, id, func() bool { return id.LSN <= locator.GetCheckpointLSN() })
		return err
	})
	if errors.Is(err, wire.StatusNotFound) && id.LSN > locator.GetCheckpointLSN() {
		err = cmp.Or(checkNoForeignCheckpoint(ctx, ownerLease, locator, id.LSN), err)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %016x of LSN %d of %q: %w", id.Checksum, id.LSN, ownerLease.Name, err)
	}
	return payload, nil
}

// checkNoForeignCheckpoint fails the lease if another owner's checkpoint has freed the chunks
// of lsn. That of an earlier owner can be on a minority that recovery missed, and spread by catch-ups.
func checkNoForeignCheckpoint(ctx context.Context, ownerLease *lease.Lease, locator ChunkLocator, lsn uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timing.FirstAttemptTimeout)
	defer cancel()
	probes := ownerLease.ProbeLock(ownerLease.Client.GetView())
	probes.AwaitAll(ctx)
	for _, state := range lease.ListStates(probes.Successes, probes.Failures) {
		if state.Checkpoint.LSN >= lsn && lsn > locator.GetCheckpointLSN() {
			return ownerLease.RecordFailure(fmt.Errorf("another owner's checkpoint at LSN %d has freed a chunk", state.Checkpoint.LSN))
		}
	}
	return nil
}

// ReadPinnedChunk is ReadChunk for a reader without a lease.
func ReadPinnedChunk(ctx context.Context, client *cluster.Client, address cluster.LogAddress, id wire.ChunkID) (payload []byte, err error) {
	members := placement.ListNodes(client.GetView().GetLogGroup(address).Members)
	err = client.RetryTransfer(ctx, members, estimatedChunkSize, func(ctx context.Context, view *cluster.View) (err error) {
		payload, err = fetchChunk(ctx, client, view, address, id, func() bool { return false })
		return err
	})
	return payload, err
}

// fetchChunk makes one attempt. It asks no further member after one lacks the chunk, if isFreed explains that.
func fetchChunk(ctx context.Context, client *cluster.Client, view *cluster.View, address cluster.LogAddress, id wire.ChunkID, isFreed func() bool) (payload []byte, err error) {
	group := view.GetLogGroup(address)
	nodes := placement.ListNodes(group.Members)
	err = client.ReadFromAny(ctx, view, cluster.HedgedRead{
		Nodes: nodes, TrafficClass: transport.ClassBulk, HedgeDelay: max(timing.ChunkHedgeDelay, client.StripeTransfers.GetHedgeDelay(nodes)),
		BuildRequest: func(node placement.NodeID) wire.Message {
			member, _ := group.FindMember(node)
			return &wire.ReadChunk{Route: address.GetRoute(group, member), ID: id}
		},
		IsSuperseded: func(failure fanout.Response) bool {
			return errors.Is(failure.Err, wire.StatusNotFound) && isFreed()
		},
		Check: func(response *fanout.Response) error {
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
	return payload, err
}
