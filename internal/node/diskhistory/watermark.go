package diskhistory

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An orderly stop writes the file at watermarkPath, after the last acknowledgement. It holds a catchup.Watermark in the layout of codec.EncodeFile.
const (
	watermarkPath          = "watermark"
	watermarkFormatVersion = 2
)

// WatermarkMemory is the catchup.Watermark of a running process. It belongs in memory that outlives the
// process and that no restore of the disk changes. Its layout is covered by watermarkFormatVersion.
type WatermarkMemory struct {
	// bootVersion is 0 while the other fields are invalid.
	bootVersion, bootID, firstVersion atomic.Uint64
	commitLog, chunkLog               wal.PositionMirror
	successors                        [catchup.MaxSuccessorCount]atomic.Uint64
}

// Clone returns a copy that later flushes do not change.
func (m *WatermarkMemory) Clone() *WatermarkMemory {
	clone := new(WatermarkMemory)
	clone.setWatermark(m.getWatermark())
	return clone
}

func (m *WatermarkMemory) getWatermark() catchup.Watermark {
	watermark := catchup.Watermark{
		Registration: placement.Registration{BootID: m.bootID.Load(), BootVersion: m.bootVersion.Load()}, FirstVersion: m.firstVersion.Load(),
		Position: wire.DiskPosition{wire.LogPosition(m.commitLog.GetPosition()), wire.LogPosition(m.chunkLog.GetPosition())},
	}
	for index := range m.successors {
		watermark.Successors[index] = m.successors[index].Load()
	}
	return watermark
}

// setWatermark orders its stores so that a crash between two leaves no false proof.
func (m *WatermarkMemory) setWatermark(watermark catchup.Watermark) {
	if m.firstVersion.Load() != watermark.FirstVersion {
		m.bootVersion.Store(0)
	}
	m.firstVersion.Store(watermark.FirstVersion)
	m.commitLog.SetPosition(wal.Position(watermark.Position[0]))
	m.chunkLog.SetPosition(wal.Position(watermark.Position[1]))
	m.bootID.Store(watermark.Registration.BootID)
	m.bootVersion.Store(watermark.Registration.BootVersion)
	for index, bootID := range slices.Backward(watermark.Successors[:]) {
		m.successors[index].Store(bootID)
	}
}

// listWatermarks returns those in the memory and on the disk.
func (d *Disk) listWatermarks() []catchup.Watermark {
	return []catchup.Watermark{d.options.WatermarkMemory.getWatermark(), d.storedWatermark}
}

// HasProcessEnded reports whether a watermark names the process bootID. That process has released the memory or written the file.
func (d *Disk) HasProcessEnded(bootID uint64) bool {
	return slices.ContainsFunc(d.listWatermarks(), func(watermark catchup.Watermark) bool { return watermark.NamesProcess(bootID) })
}

// GetRegistration returns the one that RecordRegistration has taken.
func (d *Disk) GetRegistration() placement.Registration {
	return d.options.WatermarkMemory.getWatermark().Registration
}

// HasStoredCatchUp is false for an empty or damaged disk.
func (d *Disk) HasStoredCatchUp() bool {
	return slices.ContainsFunc(d.locks.ListGroups(), func(index placement.GroupIndex) bool { return d.locks.GetCatchUpGeneration(index) > 0 })
}

// checkDiskAgainstWatermarks recognizes a disk that lacks only writes which no heartbeat has reported.
// An empty disk has none to lack, and may be that of a new cluster with the same configuration.
func (d *Disk) checkDiskAgainstWatermarks() {
	if !d.HasStoredCatchUp() {
		return
	}
	for _, watermark := range d.listWatermarks() {
		if watermark.Registration.BootVersion != 0 {
			d.CheckPosition(watermark.Position)
		}
	}
}

// ExtendWatermark keeps the proof valid if the monitors register this process after that of self, and it ends before it learns of that.
func (d *Disk) ExtendWatermark(self *placement.Node) {
	for _, watermark := range d.listWatermarks() {
		if watermark.AddSuccessor(self, d.options.BootID) {
			d.options.WatermarkMemory.setWatermark(watermark)
			d.hasWatermark.Store(true)
			return
		}
	}
}

// RecordRegistration follows the registration of this process by self, and precedes its first vote.
// It replaces the previous process's watermark, and makes the disk Writable.
func (d *Disk) RecordRegistration(self *placement.Node) {
	memory, position := d.options.WatermarkMemory, d.GetRecord().Position
	var storedGeneration uint64
	for _, index := range d.locks.ListGroups() {
		storedGeneration = max(storedGeneration, d.locks.GetCatchUpGeneration(index))
	}
	firstVersion := catchup.FindFirstVersion(self, position, storedGeneration, d.listWatermarks()...)
	memory.setWatermark(catchup.Watermark{Registration: self.GetRegistration(), FirstVersion: firstVersion, Position: position})
	commitLog, chunkLog := d.locks.GetLogs()
	commitLog.SetMirror(&memory.commitLog)
	chunkLog.SetMirror(&memory.chunkLog)
	d.hasWatermark.Store(true)
	d.AllowWrites()
	d.options.Logger.Info("the monitors have registered this process", "is_disk_proven", firstVersion < self.BootVersion)
}

// HasProvenCopy reports whether the node has voted in row, and its disk provably has all that it has acknowledged there.
func (d *Disk) HasProvenCopy(clusterMap *placement.Map, row *placement.Group) bool {
	self, isMember := row.FindMember(d.options.NodeID)
	return isMember && d.GetProvenGeneration(clusterMap, row.Index) >= self.Joined
}

// GetProvenGeneration returns that of the group's last catch-up if the disk provably has all that the node has acknowledged since, and otherwise 0.
func (d *Disk) GetProvenGeneration(clusterMap *placement.Map, index placement.GroupIndex) uint64 {
	generation := d.locks.GetCatchUpGeneration(index)
	if generation < max(d.options.WatermarkMemory.firstVersion.Load(), d.GetOldDisk(clusterMap).Version) {
		return 0
	}
	return generation
}

type format1Watermark struct{ *catchup.Watermark }

// CodeFields implements codec.Value.
func (w format1Watermark) CodeFields(c *codec.Codec) { w.CodeFormat1Fields(c) }

// readWatermarkFile returns the zero value if there is no file.
func readWatermarkFile(fileSystem disk.FileSystem) (watermark catchup.Watermark, err error) {
	content, err := disk.ReadFile(fileSystem, watermarkPath, disk.Alignment)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return watermark, nil
	case err != nil:
		return watermark, err
	}
	if bytes.HasPrefix(content, []byte{1}) {
		err = codec.DecodeFile(content, 1, format1Watermark{&watermark})
	} else {
		err = codec.DecodeFile(content, watermarkFormatVersion, &watermark)
	}
	if err != nil {
		return catchup.Watermark{}, fmt.Errorf("decode %s: %w", watermarkPath, err)
	}
	return watermark, nil
}

// DiscardWatermark ends the proof of a process whose memory has gone back in time together with the disk. SaveWatermark must not follow.
func (d *Disk) DiscardWatermark() { d.options.WatermarkMemory.bootVersion.Store(0) }

// SaveWatermark lets the watermark survive a reboot. The logs must be closed.
func (d *Disk) SaveWatermark() {
	if !d.hasWatermark.Load() {
		return
	}
	content := codec.EncodeFile(watermarkFormatVersion, new(d.options.WatermarkMemory.getWatermark()))
	if err := disk.ReplaceFile(d.fileSystem, watermarkPath, content); err != nil {
		d.options.Logger.Warn("cannot store the watermark", "error", err)
	}
}
