package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node"
	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// supervisorDelay is the time until a node that stopped by itself is started again.
const supervisorDelay = time.Second

// errFlushFailed is the injected failure of a flush.
var errFlushFailed = fmt.Errorf("simulated flush failure: %w", syscall.EIO)

// nodeHost is the machine of one storage node.
type nodeHost struct {
	cluster    *cluster
	id         placement.NodeID
	name, rack string
	// hostLabel, zone and weight may be set while the node is stopped.
	hostLabel, zone string
	weight          uint32
	// expectedDiskSize starts at 1, because the lower capacity that simulates a full disk is no missing mount.
	expectedDiskSize uint64

	mutex  sync.Mutex
	random generator
	disk   *memdisk.FileSystem
	// changedLabels, unless it is nil, replaces zone, rack and hostLabel.
	changedLabels *nodeLabels
	// memory outlives a process, but not a power loss.
	memory *diskhistory.WatermarkMemory
	// generation is node.Options.MachineGeneration.
	generation atomic.Uint64
	// process is nil while the node is stopped, and node also while it starts.
	process *process
	node    *node.Node
	// isRetired prevents any further start.
	isRetired bool
	// expectsRefusal makes node.ErrLostHistory and node.ErrSmallDisk no failure. refusalCount counts the processes that it has ended.
	expectsRefusal bool
	refusalCount   int
	// allowsReplacedExit makes node.ErrReplaced such a refusal.
	allowsReplacedExit bool
	// damageTime is when the disk last lost durable data, or in the future if it may hold corrupt data.
	damageTime time.Time
	// corruptedProcess ran when the disk was last corrupted. Only a later process must find all of the damage.
	corruptedProcess *process
	// diskVersion increases when the disk is replaced or corrupted. initializedVersion is
	// the latest on which a process has completed its start, and so has created all of its files.
	diskVersion, initializedVersion uint64
}

func newNodeHost(c *cluster, id placement.NodeID, random generator) *nodeHost {
	h := &nodeHost{cluster: c, id: id, name: fmt.Sprintf("node-%d", id), rack: fmt.Sprintf("rack-%d", int(id)%c.RackCount), random: random, diskVersion: 1, expectedDiskSize: 1}
	h.disk, h.memory = h.createDisk(), new(diskhistory.WatermarkMemory)
	return h
}

func (h *nodeHost) getEndpoint() transport.Endpoint {
	return transport.Endpoint{Address: h.name, ServerName: transport.GetNodeName(h.id)}
}

func (h *nodeHost) createDisk() *memdisk.FileSystem {
	created := memdisk.New(memdisk.Options{Seed: h.random.Uint64(), SectorSize: h.cluster.SectorSize})
	created.SetLatency(h.cluster.DiskLatency)
	return created
}

// startProcess starts the node in the background, unless it runs or is retired.
func (h *nodeHost) startProcess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.process != nil || h.isRetired || h.cluster.ctx.Err() != nil {
		return
	}
	options := node.Options{
		ID: h.id, Address: h.name, Zone: h.zone, Weight: h.weight, Rack: h.rack, HostLabel: h.hostLabel, FileSystem: h.disk, Monitors: h.cluster.monitors.endpoints,
		Seed: h.random.Uint64(), SegmentSize: h.cluster.SegmentSize, Logger: newLogger(h.name),
		AntiEntropyInterval: h.cluster.AntiEntropyInterval, ErasureInterval: h.cluster.AntiEntropyInterval / 6,
		ShardOptions: shardstore.Options{MemoryBudget: h.cluster.ShardMemoryBudget, FoldMode: h.cluster.FoldMode, BulkBlockCount: 4, PageBlockCount: 3}, RepairOptions: repair.Options{Interval: h.cluster.RepairInterval, ScrubPause: cmp.Or(h.cluster.ScrubPause, 15*time.Second)},
	}
	options.WatermarkMemory, options.RepairOptions.RepairRate, options.RepairOptions.MinRebuildSize = h.memory, h.cluster.RepairRate, h.cluster.MinRebuildSize
	options.ShardOptions.Seed, options.RepairOptions.InspectedBlockCount = options.Seed, 1
	// The shards are small, so by default a start verifies all of them. A disk that has lost data keeps that default.
	if h.cluster.defersVerification.Load() && h.damageTime.IsZero() {
		options.ShardOptions.LastWriteCheckSize = 1
	}
	options.ExpectedDiskSize = h.expectedDiskSize
	options.MachineGeneration = &h.generation
	if labels := h.changedLabels; labels != nil {
		options.Zone, options.Rack, options.HostLabel = labels.zone, labels.rack, labels.host
	}
	options.Logger.Info("process starts")
	peer := transport.Peer{Role: transport.RoleNode, Node: h.id}
	diskVersion := h.diskVersion
	h.process = h.cluster.startProcess(h.name, peer, h.random, func(p *process) { h.runNode(p, options, diskVersion) })
}

