package node

import (
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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
	options.GetFlushLatency, options.BeginCopy = n.locks.GetFlushLatency, n.beginShardCopy
	options.IsServingCommits = func() bool { return n.locks.GetFlushLatency() > 0 }
	options.ScrubPosition, _ = readFile(n.options.FileSystem, scrubPositionPath, maxScrubPositionSize) // Without it a new pass starts.
	options.SaveScrubPosition = func(content []byte) error { return replaceFile(n.options.FileSystem, scrubPositionPath, content) }
	return repair.New(options)
}
