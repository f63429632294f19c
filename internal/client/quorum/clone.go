package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SetOrigin follows the commit of a wire.RecordOrigin. No checkpoint may run in between.
func (s *Session) SetOrigin(origin string) {
	s.shards.SetOrigin(origin)
	s.cloneTime.Store(time.Now().UnixMilli())
}

// addOrigin sets the fields of a checkpoint that a volume does not track.
func (s *Session) addOrigin(checkpoint *wire.Checkpoint) {
	checkpoint.Origin, checkpoint.CloneTime = s.shards.GetOrigin(), s.cloneTime.Load()
	if !s.lease.Client.GetView().HasOwnershipVersion() {
		checkpoint.Ownerships = nil // Release 0.3.1 could not read the disk of a member that has stored them.
	}
}

// StartFork starts a batch that makes an empty shard share the blocks at pin.
func (s *Session) StartFork(ctx context.Context, pin *shardclient.Pin, minVersion, maxVersion uint64, target wire.Position) (*shardclient.Batch, error) {
	return s.shards.StartFork(ctx, pin, minVersion, maxVersion, target)
}

// ListSnapshotStates is ListLockStates for the snapshots of one database. It reads only the home group.
func (c *Client) ListSnapshotStates(ctx context.Context, name string) (states []wire.LockState, err error) {
	if err := errors.Join(wire.ValidateName(name), c.cluster.EnsureMap(ctx)); err != nil {
		return nil, err
	}
	prefix := placement.GetSnapshotName(name, "")
	err = c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		list, err := c.listGroupLocks(ctx, view, view.GetLockGroup(name), prefix)
		states = list.Locks
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the snapshots of %q: %w", name, err)
	}
	states = slices.DeleteFunc(states, func(state wire.LockState) bool { return !strings.HasPrefix(state.Name, prefix) })
	for index, state := range states {
		if state.Last.Next == placement.HomeGroup {
			continue
		}
		if states[index], err = c.DescribeDatabase(ctx, state.Name); err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return states, nil
}

// MeasureSnapshots returns the bytes of one copy of the blocks that only the snapshots in states use. They must be of one database.
func (c *Client) MeasureSnapshots(ctx context.Context, states []wire.LockState) (size uint64, err error) {
	measuredCounts := map[string]int{}
	for _, state := range states {
		origin := state.Checkpoint.Origin
		for ; measuredCounts[origin] < c.cluster.GetView().Layout.CountShards(state.Last.Size); measuredCounts[origin]++ {
			shardSize, err := shardclient.MeasureSnapshots(ctx, c.cluster, state.Checkpoint.GetShardName(state.Name), placement.ShardIndex(measuredCounts[origin]))
			if err != nil {
				return 0, err
			}
			size += shardSize
		}
	}
	return size, nil
}
