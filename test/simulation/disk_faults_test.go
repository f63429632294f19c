package simulation

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// claimBadDisk returns the node whose disk may lose data now. The fault model
// allows one at a time, so that is the previous one until it is repaired.
func (in *injector) claimBadDisk() *nodeHost {
	if in.badHost == nil || in.isRepaired != nil && in.isRepaired.Load() {
		in.badHost = in.drawNode()
	}
	in.isRepaired = nil
	in.logger.Info("the bad disk is that of " + in.badHost.name)
	return in.badHost
}

// watchRepair frees the claim on the bad disk once the status is healthy, which is all that an operator knows.
func (in *injector) watchRepair() {
	isRepaired := new(atomic.Bool)
	in.isRepaired = isRepaired
	in.processes.Go(func() {
		for !isRepaired.Load() && clock.Sleep(in.faultContext, time.Second) == nil {
			isRepaired.Store(in.checkHealth() == nil)
		}
	})
}

func (in *injector) destroyNode() func() {
	host := in.claimBadDisk()
	if !in.reserveRemoval(host) {
		return nil
	}
	host.setRetired(true)
	host.replaceDisk(nil)
	in.watchRepair()
	in.processes.Go(func() { in.runOperator(host) })
	return nil
}

// runOperator does what the cluster leaves to its operator after a node is lost.
// Groups shrink only by a drain, and a group with too few disks, or two destroyed members and no spare, waits for a new machine.
func (c *cluster) runOperator(lost *nodeHost) {
	for clock.Sleep(c.ctx, 2*time.Second) == nil {
		evaluated, activeCount := c.evaluateStatus(), 0
		row := evaluated.Map.GetNode(lost.id)
		if row == nil || row.State == placement.NodeActive || row.IsUp {
			continue
		}
		// A zone's third node cannot replace a member in another zone.
		zones, zoneSizes := placement.NewZoneTable(evaluated.Map), map[placement.NodeID]int{}
		for _, other := range evaluated.Map.Nodes {
			if other.State == placement.NodeActive && other.IsUp && zoneSizes[zones[other.ID]] < 2 {
				zoneSizes[zones[other.ID]]++
				activeCount++
			}
		}
		if row.State == placement.NodeLost && activeCount < placement.MaxMemberCount {
			c.sendDrain(lost.id, false)
		}
		if c.isBlockingCatchUp(evaluated.Map, lost.id) || c.isBlockingShrink(evaluated.Map, lost.id) && c.hasRecoveredUnattended(evaluated) {
			c.logger.Info("the operator replaces " + lost.name)
			c.addCount("operator replacements", 1)
			lost.setRetired(false)
			lost.startProcess()
			return
		}
	}
}

// hasRecoveredUnattended reports whether every group is available and every last commit has three
// copies. Neither needs a group to shrink, so a run fails if only the operator could bring them about.
func (c *cluster) hasRecoveredUnattended(evaluated *status.Cluster) bool {
	return evaluated.Groups.Unavailable == 0 && !slices.ContainsFunc(c.databases, func(model *database) bool { return c.checkLogCopies(model) != nil })
}

// isBlockingShrink reports whether a group without a spare has lost and a second destroyed member. A
// group removes a member only while all others vote, so neither drain can finish.
func (c *cluster) isBlockingShrink(clusterMap *placement.Map, lost placement.NodeID) bool {
	isDestroyed := func(member placement.Member) bool {
		row := clusterMap.GetNode(member.Node)
		return member.Node != lost && row.State == placement.NodeDraining && !row.IsUp && c.getNode(member.Node).isDestroyed()
	}
	return slices.ContainsFunc(clusterMap.Groups, func(group *placement.Group) bool {
		isSpare := func(row placement.Node) bool {
			_, isMember := group.FindMember(row.ID)
			return row.State == placement.NodeActive && !isMember
		}
		_, isMember := group.FindMember(lost)
		return isMember && !slices.ContainsFunc(clusterMap.Nodes, isSpare) && slices.ContainsFunc(group.Members, isDestroyed)
	})
}

