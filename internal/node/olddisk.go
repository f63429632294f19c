package node

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// maxStartSeconds keeps an incarnation below the range that release 0.2.1 used after a loss.
const maxStartSeconds = 1 << 36

var errOldDisk = errors.New("its disk is older than what it has reported")

// diskCheck is the state of the comparison between the disk and the positions that the node has reported.
//
// Only the node itself decides that its disk is old. It reads the position after it has received
// a record, so neither a power loss nor a delayed message can make a current disk look old.
type diskCheck struct {
	// isOld stays set for the life of the process.
	isOld atomic.Bool
	// hasIncarnation is set once the position follows this process's flushes.
	hasIncarnation atomic.Bool
	// incarnationLock is held during beginIncarnation, which waits for the disk.
	incarnationLock chan struct{}

	mutex sync.Mutex
	// reported is the latest position of this node that any monitor or witness has named.
	reported wire.DiskPosition
}

// raiseReported merges position into the reported one, and returns the result.
func (d *diskCheck) raiseReported(position wire.DiskPosition) wire.DiskPosition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reported = d.reported.MergePosition(position)
	return d.reported
}

// listLogs returns the logs in the order of wire.DiskPosition. The node must have a cluster map. The shard log is nil during its replay.
func (n *Node) listLogs() [len(wire.DiskPosition{})]*wal.Log {
	commitLog, chunkLog := n.locks.GetLogs()
	return [...]*wal.Log{commitLog, chunkLog, n.shards.GetLog()}
}

func (n *Node) getDiskRecord() wire.DiskRecord {
	record := wire.DiskRecord{Node: n.options.ID, Position: n.diskCheck.raiseReported(wire.DiskPosition{})}
	for index, log := range n.listLogs() {
		if log != nil {
			record.Position[index] = wire.LogPosition(log.GetPosition())
		}
	}
	return record
}

// checkDisk compares the disk with position, which the node has once reported, and with those of earlier calls.
func (n *Node) checkDisk(position wire.DiskPosition) {
	reported, clusterMap := n.diskCheck.raiseReported(position), n.clusterMap.Load()
	if clusterMap == nil || n.diskCheck.isOld.Load() {
		return
	}
	// An empty or damaged disk is no source anyway. Its first catch-up begins an incarnation, so the position is read second.
	isCaughtUp := func(row *placement.Group) bool { return n.locks.GetCatchUpGeneration(row.Index) > 0 }
	if !n.diskCheck.hasIncarnation.Load() && !slices.ContainsFunc(clusterMap.Groups, isCaughtUp) {
		return
	}
	if actual := n.getDiskRecord().Position; actual.IsCommitLogBehind(reported) && !n.diskCheck.isOld.Swap(true) {
		n.options.Logger.Error("the data directory is older than what this node has reported; it is no source for other nodes until it has caught up",
			"position", actual, "reported_position", reported)
		channels.Notify(n.heartbeatRequest)
	}
}

// getOldDisk returns the node's row's record. While clusterMap lacks this process's finding, no generation reaches its Version.
func (n *Node) getOldDisk(clusterMap *placement.Map) placement.OldDisk {
	self := clusterMap.GetNode(n.options.ID)
	if self == nil || n.diskCheck.isOld.Load() && self.OldDisk.BootID != n.bootID {
		return placement.OldDisk{Version: math.MaxUint64}
	}
	return self.OldDisk
}

// hasOldCopy reports whether the disk has gone back in time since it last caught up in the group.
func (n *Node) hasOldCopy(clusterMap *placement.Map, index placement.GroupIndex) bool {
	return n.locks.GetCatchUpGeneration(index) < n.getOldDisk(clusterMap).Version
}

