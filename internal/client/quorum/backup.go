package quorum

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// maxClockNodeCount is the number of nodes whose clocks FetchNodeTimes reads. It waits clockReadTimeout for all, and then for a majority.
	maxClockNodeCount = 5
	clockReadTimeout  = time.Second
)

func (c *Client) listLiveNodes(ctx context.Context) (view *cluster.View, nodes []placement.NodeID, err error) {
	if err := c.cluster.EnsureMap(ctx); err != nil {
		return nil, nil, err
	}
	view = c.cluster.GetView()
	for _, node := range view.Nodes {
		if node.IsUp {
			nodes = append(nodes, node.ID)
		}
	}
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("%w: no node is up", ErrUnavailable)
	}
	return view, nodes, nil
}

// AnnounceBackup sends the result of describeService, for the address of one node, to all nodes that are up, and waits for them until ctx ends.
// It fails only if none accepts. It returns the distinct wire.Revocations of the replies.
func (c *Client) AnnounceBackup(ctx context.Context, describeService func(nodeAddress string) (wire.BackupService, error)) (revocations [][]byte, err error) {
	view, nodes, err := c.listLiveNodes(ctx)
	if err != nil {
		return nil, err
	}
	service, err := describeService(view.GetNode(nodes[0]).Address)
	if err != nil {
		return nil, err
	}
	replies := c.cluster.SendToNodes(view, nodes, &wire.AnnounceBackup{Service: service})
	replies.Check = fanout.RequireBody[*wire.Revocations]
	replies.AwaitAll(ctx)
	for _, response := range replies.Successes {
		revocations = append(revocations, response.Reply.Body.(*wire.Revocations).Encoded)
	}
	return slices.CompactFunc(revocations, bytes.Equal), replies.AwaitSuccesses(ctx, 1)
}

// FetchNodeTimes returns the system clocks of some nodes. That of a node of release 0.3.0 is zero, and so is that of one that does not answer.
func (c *Client) FetchNodeTimes(ctx context.Context) ([]time.Time, error) {
	view, nodes, err := c.listLiveNodes(ctx)
	if err != nil {
		return nil, err
	}
	nodes = nodes[:min(len(nodes), maxClockNodeCount)]
	replies := c.cluster.SendToNodes(view, nodes, &wire.ListBackupServices{})
	replies.Check = fanout.RequireBody[*wire.BackupServiceList]
	allCtx, cancel := context.WithTimeout(ctx, clockReadTimeout)
	defer cancel()
	replies.AwaitAll(allCtx)
	// Without a majority the result is no evidence, and the caller's own requests report an outage.
	majorityCtx, cancel := context.WithTimeout(ctx, transport.CallTimeout)
	defer cancel()
	_ = replies.AwaitSuccesses(majorityCtx, len(nodes)/2+1)
	times := make([]time.Time, len(nodes))
	for index, response := range replies.Successes {
		if microseconds := response.Reply.Body.(*wire.BackupServiceList).Time; microseconds != 0 {
			times[index] = time.UnixMicro(microseconds)
		}
	}
	return times, nil
}

// ReportSnapshotDeletion tells the backup services that the snapshot with lockName has been deleted by now.
func (c *Client) ReportSnapshotDeletion(ctx context.Context, lockName string) {
	queue := c.streams.GetForwarder().NewQueue(lockName)
	queue.AddDeletion()
	queue.StartFlush()
	queue.AwaitFlush(ctx)
}

// FollowServers is for a process that calls FetchMap for as long as it runs, and precedes its first request.
// FetchMap then asks the servers that the configuration at configPath has now, and after them the nodes of the client's map.
func (c *Client) FollowServers(configPath string) {
	c.cluster.ReloadSeeds = func() ([]transport.Endpoint, error) {
		seeds, err := loadSeeds(configPath)
		if err != nil {
			seeds = slices.Clone(c.cluster.Seeds)
		}
		if view := c.cluster.GetView(); view != nil {
			for _, node := range view.Nodes {
				if node.IsUp && !slices.ContainsFunc(seeds, func(seed transport.Endpoint) bool { return seed.Address == node.Address }) {
					seeds = append(seeds, transport.Endpoint{Address: node.Address, ServerName: transport.AnyNodeName})
				}
			}
		}
		return seeds, nil
	}
}