// isBlockingCatchUp reports whether a member waits for lost in a group that has too few disks without it.
func (c *cluster) isBlockingCatchUp(clusterMap *placement.Map, lost placement.NodeID) bool {
	isBlocked := func(group wire.GroupReport) bool {
		return slices.Contains(group.AwaitedNodes, lost) && isRequiredSource(clusterMap.Groups[group.Group], lost)
	}
	return slices.ContainsFunc(c.nodes, func(host *nodeHost) bool {
		report := host.getReport()
		return report != nil && slices.ContainsFunc(report.Groups, isBlocked)
	})
}

// isRequiredSource reports whether, without node, a restarted member has too few disks to catch up from.
func isRequiredSource(group *placement.Group, node placement.NodeID) bool {
	_, isMember := group.FindMember(node)
	disks := slices.DeleteFunc(slices.Clone(group.Members), func(member placement.Member) bool {
		return member.Node == node || member.Joined == group.ChangeGeneration
	})
	return isMember && len(disks) <= int(group.SourceCount)
}

func (in *injector) wipeDisk() func() {
	host := in.claimBadDisk()
	host.replaceDisk(nil)
	in.watchRepair()
	return host.startProcess
}

// rollBackDisk restores the snapshot of the previous call, and takes new ones.
func (in *injector) rollBackDisk() func() {
	previous := in.snapshots
	in.snapshots = nil
	for _, host := range in.nodes {
		snapshot, _ := host.snapshotDisk()
		in.snapshots = append(in.snapshots, snapshot)
	}
	if previous == nil {
		return nil
	}
	host := in.claimBadDisk()
	host.replaceDisk(previous[host.id-1])
	in.snapshots[host.id-1] = previous[host.id-1]
	if !slices.Contains(in.corruptHosts, host) {
		in.watchRepair()
	}
	return host.startProcess
}

// corruptDisk damages a few files. Nothing tells when all of the damage has
// been found, so the disk stays the bad one unless it is wiped.
func (in *injector) corruptDisk() func() {
	host := in.claimBadDisk()
	in.corruptHosts = append(in.corruptHosts, host)
	isOffline, payload := in.random.drawBool(0.5), in.observer.getLastPayload(host.name)
	corruptFiles := func(fileSystem *memdisk.FileSystem) {
		host.damageTime, host.corruptedProcess = time.Now().Add(time.Hour), host.process
		host.diskVersion++
		fileSystem.SetFaultHook(nil)
		if in.random.drawBool(0.5) {
			in.corruptPayload(fileSystem, payload)
		}
		for range in.random.drawSkewed(24, 4) {
			if paths := fileSystem.ListFiles(); len(paths) > 0 {
				in.checkSuccess("corrupt a file", in.corruptFile(fileSystem, drawElement(in.random, paths...), isOffline))
			}
		}
	}
	if !isOffline {
		host.changeDisk(corruptFiles)
		return host.startProcess
	}
	// One step, so that the end of another fault cannot start the node in between.
	host.stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
		crashed := previous.Crash()
		corruptFiles(crashed)
		return crashed
	})
	return host.startProcess
}

// corruptPayload flips a bit in the stored copies of payload, which a random offset would rarely hit.
func (c *cluster) corruptPayload(fileSystem *memdisk.FileSystem, payload []byte) {
	const maxPatternSize = 32
	pattern, content := payload[:min(len(payload), maxPatternSize)], make([]byte, c.SegmentSize)
	for _, path := range fileSystem.ListFiles() {
		file, err := fileSystem.OpenFile(path, 0)
		if err != nil {
			continue // The running node has removed it.
		}
		size, _ := file.ReadAt(content, 0) // A shorter file returns io.EOF.
		c.checkSuccess("close "+path, file.Close())
		if offset := bytes.Index(content[:size], pattern); offset > 0 {
			c.logger.Info("flipping a bit of a payload in "+path, "offset", offset)
			c.checkSuccess("corrupt a payload", ignoreRemovedFile(fileSystem.FlipBit(path, int64(offset))))
		}
	}
}

