package diskhistory

import (
	"errors"
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxStartSeconds keeps an incarnation below the range that release 0.2.1 used after a loss.
const maxStartSeconds = 1 << 36

// ErrOldDisk reports a disk whose commit log or chunk log ends before a position that its node has reported.
var ErrOldDisk = errors.New("its disk is older than what it has reported")

// raiseReported merges position into the reported one, and returns the result.
func (d *Disk) raiseReported(position wire.DiskPosition) wire.DiskPosition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reported = d.reported.MergePosition(position)
	return d.reported
}

// GetReportedPosition returns the latest position of this node that any monitor, witness or watermark has named.
func (d *Disk) GetReportedPosition() wire.DiskPosition { return d.raiseReported(wire.DiskPosition{}) }

// IsOld reports whether this process has found the disk to be old. The answer never returns to false.
func (d *Disk) IsOld() bool { return d.isOld.Load() }

// listLogs returns the logs in the order of wire.DiskPosition. StartChecks must precede it. The shard log is nil during its replay.
func (d *Disk) listLogs() [len(wire.DiskPosition{})]*wal.Log {
	commitLog, chunkLog := d.locks.GetLogs()
	return [...]*wal.Log{commitLog, chunkLog, d.shards.Load().GetLog()}
}

// GetRecord returns the positions of the logs.
func (d *Disk) GetRecord() wire.DiskRecord {
	record := wire.DiskRecord{Node: d.options.NodeID, Position: d.GetReportedPosition()}
	for index, log := range d.listLogs() {
		if log != nil {
			record.Position[index] = wire.LogPosition(log.GetPosition())
		}
	}
	return record
}

// CheckPosition compares the disk with position, which the node has once reported, and with those of earlier calls.
// Before StartChecks it only records position.
//
// Only the node itself decides that its disk is old. It reads the disk's position after it has
// received the reported one, so neither a power loss nor a delayed message can make a current disk look old.
func (d *Disk) CheckPosition(position wire.DiskPosition) {
	reported := d.raiseReported(position)
	if d.shards.Load() == nil || d.IsOld() {
		return
	}
	// An empty or damaged disk is no source anyway. Its first catch-up begins an incarnation, so the position is read second.
	if d.GetState() != Voting && !d.HasStoredCatchUp() {
		return
	}
	if actual := d.GetRecord().Position; actual.IsCommitLogBehind(reported) && !d.isOld.Swap(true) {
		d.options.Logger.Error("the data directory is older than what this node has reported; it is no source for other nodes until it has caught up",
			"position", actual, "reported_position", reported)
		d.options.OnOldDisk()
	}
}

// GetOldDisk returns the node's row's record. While clusterMap lacks this process's finding, no generation reaches its Version.
func (d *Disk) GetOldDisk(clusterMap *placement.Map) placement.OldDisk {
	self := clusterMap.GetNode(d.options.NodeID)
	if self == nil || d.isOld.Load() && self.OldDisk.BootID != d.options.BootID {
		return placement.OldDisk{Version: math.MaxUint64}
	}
	return self.OldDisk
}

// HasOldCopy reports whether the disk has gone back in time since it last caught up in the group.
func (d *Disk) HasOldCopy(clusterMap *placement.Map, index placement.GroupIndex) bool {
	return d.locks.GetCatchUpGeneration(index) < d.GetOldDisk(clusterMap).Version
}

// BeginIncarnation puts the disk's position above all that the node has reported, before it votes at generation. That
// removes the evidence of an old disk, so it fails unless the cluster map has recorded such a disk by that generation.
func (d *Disk) BeginIncarnation(clusterMap *placement.Map, generation uint64) error {
	d.incarnationLock <- struct{}{}
	defer func() { <-d.incarnationLock }()
	reported := d.GetReportedPosition()
	d.CheckPosition(reported)
	actual := d.GetRecord().Position
	if generation < d.GetOldDisk(clusterMap).Version {
		return fmt.Errorf("%w, which generation %d does not record yet", ErrOldDisk, generation)
	}
	if d.GetState() == Voting && !actual.IsBehind(reported) {
		return nil
	}
	d.logOldShardLog(actual, reported)
	incarnation := max(d.getMinIncarnation(clusterMap), clusterMap.GetNode(d.options.NodeID).MinDiskIncarnation)
	for _, position := range actual.MergePosition(reported) {
		incarnation = max(incarnation, position.Incarnation+1)
	}
	for _, log := range d.listLogs() {
		if log == nil {
			continue
		}
		if err := log.BeginIncarnation(incarnation); err != nil {
			return err
		}
	}
	d.beginVoting()
	return nil
}

// getMinIncarnation returns the lowest incarnation that this process may begin. Restored monitors reuse map versions, so the start time in seconds
// puts it above the incarnations of a lost history. A wrong clock only makes that evidence incomplete.
func (d *Disk) getMinIncarnation(clusterMap *placement.Map) uint64 {
	return max(clusterMap.Version, uint64(min(max(d.startTime.Unix(), 0), maxStartSeconds)))
}

func (d *Disk) logOldShardLog(actual, reported wire.DiskPosition) {
	if actual.IsBehind(reported) && !actual.IsCommitLogBehind(reported) {
		d.options.Logger.Error("the shard log is older than what this node has reported; its shards are repaired from other replicas",
			"position", actual, "reported_position", reported)
	}
}

// BeginShardLogIncarnation completes a BeginIncarnation that preceded the end of the shard log's replay.
func (d *Disk) BeginShardLogIncarnation() error {
	d.incarnationLock <- struct{}{}
	defer func() { <-d.incarnationLock }()
	actual, shardLog := d.GetRecord().Position, d.shards.Load().GetLog()
	if d.GetState() != Voting || shardLog.GetPosition().Incarnation >= actual[0].Incarnation {
		return nil
	}
	d.logOldShardLog(actual, d.GetReportedPosition())
	return shardLog.BeginIncarnation(actual[0].Incarnation)
}

// GetEvidence returns what a node that catches up needs in order to recognize old disks among its sources.
func (d *Disk) GetEvidence() wire.DiskEvidence {
	evidence := wire.DiskEvidence{Witnessed: d.Witness.GetRecords()}
	if d.GetState() != Voting {
		evidence.Unverified = wire.DiskRecords{d.GetRecord()}
	}
	return evidence
}
