package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	quorumAuditInterval = 400 * time.Millisecond
	// quorumAuditTimeout skips the members that are paused or have a slow disk.
	quorumAuditTimeout = 50 * time.Millisecond
	auditedChunksName  = "audited chunks"
)

// committedRecord is an acknowledged record and the chunks that it indexes.
type committedRecord struct {
	lsn    uint64
	chunks []wire.ChunkID
	group  placement.LogGroup
}

// logInventory is what the voters of one generation hold of a committedRecord.
type logInventory struct {
	group *placement.Group
	// holderCount and missingCount are those of the record or chunk with the fewest copies.
	holderCount, missingCount int
	// isCheckpointed says that the stripes hold the record.
	isCheckpointed bool
}

// queryMembers returns the auditor's responses from the members of a log's group.
func (c *cluster) queryMembers(name string, logGroup placement.LogGroup, buildRequest func(wire.Route, placement.NodeID) wire.Message) (*placement.Group, *fanout.Collector) {
	group := c.monitors.getMap().Groups[c.Layout.ResolveLogGroup(name, logGroup)]
	collector := fanout.NewCollector(len(group.Members))
	for _, member := range group.Members {
		request := buildRequest(wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined, Group: logGroup}, member.Node)
		c.auditor.Send(c.getNode(member.Node).getEndpoint(), transport.ClassBulk, request, collector.AddRequest(member.Node))
	}
	ctx, cancel := context.WithTimeout(c.ctx, quorumAuditTimeout)
	defer cancel()
	collector.AwaitAll(ctx)
	return group, collector
}

func buildProbe(route wire.Route, _ placement.NodeID) wire.Message { return &wire.Probe{Route: route} }

func (c *cluster) fetchLogInventory(name string, record committedRecord) logInventory {
	readings := map[placement.NodeID]wire.NodeTime{}
	if record.group != placement.HomeGroup {
		_, probes := c.queryMembers(name, record.group, buildProbe)
		for _, probe := range probes.Successes {
			readings[probe.Node] = probe.Reply.Clock
		}
	}
	group, collector := c.queryMembers(name, record.group, func(route wire.Route, node placement.NodeID) wire.Message {
		route.Reading = readings[node]
		return &wire.ReadLog{Route: route, FirstLSN: record.lsn, LastLSN: record.lsn, OmitsPayloads: true}
	})
	if record.group != placement.HomeGroup && c.observer.getStoredCheckpointLSN(name) >= record.lsn {
		// The members may have forgotten the log.
		return logInventory{group: group, isCheckpointed: true}
	}

	inventory := logInventory{group: group}
	// missingCounts has an element for each chunk, and then one for the record.
	missingCounts := make([]int, len(record.chunks)+1)
	for _, response := range collector.Successes {
		page := response.Reply.Body.(*wire.LogPage)
		if page.Checkpoint.LSN >= record.lsn || page.Checkpoint.LSN == 0 && c.mayHavePurged(response.Node, name, record.lsn) {
			inventory.isCheckpointed = true
			continue
		}
		for index := range missingCounts {
			if index == len(record.chunks) && len(page.Entries) == 0 || index < len(record.chunks) && !slices.Contains(page.Chunks, record.chunks[index]) {
				missingCounts[index]++
			}
		}
	}
	inventory.missingCount = slices.Max(missingCounts)
	inventory.holderCount = len(collector.Successes) - inventory.missingCount
	return inventory
}

// mayHavePurged reports whether both a deletion and the purged floor of the home member cover lsn. A member that no longer answers may have.
func (c *cluster) mayHavePurged(member placement.NodeID, name string, lsn uint64) bool {
	if c.observer.getDeletedLSN(name) < lsn {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, quorumAuditTimeout)
	defer cancel()
	request := &wire.ListLocks{Group: c.Layout.GetLockGroup(name)}
	list, err := transport.Fetch[*wire.LockList](ctx, c.auditor, c.getNode(member).getEndpoint(), transport.ClassControl, request)
	return err != nil || list.Floors.Purged >= lsn
}

// auditQuorums checks until ctx ends that no majority of voters lacks the last
// commit. An open on that majority would lose it, but opens rarely meet it.
func (c *cluster) auditQuorums(ctx context.Context) {
	for clock.Sleep(ctx, quorumAuditInterval) == nil {
		for _, model := range c.databases {
			if record := model.getLastCommit(); record.lsn > 0 {
				c.addCount(auditedChunksName, uint64(len(record.chunks)))
				if inventory := c.fetchLogInventory(model.name, record); inventory.missingCount >= inventory.group.CountMajority() {
					c.reportFailure("%d voters of group %+v lack commit %+v of %s (P1)", inventory.missingCount, *inventory.group, record, model.name)
				}
			}
		}
	}
}

// checkLogCopies succeeds if the last commit is in the stripes or on three members.
func (c *cluster) checkLogCopies(model *database) error {
	record := model.getLastCommit()
	if inventory := c.fetchLogInventory(model.name, record); !inventory.isCheckpointed && inventory.holderCount < placement.ReplicaCount {
		return fmt.Errorf("commit %+v has %d copies in group %+v", record, inventory.holderCount, *inventory.group)
	}
	return nil
}
