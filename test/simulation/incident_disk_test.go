package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// machineSnapshot holds the disks of all nodes and monitors at one instant.
type machineSnapshot struct {
	time time.Time
	// round is incidentRun.round. Every node stores a new tick between two rounds.
	round int
	// disks is indexed like cluster.nodes.
	disks           []*memdisk.FileSystem
	restoreMonitors func()
	// branch ends with this snapshot.
	branch branch
}

// branch is the simulation's own record of a history.
type branch struct {
	snapshots []*machineSnapshot
	// recoveryTime is the start of the last recovery that is known to have committed.
	recoveryTime time.Time
}

// excludesSnapshot reports whether the nodes of the history must refuse the disks of snapshot.
func (b branch) excludesSnapshot(snapshot *machineSnapshot) bool {
	return snapshot.time.Before(b.recoveryTime) || !slices.ContainsFunc(b.snapshots, func(own *machineSnapshot) bool { return own.round == snapshot.round })
}

func (r *incidentRun) takeSnapshot() *machineSnapshot {
	r.logger.Info("SNAPSHOT")
	snapshot := &machineSnapshot{time: time.Now(), round: r.round, restoreMonitors: r.monitors.store.TakeSnapshot()}
	for _, host := range r.nodes {
		copied, _ := host.snapshotDisk()
		snapshot.disks = append(snapshot.disks, copied)
	}
	r.branch.snapshots = append(slices.Clip(r.branch.snapshots), snapshot)
	snapshot.branch, r.machineSnapshots = r.branch, append(r.machineSnapshots, snapshot)
	return snapshot
}

// diskContent is what a power loss would leave of a node's stores.
type diskContent struct {
	position wire.DiskPosition
	// databases describes each log and each shard. It is empty if there is none.
	databases string
}

func (c *cluster) readDisk(original *memdisk.FileSystem) diskContent {
	copied := original.CloneDurable()
	copied.SetLatency(0)
	locks, err := logstore.Open(copied, lockStoreDirectory, logstore.Options{SegmentSize: c.SegmentSize})
	c.requireSuccess("open a copy of a lock store", err)
	shards, err := shardstore.Open(copied, "shards", shardstore.Options{Layout: c.Layout, SegmentSize: c.SegmentSize})
	c.requireSuccess("open a copy of a shard store", err)
	var databases strings.Builder
	for _, group := range locks.ListGroups() {
		for _, stored := range locks.ListDatabases(group) {
			lock, checkpoint, last := stored.GetState()
			fmt.Fprintf(&databases, "log %s in group %d: epoch %d, LSNs %d to %d; ", stored.GetName(), group, lock.Epoch, checkpoint.LSN, last.LSN)
		}
	}
	for _, shard := range shards.ListShards(shards.ListGroups()) {
		fmt.Fprintf(&databases, "shard %d of %s: epoch %d, version %d; ", shard.Shard, shard.Name, shard.Epoch, shard.AppliedLSN)
	}
	commitLog, chunkLog := locks.GetLogs()
	position := wire.DiskPosition{wire.LogPosition(commitLog.GetPosition()), wire.LogPosition(chunkLog.GetPosition())}
	c.requireSuccess("close the copies of the stores", errors.Join(locks.Close(), shards.Close()))
	return diskContent{position, databases.String()}
}

func (c *cluster) readCurrentDisk(host *nodeHost) diskContent {
	current, _ := host.snapshotDisk()
	return c.readDisk(current)
}

// stopNode keeps the node stopped until startNode, whatever the faults do.
func (in *incident) stopNode(host *nodeHost) {
	host.setRetired(true)
	drawElement(in.random, host.killProcess, host.cutPower, host.cutPower)()
}

// removeNode stops the node, pauses it, or cuts it from the monitors, until startNode.
func (in *incident) removeNode(host *nodeHost) {
	host.setRetired(true)
	switch running, choice := host.getProcess(), in.random.IntN(10); {
	case running == nil || choice < in.stoppedShare:
		in.stopNode(host)
	case choice < in.stoppedShare+in.pausedShare:
		in.logger.Info("pausing " + host.name)
		running.Pause()
	default:
		in.logger.Info("cutting " + host.name + " from the monitors")
		in.isolatedHosts.Store(host.name, true)
		if in.isPartitionTotal {
			in.isolatedHosts.Store(in.workload.listClients()[0].name, true)
		}
	}
}

