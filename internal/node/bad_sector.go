package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// Invariant: a start discards unreadable bytes only after it has seen the cluster complete without this node. The read error may be
// transient, but the result is then that of one corrupt disk. Two nodes with read errors each wait for the other, and discard nothing.

const (
	// redundancyTimeout covers the time in which the monitors notice that the node is down.
	redundancyTimeout        = 15 * time.Second
	redundancyRequestTimeout = 2 * time.Second
	redundancyPollInterval   = time.Second
)

// ErrUnreadable ends a node that cannot read a part of a log or an image file. Options.DiscardsBadSectors may then start it.
var ErrUnreadable = wal.ErrUnreadable

// awaitRedundancy returns nil once checkRedundancy does.
func awaitRedundancy(options *Options) error {
	for start := time.Now(); ; time.Sleep(redundancyPollInterval) {
		err := checkRedundancy(options)
		if err == nil {
			options.Logger.Warn("the other nodes have all data, so this start discards what it cannot read")
			return nil
		}
		if time.Since(start) >= redundancyTimeout {
			return fmt.Errorf("%w, and the cluster may need that data: %w", ErrUnreadable, err)
		}
	}
}

// checkRedundancy returns nil if every other member of every group votes and has no stale shard.
func checkRedundancy(options *Options) error {
	clusterMap, err := fetchLeaderMap(options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), redundancyRequestTimeout)
	defer cancel()
	collector := fanout.NewCollector(len(clusterMap.Nodes))
	collector.Check = fanout.RequireBody[*wire.NodeReport]
	for index := range clusterMap.Nodes {
		if peer := &clusterMap.Nodes[index]; peer.IsUp && peer.ID != options.ID {
			options.Network.Send(transport.GetNodeEndpoint(peer), transport.ClassControl, &wire.GetNodeReport{IncludesGroups: true}, collector.AddRequest(peer.ID))
		}
	}
	collector.AwaitAll(ctx)
	reports := status.Reports{}
	for _, response := range collector.Successes {
		reports.AddReport(response.Reply.Body.(*wire.NodeReport))
	}
	for _, group := range clusterMap.Groups {
		for _, member := range group.Members {
			if progress := reports.GetProgress(clusterMap, group, member); member.Node != options.ID && (!progress.IsVoting || progress.StaleShardCount > 0) {
				return fmt.Errorf("%s is down or behind in group %d", member.Node.GetName(), group.Index)
			}
		}
	}
	return nil
}

func fetchLeaderMap(options *Options) (clusterMap *placement.Map, failures error) {
	for _, monitor := range options.Monitors {
		ctx, cancel := context.WithTimeout(context.Background(), redundancyRequestTimeout)
		clusterMap, err := status.FetchServerMap(ctx, options.Network, monitor)
		if cancel(); err == nil {
			return clusterMap, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// ListUnreadableDatabases returns the names with a record or a chunk that this node cannot read, and so cannot compact.
func (n *Node) ListUnreadableDatabases() (names []string) {
	clusterMap := n.clusterMap.Load()
	if clusterMap == nil {
		return nil
	}
	for _, index := range n.listMemberships(clusterMap) {
		for _, database := range n.locks.ListDatabases(index) {
			if database.HasUnreadablePayload() {
				names = append(names, database.GetName())
			}
		}
	}
	return names
}