func (h *nodeHost) runNode(p *process, options node.Options, diskVersion uint64) {
	ctx, stop := context.WithCancelCause(p.ctx)
	defer stop(nil)
	options.Network, options.Clock, options.OnFatalError = p, p.clock.readTime, stop
	started, err := node.Start(options)
	if err == nil {
		defer func() { _ = started.Close() }() // It fails on the disk of a killed process.
		h.mutex.Lock()
		if h.process == p {
			h.node = started
		}
		h.mutex.Unlock()
		p.Serve(started)
		<-ctx.Done()
		err = context.Cause(ctx)
		report := started.GetReport(false)
		h.mutex.Lock()
		if report.IsInitialized {
			h.initializedVersion = max(h.initializedVersion, diskVersion)
		}
		h.mutex.Unlock()
		for _, counter := range report.Counters {
			h.cluster.addCount("node "+counter.Name, counter.Value)
		}
	}
	if p.ctx.Err() != nil {
		return
	}
	if errors.Is(err, node.ErrReplaced) && h.getProcess() != p {
		p.killProcess()
		return
	}
	joinsOtherHistory := errors.Is(err, node.ErrHistoryChanged) && !h.cluster.hasOneHistory.Load()
	if errors.Is(err, node.ErrTrialFinished) {
		h.cluster.addCount("finished trials", 1)
	} else if !h.countRefusal(err) && !joinsOtherHistory && !errors.Is(err, errFlushFailed) && (!wire.IsDiskFullError(err) || !h.mayLackFiles(diskVersion)) {
		h.cluster.reportFailure("%s stopped: %v", h.name, err)
	}
	h.killProcess()
	h.cluster.processes.Go(func() {
		if clock.Sleep(h.cluster.ctx, supervisorDelay) == nil {
			h.startProcess()
		}
	})
}

// countRefusal reports whether err is an expected refusal of the disk.
func (h *nodeHost) countRefusal(err error) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isExpected := h.expectsRefusal && (errors.Is(err, node.ErrLostHistory) || errors.Is(err, node.ErrSmallDisk)) ||
		h.allowsReplacedExit && errors.Is(err, node.ErrReplaced) ||
		h.generation.Load() > 0 && errors.Is(err, node.ErrResumed)
	if !isExpected {
		return false
	}
	h.refusalCount++
	return true
}

// mayLackFiles reports whether a process that started on diskVersion may need disk space in order to start.
func (h *nodeHost) mayLackFiles(diskVersion uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.initializedVersion < diskVersion
}

// stopProcess ends the process, if there is one, and replaces the disk with the result of replace.
func (h *nodeHost) stopProcess(replace func(*memdisk.FileSystem) *memdisk.FileSystem) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.process != nil {
		newLogger(h.name).Info("process ends")
		h.process.killProcess()
	}
	h.process, h.node, h.disk = nil, nil, replace(h.disk)
	h.memory = h.memory.Clone() // The goroutines of a killed process still run for a while.
}

func (h *nodeHost) killProcess() { h.stopProcess((*memdisk.FileSystem).Kill) }

func (h *nodeHost) cutPower() {
	h.stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
		h.memory = new(diskhistory.WatermarkMemory)
		return previous.Crash()
	})
}

// replaceDisk stops the node and gives it a copy of snapshot, or an empty disk if that is nil.
func (h *nodeHost) replaceDisk(snapshot *memdisk.FileSystem) {
	h.stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
		previous.Kill()
		h.diskVersion++
		if now := time.Now(); snapshot == nil || now.After(h.damageTime) {
			h.damageTime = now
		}
		if snapshot == nil {
			return h.createDisk()
		}
		restored := snapshot.Clone()
		restored.SetCapacity(0)
		restored.SetLatency(h.cluster.DiskLatency)
		return restored
	})
}

func (h *nodeHost) setRetired(isRetired bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRetired = isRetired
}

func (h *nodeHost) isDestroyed() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isRetired
}

// changeDisk calls change with the current disk, which no restart replaces meanwhile. change must not block.
func (h *nodeHost) changeDisk(change func(*memdisk.FileSystem)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(h.disk)
}

// snapshotDisk returns the durable state of the disk, and when it last lost durable data.
func (h *nodeHost) snapshotDisk() (snapshot *memdisk.FileSystem, damageTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.disk.CloneDurable(), h.damageTime
}

// getProcess returns nil if the node is stopped.
func (h *nodeHost) getProcess() *process {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.process
}

func (h *nodeHost) listUnreadableDatabases() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.node.ListUnreadableDatabases()
}

// getReport returns nil unless the node runs.
func (h *nodeHost) getReport() *wire.NodeReport {
	h.mutex.Lock()
	running := h.node
	h.mutex.Unlock()
	if running == nil {
		return nil
	}
	return new(running.GetReport(true))
}
