package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	statusAuditInterval = 700 * time.Millisecond
	auditedStatusesName = "audited healthy statuses"
)

// errFalseStatus is the class of every status that the stored data contradicts.
var errFalseStatus = errors.New("false status")

// collectStatus does what `picket status` does. No network fault affects the requests of the command itself.
func (c *cluster) collectStatus() (*status.Cluster, error) {
	client := &config.Client{}
	for index, endpoint := range c.monitors.endpoints {
		// A simulated follower has no disk, and would count as a monitor that has not joined.
		if c.monitors.terms[index].Load() != 0 {
			client.Monitors = append(client.Monitors, endpoint.Address)
		}
	}
	return status.Collect(c.ctx, c.auditor, client)
}

type checkpointKey struct {
	name string
	wire.Position
}

// statusAuditor checks the claims of the status against the messages that it has observed and the data on the nodes.
type statusAuditor struct {
	*cluster
	// verifiedDiskVersions has the nodeHost.diskVersion at which all blocks of each node were last read.
	verifiedDiskVersions []uint64

	mutex sync.Mutex
	// checkpoints has the highest checkpoint of each database that a majority has acknowledged.
	checkpoints       map[string]wire.Checkpoint
	checkpointHolders map[checkpointKey]map[string]bool
}

// auditStatus checks until ctx ends that "healthy" and "drained" are true of all that was committed before the status was requested.
func (c *cluster) auditStatus(ctx context.Context) {
	a := &statusAuditor{
		cluster: c, verifiedDiskVersions: slices.Repeat([]uint64{1}, len(c.nodes)),
		checkpoints: map[string]wire.Checkpoint{}, checkpointHolders: map[checkpointKey]map[string]bool{},
	}
	c.observer.setSubscriber(a.observeCheckpoint)
	for clock.Sleep(ctx, statusAuditInterval) == nil {
		before := c.captureTopology()
		// Any other error is that of a node that did not answer. After a change, the data may differ from what the status saw.
		if err := a.checkStatus(before); errors.Is(err, errFalseStatus) && c.captureTopology() == before {
			c.reportFailure("%v", err)
		}
	}
}

// topology changes with the map, and whenever a node stops or a disk loses data.
type topology struct {
	clusterMap   *placement.Map
	processes    [maxNodeCount]*process
	diskVersions [maxNodeCount]uint64
	// mayBeCorrupt says that the disk was corrupted under its running process, and so can have lost blocks that only a read reveals.
	mayBeCorrupt [maxNodeCount]bool
	// loweredVersionCounts increase when such a process finds an invalid file.
	loweredVersionCounts [maxNodeCount]uint64
}

func (c *cluster) captureTopology() topology {
	captured := topology{clusterMap: c.monitors.getMap()}
	for index, host := range c.nodes {
		host.mutex.Lock()
		captured.processes[index], captured.diskVersions[index] = host.process, host.diskVersion
		captured.mayBeCorrupt[index] = host.process != nil && host.process == host.corruptedProcess
		running := host.node
		host.mutex.Unlock()
		if running != nil && captured.mayBeCorrupt[index] {
			for _, counter := range running.GetReport(false).Counters {
				if counter.Name == "shard_lowered_versions" {
					captured.loweredVersionCounts[index] = counter.Value
				}
			}
		}
	}
	return captured
}

func (a *statusAuditor) observeCheckpoint(message *simnet.Message) {
	request, isCheckpoint := message.Request.(*wire.SetCheckpoint)
	if !isCheckpoint {
		return
	}
	majority := a.monitors.getGroupAt(a.Layout.GetLockGroup(request.Name), request.Generation).CountMajority()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := checkpointKey{request.Name, request.Checkpoint.Position}
	if a.checkpointHolders[key] == nil {
		a.checkpointHolders[key] = map[string]bool{}
	}
	a.checkpointHolders[key][message.Server] = true
	if len(a.checkpointHolders[key]) >= majority && key.LSN > a.checkpoints[key.name].LSN {
		a.checkpoints[key.name] = request.Checkpoint
	}
}

