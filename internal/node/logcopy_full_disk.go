package node

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// fullDiskAction is what a logCopier does with a record or a chunk for which the disk has no space.
// Restarted members must vote again, because no delete frees space without their majority.
type fullDiskAction uint8

const (
	// failCopy is for anti-entropy, and for a node that has not voted in the group with this disk.
	failCopy fullDiskAction = iota
	// skipCopy is for a disk that provably has all that the node has acknowledged. The node resumes, as in catchup.Quorum.CanResume.
	skipCopy
	// useReserve is for any other restarted member. It stores what has too few copies elsewhere in the reserves of the logs.
	useReserve
)

func (c *logCopier) selectFullDiskAction(clusterMap *placement.Map) fullDiskAction {
	n := c.node
	switch {
	case c.copies.IsLocalBlank || n.isVoter(c.groupIndex):
		return failCopy
	case n.disk.HasProvenCopy(clusterMap, c.row):
		return skipCopy
	default:
		return useReserve
	}
}

// omitReplicatedChunks removes from chunks those for which catchup.IsReplicated is true. A member that does not answer counts as no copy.
func (c *logCopier) omitReplicatedChunks(ctx context.Context, name string, chunks []wire.ChunkID) []wire.ChunkID {
	if !c.canOmitReplicated() {
		return chunks
	}
	copyCounts := map[wire.ChunkID]int{}
	for _, id := range catchup.ListOtherMembers(c.row, c.node.options.ID) {
		source := c.createSource(transport.GetNodeEndpoint(c.node.clusterMap.Load().GetNode(id)), name)
		if headers, err := commitlog.ReadHeaders(ctx, source, 1); err == nil {
			for _, chunk := range headers.Chunks {
				copyCounts[chunk]++
			}
		}
	}
	return slices.DeleteFunc(chunks, func(chunk wire.ChunkID) bool { return catchup.IsReplicated(copyCounts[chunk]) })
}
