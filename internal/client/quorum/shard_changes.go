package quorum

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ShardChanges is what batches have written to one replica or one hint of a shard.
type ShardChanges struct {
	Shard placement.ShardIndex
	// IsComplete is false for a replica that has only a part of its batch.
	IsComplete bool
	// BlockCount is the size of the whole database after a complete batch.
	BlockCount uint64
	// Checksums has those of the written blocks, by index. A replica that was copied from a peer can list further blocks.
	Checksums map[uint64]uint64
}

func (s *ShardChanges) addDeltas(deltas []byte) error {
	for len(deltas) > 0 {
		block, rest, err := delta.ParseBlock(deltas)
		if err != nil {
			return err
		}
		s.Checksums[block.Index], deltas = block.Checksum, rest
	}
	return nil
}

// ReadShardChanges returns the replicas and hints of the shards called name that have a batch for minLSN or a later one.
// Every member of their groups must answer. It needs an admin certificate.
func (c *Client) ReadShardChanges(ctx context.Context, name string, minLSN uint64) (all []ShardChanges, err error) {
	view := c.cluster.GetView()
	for shard := range placement.ShardIndex(view.Layout.ShardCount) {
		group := view.Groups[view.Layout.GetShardGroup(name, shard)]
		nodes := placement.ListNodes(group.Members)
		for _, node := range group.ListShardHolders() {
			if view.GetNode(node).IsUp && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		for _, node := range nodes {
			changes, err := c.readNodeChanges(ctx, node, group.Index, wire.ReadChanges{Name: name, Shard: shard, Since: minLSN - 1})
			if err != nil {
				return nil, fmt.Errorf("read shard %d on %s: %w", shard, node.GetName(), err)
			}
			all = append(all, changes...)
		}
	}
	return all, nil
}

// readNodeChanges returns the replica and the hint on node, each unless it ends at request.Since or before.
func (c *Client) readNodeChanges(ctx context.Context, node placement.NodeID, group placement.GroupIndex, request wire.ReadChanges) (all []ShardChanges, err error) {
	var lists []*wire.ShardList
	err = c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) (err error) {
		if lists, err = c.fetchShardLists(ctx, view, []placement.NodeID{node}, group); err == nil && !lists[0].IsInspected {
			return fmt.Errorf("%s is still reading its shards and hints", node.GetName())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(lists[0].Shards, func(state wire.ShardState) bool {
		return state.Name == request.Name && state.Shard == request.Shard && state.MaxWrittenLSN > request.Since
	}) {
		changes, err := c.readReplicaChanges(ctx, node, request)
		if err != nil {
			return nil, err
		}
		all = append(all, changes)
	}
	if slices.ContainsFunc(lists[0].Hints, func(hint wire.HintRange) bool {
		return hint.Name == request.Name && hint.Shard == request.Shard && hint.AdvancesVersion(request.Since)
	}) {
		changes, err := c.readHintChanges(ctx, node, wire.ReadHint{Name: request.Name, Shard: request.Shard, Version: request.Since})
		return append(all, changes), err
	}
	return all, nil
}

func (c *Client) readReplicaChanges(ctx context.Context, node placement.NodeID, request wire.ReadChanges) (ShardChanges, error) {
	changes := ShardChanges{Shard: request.Shard, IsComplete: true, Checksums: map[uint64]uint64{}}
	for {
		page, err := fetchFromNode[*wire.ChangePage](ctx, c, node, new(request))
		if err != nil {
			return changes, err
		}
		changes.IsComplete, changes.BlockCount = changes.IsComplete && page.State.AppliedLSN > request.Since, page.State.BlockCount
		if err := changes.addDeltas(page.Deltas); err != nil || page.IsLastPage {
			return changes, err
		}
		request.FirstBlock = page.NextBlock
	}
}

func (c *Client) readHintChanges(ctx context.Context, node placement.NodeID, request wire.ReadHint) (ShardChanges, error) {
	changes := ShardChanges{Shard: request.Shard, IsComplete: true, Checksums: map[uint64]uint64{}}
	for ; ; request.PartIndex++ {
		hint, err := fetchFromNode[*wire.Hint](ctx, c, node, new(request))
		if err != nil {
			return changes, err
		}
		changes.BlockCount = hint.Part.BlockCount
		if err := changes.addDeltas(hint.Part.Deltas); err != nil || hint.Part.IsLast {
			return changes, err
		}
	}
}
