package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// comparisonConcurrency is the number of shards that CompareReplicas reads at a time.
	comparisonConcurrency = 8
	// maxReportedFailureCount limits the error of CompareReplicas, since one stopped node fails many shards.
	maxReportedFailureCount = 10
	// A comparison of a page is repeated for versionTimeout while checkpoints keep the replicas at different versions.
	versionTimeout    = 30 * time.Second
	versionRetryDelay = 50 * time.Millisecond
	// KeepReplica fails once repair has replaced no block for replacementTimeout.
	replacementTimeout      = 5 * time.Minute
	replacementPollInterval = time.Second
)

// Divergence is a shard whose replicas have one version and intact checksums, but different content.
type Divergence struct {
	Name string `json:"name"`
	// Snapshot is the label if the shard is one of a snapshot of the database.
	Snapshot string               `json:"snapshot,omitempty"`
	Shard    placement.ShardIndex `json:"shard"`
	Blocks   []DivergentBlock     `json:"blocks"`
}

// DivergentBlock is a block with several contents.
type DivergentBlock struct {
	Index uint64 `json:"index"`
	// NodesByContent has for each content the nodes that store it.
	NodesByContent [][]placement.NodeID `json:"nodes_by_content"`
}

// replicaSet is the replicas of one shard.
type replicaSet struct {
	client *quorum.Client
	key    shardKey
	nodes  []placement.NodeID
}

