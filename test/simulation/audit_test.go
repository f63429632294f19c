package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/monitor/audit"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// lockStoreDirectory is where a node keeps its lock store.
const lockStoreDirectory = "locks"

// checkCopies checks P6 for a commit that has just returned. For some commits
// it also opens what a power loss would leave of each acknowledging disk.
func (c *cluster) checkCopies(key recordKey) error {
	groupIndex := c.Layout.ResolveLogGroup(key.name, c.observer.getLogGroup(key))
	acknowledgements := c.observer.getAcknowledgements(key)
	record := copySet{}
	for name, acknowledged := range acknowledgements {
		record.addCopy(name, acknowledged.generation)
	}
	if err := c.checkDurability(groupIndex, record); err != nil {
		return fmt.Errorf("record %+v has %d acknowledgements, expected 3 in two failure domains: %w", key, len(acknowledgements), err)
	}
	for _, id := range c.observer.listChunks(key) {
		if err := c.observer.checkChunkCopies(key.name, id); err != nil {
			return fmt.Errorf("chunk %+v of record %+v: %w", id, key, err)
		}
	}
	if c.commitCount.Add(1)%c.DiskAuditPeriod != 0 {
		return nil
	}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(acknowledgements)) {
		host, acknowledged := c.findNode(name), acknowledgements[name]
		snapshot, damageTime := host.snapshotDisk()
		member, _ := c.monitors.getMap().Groups[groupIndex].FindMember(host.id)
		if member.Joined != acknowledged.joined || !damageTime.Before(acknowledged.handledAt) {
			continue
		}
		if err := c.checkDurableRecord(snapshot, key); err != nil {
			errs = append(errs, fmt.Errorf("%s acknowledged record %+v, which is not durable (P6): %w", name, key, err))
		}
		c.addCount("disk audits", 1)
	}
	return errors.Join(errs...)
}

func (c *cluster) checkDurableRecord(snapshot *memdisk.FileSystem, key recordKey) (err error) {
	snapshot.SetLatency(0)
	snapshot.SetCapacity(0)
	store, err := logstore.Open(snapshot, lockStoreDirectory, logstore.Options{SegmentSize: c.SegmentSize})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	stored := store.GetDatabase(key.name, c.Layout.ResolveLogGroup(key.name, c.observer.getLogGroup(key)))
	if stored == nil {
		return errors.New("the disk has no lock object")
	}
	page, err := stored.ReadLog(key.lsn, key.lsn, false)
	if err == nil && len(page.Entries) == 0 && page.Checkpoint.LSN < key.lsn {
		return fmt.Errorf("the disk has no such entry, and checkpoint %d", page.Checkpoint.LSN)
	}
	return err
}

// evaluateStatus needs no monitor, and no network fault affects it.
func (c *cluster) evaluateStatus() *status.Cluster {
	result, reports := audit.Run(c.ctx, c.inventoryAuditor, c.monitors.getMap), status.Reports{}
	for _, host := range c.nodes {
		if report := host.getReport(); report != nil {
			reports.AddReport(report)
		}
	}
	return status.Evaluate(c.monitors.getMap(), reports, &result.Report)
}

// checkHealth succeeds if every member votes and no data is moving.
func (c *cluster) checkHealth() error { return checkStatusHealth(c.evaluateStatus()) }

func checkStatusHealth(evaluated *status.Cluster) error {
	if evaluated.Health != status.Healthy {
		var progress []string
		for _, row := range evaluated.Nodes {
			progress = append(progress, fmt.Sprintf("node %d is %s", row.ID, row.State))
		}
		return fmt.Errorf("cluster is %s: %s; groups %+v", evaluated.Health, strings.Join(progress, ", "), evaluated.Map.Groups)
	}
	return nil
}

// checkRedundancy succeeds if the cluster is healthy and, whatever the nodes
// report about themselves, each replica has the checkpoint of each database.
func (c *cluster) checkRedundancy() error {
	err := c.checkHealth()
	for _, model := range c.databases {
		if err == nil {
			err = c.checkShardVersions(model.name)
		}
	}
	return err
}

// readCheckpoint returns the highest checkpoint of any member.
func (c *cluster) readCheckpoint(name string) (highest wire.Checkpoint, err error) {
	group := c.monitors.getMap().Groups[c.Layout.GetLockGroup(name)]
	for _, member := range group.Members {
		route := wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined}
		state, err := callNode[*wire.LockState](c, member.Node, &wire.Probe{Route: route})
		if err != nil {
			return highest, err
		}
		if state.Checkpoint.LSN > highest.LSN {
			highest = state.Checkpoint
		}
	}
	return highest, nil
}

func (c *cluster) checkShardVersions(name string) error {
	checkpoint, err := c.readCheckpoint(name)
	if err != nil {
		return err
	}
	for index, version := range checkpoint.ShardVersions {
		shard := placement.ShardIndex(index)
		if uint64(index)*uint64(c.Layout.StripeBlockCount) >= placement.CountBlocks(checkpoint.Size) {
			break
		}
		group := c.monitors.getMap().Groups[c.Layout.GetShardGroup(name, shard)]
		for _, replica := range group.Members[:placement.ReplicaCount] {
			list, err := callNode[*wire.ShardList](c, replica.Node, &wire.ListShards{Groups: []placement.GroupIndex{group.Index}})
			if err != nil {
				return err
			}
			isCurrent := func(state wire.ShardState) bool {
				return state.Name == name && state.Shard == shard && state.AppliedLSN >= version
			}
			if !slices.ContainsFunc(list.Shards, isCurrent) {
				return fmt.Errorf("node %d lacks version %d of shard %d of %s: it has %+v", replica.Node, version, shard, name, list.Shards)
			}
		}
	}
	return nil
}

// checkStripes succeeds if all replicas of a closed database hold content. It
// reads every replica even after an error, since that starts the repair of corrupt blocks.
func (c *cluster) checkStripes(name string, content []byte) error {
	checkpoint, err := c.readCheckpoint(name)
	if err != nil {
		return err
	}
	return c.checkStripesAt(name, checkpoint, content)
}

func (c *cluster) checkStripesAt(name string, checkpoint wire.Checkpoint, content []byte) error {
	var errs []error
	name, firstBlock := checkpoint.GetShardName(name), uint64(0)
	padded := resizeContent(slices.Clone(content), int(placement.CountBlocks(uint64(len(content))))*blockSize)
	for expected := range slices.Chunk(padded, int(c.Layout.StripeBlockCount)*blockSize) {
		shard := c.Layout.GetShard(firstBlock)
		group := c.monitors.getMap().Groups[c.Layout.GetShardGroup(name, shard)]
		request := &wire.ReadBlocks{
			Route: wire.Route{Name: name, Generation: group.Generation}, FirstBlock: firstBlock, BlockCount: uint32(len(expected) / blockSize),
			MinVersion: checkpoint.ShardVersions[shard], MaxVersion: math.MaxUint64,
		}
		for _, replica := range group.Members[:placement.ReplicaCount] {
			blocks, err := callNode[*wire.BlockRange](c, replica.Node, request)
			if err == nil && (slices.Contains(blocks.Checksums, 0) || !bytes.Equal(blocks.Data, expected)) {
				err = fmt.Errorf("node %d has a wrong copy of %+v: checksums %x", replica.Node, *request, blocks.Checksums)
			}
			errs = append(errs, err)
		}
		firstBlock += uint64(request.BlockCount)
	}
	return errors.Join(errs...)
}
