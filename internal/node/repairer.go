package node

import (
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	scrubPositionPath    = "scrub"
	maxScrubPositionSize = 4 << 10
)

// createRepairer requires the node's stores.
func (n *Node) createRepairer(layout placement.Layout) *repair.Repairer {
	options := n.options.RepairOptions
	options.NodeID, options.Layout, options.Store, options.Hints = n.options.ID, layout, n.shards, n.hints
	options.Network, options.GetMap, options.Seed, options.Logger = n.options.Network, n.getRegisteredMap, n.bootID, n.options.Logger
	options.BeginCopy, options.GetLatencies = n.beginShardCopy, n.getLatencies
	options.IsServingCommits = func() bool { return n.recordRate.updateRate(n.counters.appendedRecords.Load(), n.options.Clock()) > 0 }
	options.ScrubPosition, _ = disk.ReadFile(n.options.FileSystem, scrubPositionPath, maxScrubPositionSize) // Without it a new pass starts.
	options.SaveScrubPosition = func(content []byte) error { return disk.ReplaceFile(n.options.FileSystem, scrubPositionPath, content) }
	return repair.New(options)
}

func (n *Node) getLatencies() wire.Latencies {
	return wire.Latencies{
		Appends: n.requestLatencies[wire.OperationAppend].GetDistribution(), Reads: n.requestLatencies[wire.OperationReadBlocks].GetDistribution(),
	}
}