// beginIncarnation puts the disk's position above all that the node has reported, before it votes at generation. That
// removes the evidence of an old disk, so it fails unless the cluster map has recorded such a disk by that generation.
func (n *Node) beginIncarnation(generation uint64) error {
	n.diskCheck.incarnationLock <- struct{}{}
	defer func() { <-n.diskCheck.incarnationLock }()
	reported := n.diskCheck.raiseReported(wire.DiskPosition{})
	n.checkDisk(reported)
	clusterMap, actual := n.clusterMap.Load(), n.getDiskRecord().Position
	if generation < n.getOldDisk(clusterMap).Version {
		return fmt.Errorf("%w, which generation %d does not record yet", errOldDisk, generation)
	}
	if n.diskCheck.hasIncarnation.Load() && !actual.IsBehind(reported) {
		return nil
	}
	n.logOldShardLog(actual, reported)
	incarnation := max(n.getMinIncarnation(clusterMap), clusterMap.GetNode(n.options.ID).MinDiskIncarnation)
	for _, position := range actual.MergePosition(reported) {
		incarnation = max(incarnation, position.Incarnation+1)
	}
	for _, log := range n.listLogs() {
		if log == nil {
			continue
		}
		if err := log.BeginIncarnation(incarnation); err != nil {
			return err
		}
	}
	n.diskCheck.hasIncarnation.Store(true)
	return nil
}

// getMinIncarnation returns wire.Heartbeat.MinIncarnation. Restored monitors reuse map versions, so the start time in seconds
// puts it above the incarnations of a lost history. A wrong clock only makes that evidence incomplete.
func (n *Node) getMinIncarnation(clusterMap *placement.Map) uint64 {
	return max(clusterMap.Version, uint64(min(max(n.startTime.Unix(), 0), maxStartSeconds)))
}

func (n *Node) logOldShardLog(actual, reported wire.DiskPosition) {
	if actual.IsBehind(reported) && !actual.IsCommitLogBehind(reported) {
		n.options.Logger.Error("the shard log is older than what this node has reported; its shards are repaired from other replicas",
			"position", actual, "reported_position", reported)
	}
}

// beginShardLogIncarnation completes a beginIncarnation that preceded the end of the shard log's replay.
func (n *Node) beginShardLogIncarnation() error {
	n.diskCheck.incarnationLock <- struct{}{}
	defer func() { <-n.diskCheck.incarnationLock }()
	actual, shardLog := n.getDiskRecord().Position, n.shards.GetLog()
	if !n.diskCheck.hasIncarnation.Load() || shardLog.GetPosition().Incarnation >= actual[0].Incarnation {
		return nil
	}
	n.logOldShardLog(actual, n.diskCheck.raiseReported(wire.DiskPosition{}))
	return shardLog.BeginIncarnation(actual[0].Incarnation)
}

// getDiskEvidence returns what a node that catches up needs for excludeOldSources.
func (n *Node) getDiskEvidence() wire.DiskEvidence {
	evidence := wire.DiskEvidence{Witnessed: n.witness.getRecords()}
	if !n.diskCheck.hasIncarnation.Load() {
		evidence.Unverified = wire.DiskRecords{n.getDiskRecord()}
	}
	return evidence
}

// excludeOldSources checks the disks of this node and of the sources in collector against what they have witnessed of each
// other. Monitors that were restored with a disk may have registered its node before any witness could tell them.
func (n *Node) excludeOldSources(collector *fanout.Collector) {
	witnessed := wire.DiskTable{}
	witnessed.AddRecords(n.witness.getRecords()...)
	for _, response := range collector.Successes {
		witnessed.AddRecords(response.Reply.Body.(*wire.LockList).Disks.Witnessed...)
	}
	n.checkDisk(witnessed[n.options.ID])
	collector.Successes = slices.DeleteFunc(collector.Successes, func(response fanout.Response) bool {
		isBehind := func(record wire.DiskRecord) bool { return record.Position.IsCommitLogBehind(witnessed[response.Node]) }
		if !slices.ContainsFunc(response.Reply.Body.(*wire.LockList).Disks.Unverified, isBehind) {
			return false
		}
		response.Err = fmt.Errorf("%w: %w", wire.StatusNotReady, errOldDisk)
		collector.Failures = append(collector.Failures, response)
		return true
	})
}