func (a *statusAuditor) checkStatus(current topology) error {
	a.mutex.Lock()
	checkpoints := maps.Clone(a.checkpoints)
	a.mutex.Unlock()
	var commits []committedRecord
	for _, model := range a.databases {
		commits = append(commits, model.getLastCommit())
	}
	collected, err := a.collectStatus()
	if err != nil {
		return err
	}
	a.omitTruncatedShards(checkpoints)
	var errs []error
	for index, model := range a.databases {
		if collected.Health == status.Healthy {
			errs = append(errs, a.checkShardCopies(current, "healthy", model.name, checkpoints[model.name], placement.ReplicaCount),
				a.checkCommitCopies(model.name, commits[index]))
		} else if collected.CountNodesByState()[status.NodeDrained] > 0 {
			errs = append(errs, a.checkShardCopies(current, "drained", model.name, checkpoints[model.name], 1))
		}
	}
	if err = errors.Join(errs...); err == nil && collected.Health == status.Healthy {
		for index := range a.verifiedDiskVersions {
			if !current.mayBeCorrupt[index] {
				a.verifiedDiskVersions[index] = current.diskVersions[index]
			}
		}
		a.addCount(auditedStatusesName, 1)
	}
	return err
}

// omitTruncatedShards lowers the size of each checkpoint to that of the later ones, which no longer need the other shards.
func (a *statusAuditor) omitTruncatedShards(checkpoints map[string]wire.Checkpoint) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for later := range a.checkpointHolders {
		if checkpoint := checkpoints[later.name]; later.LSN > checkpoint.LSN {
			checkpoint.Size = min(checkpoint.Size, later.Size)
			checkpoints[later.name] = checkpoint
		}
	}
}

func (a *statusAuditor) checkShardCopies(current topology, claim, name string, checkpoint wire.Checkpoint, expectedCount int) error {
	for shard := range placement.ShardIndex(a.Layout.CountShards(checkpoint.Size)) {
		group, version, copyCount := current.clusterMap.Groups[a.Layout.GetShardGroup(name, shard)], checkpoint.GetShardVersion(shard), 0
		for _, holder := range group.ListShardHolders() {
			state, err := a.readShardState(holder, name, shard)
			hasLostBlock := false
			if index := holder - 1; err == nil && !current.mayBeCorrupt[index] && a.verifiedDiskVersions[index] < current.diskVersions[index] {
				hasLostBlock, err = a.findLostBlock(holder, group, state)
			}
			if err != nil {
				return err
			}
			if state.AppliedLSN >= version && !hasLostBlock {
				copyCount++
			}
		}
		if copyCount < expectedCount {
			return fmt.Errorf("%w: %s, with %d intact copies of version %d of shard %d of %s in group %+v",
				errFalseStatus, claim, copyCount, version, shard, name, *group)
		}
	}
	return nil
}

// readShardState returns the zero state if the node has no such replica.
func (c *cluster) readShardState(node placement.NodeID, name string, shard placement.ShardIndex) (wire.ShardState, error) {
	list, err := callNode[*wire.ShardList](c, node, &wire.ListShards{Groups: []placement.GroupIndex{c.Layout.GetShardGroup(name, shard)}})
	if err != nil {
		return wire.ShardState{}, err
	}
	for _, state := range list.Shards {
		if state.Name == name && state.Shard == shard {
			return state, nil
		}
	}
	return wire.ShardState{}, nil
}

// findLostBlock reads every block of a replica, for as long as it keeps its version.
func (c *cluster) findLostBlock(node placement.NodeID, group *placement.Group, state wire.ShardState) (isFound bool, err error) {
	stripeSize := uint64(c.Layout.StripeBlockCount)
	for first := uint64(state.Shard) * stripeSize; first < state.BlockCount; first += stripeSize * uint64(c.Layout.ShardCount) {
		blocks, err := callNode[*wire.BlockRange](c, node, &wire.ReadBlocks{
			Route:      wire.Route{Name: state.Name, Generation: group.Generation},
			FirstBlock: first, BlockCount: uint32(min(stripeSize, state.BlockCount-first)), MaxVersion: math.MaxUint64,
		})
		if err != nil || blocks.AppliedLSN != state.AppliedLSN {
			return false, err
		}
		if slices.Contains(blocks.Checksums, 0) {
			return true, nil
		}
	}
	return false, nil
}

func (a *statusAuditor) checkCommitCopies(name string, record committedRecord) error {
	if record.lsn == 0 {
		return nil
	}
	// A member that does not answer in time may have a copy.
	if inventory := a.fetchLogInventory(name, record); len(inventory.group.Members)-inventory.missingCount < placement.ReplicaCount {
		return fmt.Errorf("%w: healthy, but %d members of group %+v lack commit %+v of %s", errFalseStatus, inventory.missingCount, *inventory.group, record, name)
	}
	return nil
}
