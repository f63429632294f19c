package logreader

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// listSources returns the members of group from which the reader may take the log, in order of preference.
// A probe needs no disk, so a node among responses may be unable to return a page. Without a seal, any majority can replace them.
func (r *Reader) listSources(group *placement.Group, responses []fanout.Response) []placement.NodeID {
	nodes, rotation := make([]placement.NodeID, len(responses)), int(r.lease.Owner.Token%uint64(len(responses)))
	for index, response := range responses {
		// Payloads come from the first source that has them. The fastest member would be that for all databases.
		nodes[(index+rotation)%len(nodes)] = response.Node
	}
	for _, member := range group.Members {
		if r.sealEpoch == 0 && !slices.Contains(nodes, member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	var timelyNodes, lateNodes []placement.NodeID
	for _, node := range nodes {
		if r.progress.loader.isLate(node) {
			lateNodes = append(lateNodes, node)
		} else {
			timelyNodes = append(timelyNodes, node)
		}
	}
	return append(timelyNodes, lateNodes...)
}

// computeHedgeDelay grows with the duration of the attempt so far, and thus with the network's latency.
func (r *Reader) computeHedgeDelay() time.Duration {
	return timing.LogHedgeDelay + 2*time.Since(r.startTime)
}