// isolateHosts is a simnet.Filter.
func (in *incident) isolateHosts(message *simnet.Message) simnet.Action {
	_, isClientIsolated := in.isolatedHosts.Load(message.Client)
	_, isServerIsolated := in.isolatedHosts.Load(message.Server)
	if isClientIsolated != isServerIsolated && (in.isPartitionTotal || strings.Contains(message.Client+message.Server, "monitor")) {
		return simnet.Reset
	}
	return simnet.Deliver
}

func (in *incident) startNode(host *nodeHost) {
	in.isolatedHosts.Delete(host.name)
	host.setRetired(false)
	if running := host.getProcess(); running != nil {
		in.logger.Info("resuming " + host.name)
		running.Resume()
	}
	host.startProcess()
}

// installDisk gives a stopped node its disk of snapshot, or an empty one if that is nil.
func (in *incident) installDisk(host *nodeHost, snapshot *machineSnapshot) {
	state := in.getNodeState(host)
	previous := in.readCurrentDisk(host)
	in.checkExcludedDisk(host, previous)
	*state = incidentNode{hasLostDisk: true, mayBeRefused: snapshot != nil || in.needsMapRestore, maxPosition: state.maxPosition.MergePosition(previous.position)}
	in.losses.addReplacement(host.id)
	host.takeRefusalCount()
	if snapshot == nil {
		in.logger.Info("DISK of " + host.name + " is empty")
		host.replaceDisk(nil)
		return
	}
	in.logger.Info("DISK of "+host.name+" is restored", "snapshot", formatTime(snapshot.time))
	host.replaceDisk(snapshot.disks[host.id-1])
}

// tryRestoreDisk is installDisk if the monitors can tell that the disk has changed. The other case is in docs/known-issues.md.
func (in *incident) tryRestoreDisk(host *nodeHost, snapshot *machineSnapshot) {
	if in.branch.excludesSnapshot(snapshot) {
		in.installDisk(host, snapshot)
		in.excludeDisk(host)
		return
	}
	records, err := in.monitors.store.LoadDiskRecords(in.ctx)
	in.requireSuccess("load the disk records", err)
	reported := wire.DiskTable{}
	reported.AddRecords(records...)
	position := in.readDisk(snapshot.disks[host.id-1]).position
	losesWrites := position.IsCommitLogBehind(in.getNodeState(host).maxPosition.MergePosition(in.readCurrentDisk(host).position))
	if slices.Contains(in.branch.snapshots, snapshot) && (!losesWrites || position.IsCommitLogBehind(reported[host.id])) {
		in.installDisk(host, snapshot)
	}
}

// excludeDisk records that the node's disk is not part of the monitors' history. A process from before may still write to it.
func (in *incident) excludeDisk(host *nodeHost) {
	state := in.getNodeState(host)
	state.hasLostDisk, state.mayBeRefused = true, true
	if host.isDestroyed() && host.getProcess() == nil && state.excludedDatabases == "" {
		in.logger.Info("DISK of " + host.name + " must be refused")
		host.cutPower() // The unflushed writes of a killed process could otherwise still reach the disk.
		state.excludedDatabases = in.readCurrentDisk(host).databases
	}
}

// checkExcludedDisk checks invariant I3.
func (in *incident) checkExcludedDisk(host *nodeHost, actual diskContent) {
	expected := in.getNodeState(host).excludedDatabases
	if expected == "" {
		return
	}
	if in.addCount(excludedDisksName, 1); actual.databases != expected {
		in.reportFailure("%s has modified a disk of another history (I3): it has %q, expected %q", host.name, actual.databases, expected)
	}
}

func (h *nodeHost) takeRefusalCount() (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expectsRefusal, h.allowsReplacedExit = true, true
	count, h.refusalCount = h.refusalCount, 0
	return count
}
