package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (n *Node) checkDeadline(deadline wire.NodeTime, now time.Duration) error {
	err := acceptor.CheckDeadline(deadline, wire.NodeTime{BootID: n.bootID, Time: now})
	// A live owner also sends a deadline from before the node's restart, so that is no fenced write.
	if err != nil && deadline.BootID == n.bootID {
		return n.counters.countRejection(err)
	}
	return err
}

// applyGuarded calls apply atomically with the checks of generation, deadline, epoch and lease.
func (n *Node) applyGuarded(guard *wire.Guard, now time.Duration, apply func(*lease) (wal.Sequence, error)) (wal.Sequence, error) {
	v, err := n.lockVoterAt(&guard.Route, now)
	if err != nil {
		return 0, err
	}
	defer v.mutex.Unlock()
	if err := n.checkDeadline(guard.Deadline, v.now); err != nil {
		return 0, err
	}
	l, err := v.admitWrite(&guard.Claim)
	if err != nil {
		return 0, n.counters.countRejection(err)
	}
	return apply(l)
}

func (v *voter) admitWrite(claim *wire.Claim) (*lease, error) {
	if !v.isHome {
		return v.admitEpoch(claim.Epoch, claim.Reading, v.leaseDuration)
	}
	l, err := v.admitOwner(claim)
	if err == nil {
		err = l.CheckExpiry(claim.Name, v.now)
	}
	return l, err
}

func checkPayloadSize(payload []byte) error {
	if len(payload) > wire.MaxPayloadSize {
		return fmt.Errorf("%w: payload of %d bytes, limit %d", wire.StatusInvalid, len(payload), wire.MaxPayloadSize)
	}
	return nil
}

func (n *Node) setCheckpoint(request *wire.SetCheckpoint) (wal.Sequence, error) {
	if err := acceptor.CheckHomeRoute(&request.Route, true); err != nil {
		return 0, err
	}
	if count, limit := len(request.Checkpoint.ShardVersions), n.clusterMap.Load().Layout.ShardCount; count > int(limit) {
		return 0, fmt.Errorf("%w: checkpoint has %d shard versions, limit %d", wire.StatusInvalid, count, limit)
	}
	return n.applyGuarded(&request.Guard, n.options.Clock(), func(l *lease) (wal.Sequence, error) {
		sequence, err := l.database.SetCheckpoint(request.Checkpoint)
		if err != nil || !request.ReleasesLease {
			return sequence, err
		}
		l.EndReservations(&wire.Release{Claim: request.Claim})
		return l.releaseLock(request.Token)
	})
}

func (n *Node) writeChunk(request *wire.WriteChunk) error {
	if err := checkPayloadSize(request.Payload); err != nil {
		return err
	}
	if checksum := wire.ComputeChunkChecksum(request.Payload); checksum != request.ID.Checksum {
		return fmt.Errorf("%w: chunk has checksum %016x, expected %016x", wire.StatusInvalid, checksum, request.ID.Checksum)
	}
	var database *logstore.Database
	checkGuard := func() error {
		_, err := n.applyGuarded(&request.Guard, n.options.Clock(), func(l *lease) (wal.Sequence, error) {
			database = l.database
			return 0, nil
		})
		return err
	}
	if err := checkGuard(); err != nil {
		return err
	}
	n.shards.ReclaimPinnedSpace(uint64(len(request.Payload)))
	if err := database.PutChunk(request.ID, request.Payload); err != nil {
		return err
	}
	// A catch-up that began during PutChunk may have missed the chunk. The second check then withholds the acknowledgement.
	return checkGuard()
}

// checkShardRoute checks that the sender knows the shard's current replicas.
func (n *Node) checkShardRoute(route *wire.Route, shard placement.ShardIndex) error {
	clusterMap := n.clusterMap.Load()
	if err := wire.ValidateShardName(route.Name); err != nil {
		return fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	if uint8(shard) >= clusterMap.Layout.ShardCount {
		return fmt.Errorf("%w: shard %d of %d", wire.StatusInvalid, shard, clusterMap.Layout.ShardCount)
	}
	return n.checkGeneration(clusterMap.Groups[clusterMap.Layout.GetShardGroup(route.Name, shard)], route.Generation)
}

func (n *Node) fenceShard(request *wire.FenceShard) error {
	if err := n.checkShardRoute(&request.Route, request.Shard); err != nil {
		return err
	}
	return n.shards.Fence(request.Name, request.Shard, request.Epoch)
}

func (n *Node) writeShard(request *wire.WriteShard) error {
	return n.storePart(request, func() error {
		if err := n.shards.WritePart(request.Name, request.Shard, request.Epoch, &request.Part); err != nil {
			if wire.IsDiskFullError(err) {
				n.locks.ReclaimIfSpaceIsLow()
			}
			return n.counters.countRejection(err)
		}
		n.counters.appliedShardParts.Add(1)
		return nil
	})
}

// storePart calls store if the generation and the deadline of request are current.
func (n *Node) storePart(request *wire.WriteShard, store func() error) error {
	defer n.beginShardWrite()()
	if err := n.checkShardRoute(&request.Route, request.Shard); err != nil {
		return err
	}
	if err := n.checkDeadline(request.Deadline, n.options.Clock()); err != nil {
		return err
	}
	if err := store(); err != nil {
		return err
	}
	// A repair that listed this shard during store may have missed the part. The second check then withholds the acknowledgement.
	return n.checkShardRoute(&request.Route, request.Shard)
}