// corruptFile flips a bit or zeroes a range. If isOffline, it may also truncate or delete the file.
func (in *injector) corruptFile(fileSystem *memdisk.FileSystem, path string, isOffline bool) error {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return ignoreRemovedFile(err)
	}
	defer func() { _ = file.Close() }()
	size, err := file.GetSize()
	if err != nil || size == 0 {
		return err
	}
	offset, choice := int64(in.random.drawSkewed(int(size), 3)), in.random.IntN(4)
	switch {
	case isOffline && choice == 0:
		in.logger.Info("deleting " + path)
		return fileSystem.RemoveFile(path)
	case isOffline && choice == 1:
		in.logger.Info("truncating "+path, "size", offset)
		return file.Truncate(offset)
	case choice == 2:
		holeSize := min(size-offset, int64(1+in.random.drawSkewed(32<<10, 6)))
		in.logger.Info("zeroing a range of "+path, "offset", offset, "size", holeSize)
		// On a full disk the range may include a hole of the file, or lie beyond a concurrent truncation.
		if _, err := file.WriteAt(make([]byte, holeSize), offset); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	in.logger.Info("flipping a bit of "+path, "offset", offset)
	return ignoreRemovedFile(fileSystem.FlipBit(path, offset))
}

// ignoreRemovedFile tolerates that the running node removed or shrank the file.
func ignoreRemovedFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (in *injector) slowDisk() func() {
	host, latency := in.drawNode(), in.random.drawDuration(4*time.Second, 8)
	in.logger.Info("slowing "+host.name, "latency", latency)
	host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(latency) })
	return func() {
		host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(in.DiskLatency) })
	}
}

// varyDiskLatency makes the flushes of a node's files finish out of order.
func (in *injector) varyDiskLatency() func() {
	host, delays := in.drawNode(), make([]time.Duration, 16)
	for index := range delays {
		delays[index] = in.random.drawDuration(time.Second, 12)
	}
	var flushCount atomic.Int64
	host.changeDisk(func(fileSystem *memdisk.FileSystem) {
		fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationSync || operation.Kind == memdisk.OperationSyncDirectory {
				time.Sleep(delays[flushCount.Add(1)%int64(len(delays))])
			}
			return nil
		})
	})
	return func() { host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetFaultHook(nil) }) }
}

// fillDisks leaves little or no free space on one node or on all.
func (in *injector) fillDisks() func() {
	hosts := drawElement(in.random, []*nodeHost{in.drawNode()}, in.nodes[:in.nodeCount])
	for _, host := range hosts {
		freeSize := uint64(in.random.drawSkewed(256<<10, 10))
		in.logger.Info("filling "+host.name, "free_size", freeSize)
		host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(fileSystem.GetUsedBytes() + freeSize + 1) })
	}
	return func() {
		for _, host := range hosts {
			host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetCapacity(0) })
		}
	}
}

// failAtDiskOperation cuts a node's power just before one of its next disk operations, or fails that flush.
func (in *injector) failAtDiskOperation() func() {
	host, failsFlush := in.drawNode(), in.random.drawBool(0.3)
	var isEnded atomic.Bool
	var remainingCount atomic.Int64
	remainingCount.Store(int64(1 + in.random.drawSkewed(100, 4)))
	hook := func(operation memdisk.Operation) error {
		if failsFlush && operation.Kind != memdisk.OperationSync || remainingCount.Add(-1) != 0 {
			return nil
		}
		in.logger.Info("failing "+host.name, "operation", operation, "fails_flush", failsFlush)
		if failsFlush {
			return errFlushFailed
		}
		host.cutPower()
		if isEnded.Load() {
			host.startProcess() // The fault ended just before the power loss.
		}
		return nil
	}
	host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetFaultHook(hook) })
	return func() {
		remainingCount.Store(0)
		isEnded.Store(true)
		host.startProcess()
	}
}