// CompareReplicas compares the SHA-256 of every block on all replicas, and returns the shards that differ in name order.
// Unless name is empty, it covers only that database and its snapshots. It takes no lease.
// A shard that cannot be read stops no other, and the result has the blocks that were found until its error.
func (c *Catalog) CompareReplicas(ctx context.Context, name string) ([]Divergence, error) {
	sets, err := c.listReplicaSets(ctx, func(listed Reference) bool { return name == "" || listed.Name == name })
	if err == nil && name != "" && len(sets) == 0 {
		_, err = c.client.DescribeDatabase(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	divergences, failures := make([]Divergence, len(sets)), make([]error, len(sets))
	var readers errgroup.Group
	readers.SetLimit(comparisonConcurrency)
	for index, set := range sets {
		readers.Go(func() error {
			blocks, err := set.findDivergentBlocks(ctx, nil)
			reference := ParseLockName(placement.GetLockName(set.key.name))
			if divergences[index] = (Divergence{reference.Name, reference.Label, set.key.index, blocks}); err != nil {
				failures[index] = fmt.Errorf("compare shard %d of %v: %w", set.key.index, reference, err)
			}
			return nil
		})
	}
	_ = readers.Wait() // The errors are in failures.
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		err = fmt.Errorf("%d of %d shards were not compared: %w", len(failures), len(sets), errors.Join(failures[:min(len(failures), maxReportedFailureCount)]...))
	}
	return slices.DeleteFunc(divergences, func(found Divergence) bool { return len(found.Blocks) == 0 }), err
}

// SelectReplicas makes ExportDatabase write the content that reference would have after KeepReplica for each entry of nodesByShard. It stores nothing.
func (c *Catalog) SelectReplicas(ctx context.Context, reference Reference, nodesByShard map[placement.ShardIndex]placement.NodeID) error {
	for _, shard := range slices.Sorted(maps.Keys(nodesByShard)) {
		if _, err := c.findReplicaSet(ctx, reference, shard, nodesByShard[shard]); err != nil {
			return err
		}
	}
	c.client.SelectReplicas(nodesByShard)
	return nil
}

// findReplicaSet fails unless node has a replica of shard.
func (c *Catalog) findReplicaSet(ctx context.Context, reference Reference, shard placement.ShardIndex, node placement.NodeID) (replicaSet, error) {
	sets, err := c.listReplicaSets(ctx, func(listed Reference) bool { return listed == reference })
	if err != nil {
		return replicaSet{}, err
	}
	index := slices.IndexFunc(sets, func(set replicaSet) bool { return set.key.index == shard && slices.Contains(set.nodes, node) })
	if index < 0 {
		return replicaSet{}, fmt.Errorf("%s has no replica of shard %d of %v", node.GetName(), shard, reference)
	}
	return sets[index], nil
}

// KeepReplica gives the other replicas of a shard the blocks of the one on node, and returns the number of blocks that differed.
func (c *Catalog) KeepReplica(ctx context.Context, reference Reference, shard placement.ShardIndex, node placement.NodeID) (blockCount int, err error) {
	set, err := c.findReplicaSet(ctx, reference, shard, node)
	if err != nil {
		return 0, err
	}
	initial, err := set.findDivergentBlocks(ctx, nil)
	// A replica copies a rejected block and its neighbors from a random peer, which may have the same content, or a wrong neighbor.
	// The kept replica never changes, and no other block than the initial ones can come to differ.
	minCount, deadline := len(initial), time.Now().Add(replacementTimeout)
	for blocks := initial; err == nil && len(blocks) > 0; blocks, err = set.findDivergentBlocks(ctx, initial) {
		if len(blocks) < minCount {
			minCount, deadline = len(blocks), time.Now().Add(replacementTimeout)
		} else if time.Now().After(deadline) {
			return 0, fmt.Errorf("%d blocks of shard %d of %v still differ, and repair has replaced none for %v", len(blocks), shard, reference, replacementTimeout)
		}
		for _, block := range blocks {
			if err := set.rejectOtherContents(ctx, block, node); err != nil {
				return 0, err
			}
		}
		if err := clock.Sleep(ctx, replacementPollInterval); err != nil {
			return 0, err
		}
	}
	return len(initial), err
}

func (s replicaSet) rejectOtherContents(ctx context.Context, block DivergentBlock, keptNode placement.NodeID) error {
	others := slices.DeleteFunc(slices.Clone(block.NodesByContent), func(nodes []placement.NodeID) bool { return slices.Contains(nodes, keptNode) })
	if len(others) == len(block.NodesByContent) {
		return fmt.Errorf("%s has lost block %d, expected a replica that has it", keptNode.GetName(), block.Index)
	}
	return s.client.RejectBlock(ctx, slices.Concat(others...), s.key.name, block.Index)
}

// listReplicaSets returns the shards that the selected databases and snapshots use, in order.
func (c *Catalog) listReplicaSets(ctx context.Context, isSelected func(Reference) bool) (sets []replicaSet, err error) {
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	states, err := c.client.ListLockStates(ctx)
	if err != nil {
		return nil, err
	}
	states = slices.DeleteFunc(states, func(state wire.LockState) bool { return !state.Last.Exists || !isSelected(ParseLockName(state.Name)) })
	logs, err := c.verifyLogs(ctx, states)
	if err != nil {
		return nil, err
	}
	for index, state := range states {
		checkpoint := logs[index].checkpoint
		for shard := range placement.ShardIndex(clusterMap.Layout.CountShards(checkpoint.Size)) {
			key := shardKey{checkpoint.GetShardName(state.Name), shard}
			members := clusterMap.Groups[clusterMap.Layout.GetShardGroup(key.name, shard)].Members
			sets = append(sets, replicaSet{c.client, key, slices.Sorted(slices.Values(placement.ListNodes(members[:placement.ReplicaCount])))})
		}
	}
	return sets, nil
}

// findDivergentBlocks compares the pages that have the ascending blocks of selected, or all if that is nil. With an error it returns those found until then.
func (s replicaSet) findDivergentBlocks(ctx context.Context, selected []DivergentBlock) (blocks []DivergentBlock, err error) {
	deadline := time.Now().Add(versionTimeout)
	for firstBlock := uint64(0); ; {
		if selected != nil {
			index := slices.IndexFunc(selected, func(block DivergentBlock) bool { return block.Index >= firstBlock })
			if index < 0 {
				return blocks, nil
			}
			selected, firstBlock = selected[index:], selected[index].Index
		}
		pages, err := s.readPages(ctx, firstBlock)
		if err != nil {
			return blocks, err
		}
		state, nextBlock, isLast := pages[0].State, pages[0].NextBlock, true
		hasOneVersion := state.AppliedLSN == state.MaxWrittenLSN
		for _, page := range pages {
			nextBlock, isLast = min(nextBlock, page.NextBlock), isLast && page.IsLastPage
			hasOneVersion = hasOneVersion && page.State.AppliedLSN == state.AppliedLSN && page.State.MaxWrittenLSN == state.AppliedLSN
		}
		// Equal blocks need no common version, except to show where the shard ends.
		found := s.comparePages(pages, nextBlock)
		if hasOneVersion && isLast || nextBlock > firstBlock && (hasOneVersion || len(found) == 0) {
			if blocks = append(blocks, found...); hasOneVersion && isLast {
				return blocks, nil
			}
			firstBlock, deadline = nextBlock, time.Now().Add(versionTimeout)
		} else if time.Now().After(deadline) {
			return blocks, fmt.Errorf("its replicas have had different versions for %v; repeat the command once `picket status` says healthy", versionTimeout)
		} else if err := clock.Sleep(ctx, versionRetryDelay); err != nil {
			return blocks, err
		}
	}
}

// digestPage is a page of a replica, and the digests of its blocks by index.
type digestPage struct {
	*wire.ChangePage
	digests map[uint64]wire.BlockDigest
}

// readPages returns a page of the first replica, and from each other the blocks that may differ from those.
func (s replicaSet) readPages(ctx context.Context, firstBlock uint64) (pages []digestPage, err error) {
	request, content := wire.ReadChanges{Name: s.key.name, Shard: s.key.index, FirstBlock: firstBlock}, make([]byte, placement.BlockSize)
	for _, node := range s.nodes {
		page := digestPage{digests: map[uint64]wire.BlockDigest{}}
		if page.ChangePage, err = s.client.ReadReplica(ctx, node, new(request)); err != nil {
			return nil, fmt.Errorf("read from %s: %w", node.GetName(), err)
		}
		for rest := page.Deltas; len(rest) > 0; {
			var block delta.Block
			if block, rest, err = delta.ParseBlock(rest); err != nil {
				return nil, err
			}
			if page.digests[block.Index] = (wire.BlockDigest{}); block.IsWhole() {
				block.Apply(content)
				page.digests[block.Index] = wire.ComputeBlockDigest(content)
			}
			if len(pages) == 0 {
				request.KnownDigests = append(request.KnownDigests, page.digests[block.Index])
			}
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// comparePages covers the blocks below endBlock. It ignores a copy that its replica has lost, which repair replaces.
func (s replicaSet) comparePages(pages []digestPage, endBlock uint64) (blocks []DivergentBlock) {
	for _, index := range slices.Sorted(maps.Keys(pages[0].digests)) {
		var digests []wire.BlockDigest
		block := DivergentBlock{Index: index}
		for replicaIndex, page := range pages {
			digest, isSent := page.digests[index]
			if !isSent {
				digest = pages[0].digests[index]
			}
			if position := slices.Index(digests, digest); position >= 0 {
				block.NodesByContent[position] = append(block.NodesByContent[position], s.nodes[replicaIndex])
			} else if digest.IsKnown() {
				digests, block.NodesByContent = append(digests, digest), append(block.NodesByContent, []placement.NodeID{s.nodes[replicaIndex]})
			}
		}
		if index < endBlock && len(digests) > 1 {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
