package node

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// assumeUnknownLeases precedes the node's vote in row. Without enough voters among sources, all their disks may be restored ones,
// so a lease that the node's previous process has granted may be on none of them. That process ended before this one started.
// With enough voters, or with one and a proven disk, the node only inherits what they still assume.
func (n *Node) assumeUnknownLeases(clusterMap *placement.Map, row *placement.Group, sources []fanout.Response) {
	var remaining time.Duration
	knowsLocks := countMissingVoters(row, sources) == 0 || len(selectVoters(sources)) > 0 && n.disk.HasProvenCopy(clusterMap, row)
	if !knowsLocks && !n.isFirstProcess.Load() {
		remaining = clusterMap.LeaseDuration - time.Since(n.startTime)
	}
	for _, source := range sources {
		remaining = max(remaining, source.Reply.Body.(*wire.LockList).RemainingUnknownLease)
	}
	g := &n.groups[row.Index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.AssumeUnknownLeases(n.options.Clock() + min(remaining, clusterMap.LeaseDuration))
}

// getRemainingUnknownLease returns how long the node still refuses new owners in any of its groups.
func (n *Node) getRemainingUnknownLease(clusterMap *placement.Map) (remaining time.Duration) {
	now := n.options.Clock()
	for _, index := range n.listMemberships(clusterMap) {
		g := &n.groups[index]
		g.mutex.Lock()
		remaining = max(remaining, g.GetRemainingUnknownLease(now))
		g.mutex.Unlock()
	}
	return remaining
}
