package node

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
func (n *Node) listWatermarks() []catchup.Watermark {
	return []catchup.Watermark{n.options.WatermarkMemory.getWatermark(), n.storedWatermark}
}

// hasStoredCatchUp is false for an empty or damaged disk.
func (n *Node) hasStoredCatchUp() bool {
	return slices.ContainsFunc(n.locks.ListGroups(), func(index placement.GroupIndex) bool { return n.locks.GetCatchUpGeneration(index) > 0 })
}

// checkDiskAgainstWatermarks recognizes a disk that lacks only writes which no heartbeat has reported.
// An empty disk has none to lack, and may be that of a new cluster with the same configuration.
func (n *Node) checkDiskAgainstWatermarks() {
	if !n.hasStoredCatchUp() {
		return
	}
	for _, watermark := range n.listWatermarks() {
		if watermark.Registration.BootVersion != 0 {
			n.checkDisk(watermark.Position)
		}
	}
}

// extendWatermark keeps the proof valid if the monitors register this process after that of self, and it ends before it learns of that.
func (n *Node) extendWatermark(self *placement.Node) {
	for _, watermark := range n.listWatermarks() {
		if watermark.AddSuccessor(self, n.bootID) {
			n.options.WatermarkMemory.setWatermark(watermark)
			n.hasWatermark.Store(true)
			return
		}
	}
}

// beginWatermark replaces the previous process's watermark with that of this one, which self has just registered and which has not voted yet.
func (n *Node) beginWatermark(self *placement.Node) {
	memory, position := n.options.WatermarkMemory, n.getDiskRecord().Position
	var storedGeneration uint64
	for _, index := range n.locks.ListGroups() {
		storedGeneration = max(storedGeneration, n.locks.GetCatchUpGeneration(index))
	}
	firstVersion := catchup.FindFirstVersion(self, position, storedGeneration, n.listWatermarks()...)
	memory.setWatermark(catchup.Watermark{Registration: self.GetRegistration(), FirstVersion: firstVersion, Position: position})
	commitLog, chunkLog := n.locks.GetLogs()
	commitLog.SetMirror(&memory.commitLog)
	chunkLog.SetMirror(&memory.chunkLog)
	n.hasWatermark.Store(true)
	n.options.Logger.Info("the monitors have registered this process", "is_disk_proven", firstVersion < self.BootVersion)
}

// hasProvenCopy reports whether the node has voted in row, and its disk provably has all that it has acknowledged there.
func (n *Node) hasProvenCopy(clusterMap *placement.Map, row *placement.Group) bool {
	self, _ := row.FindMember(n.options.ID)
	requiredGeneration := max(self.Joined, n.options.WatermarkMemory.firstVersion.Load(), n.getOldDisk(clusterMap).Version)
	return n.locks.GetCatchUpGeneration(row.Index) >= requiredGeneration
}

type format1Watermark struct{ *catchup.Watermark }

// CodeFields implements codec.Value.
func (w format1Watermark) CodeFields(c *codec.Codec) { w.CodeFormat1Fields(c) }

// readWatermarkFile returns the zero value if there is no file.
func readWatermarkFile(fileSystem disk.FileSystem) (watermark catchup.Watermark, err error) {
	content, err := readFile(fileSystem, watermarkPath, disk.Alignment)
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

// saveWatermark lets the watermark survive a reboot. The logs must be closed.
func (n *Node) saveWatermark() {
	if !n.hasWatermark.Load() {
		return
	}
	content := codec.EncodeFile(watermarkFormatVersion, new(n.options.WatermarkMemory.getWatermark()))
	if err := replaceFile(n.options.FileSystem, watermarkPath, content); err != nil {
		n.options.Logger.Warn("cannot store the watermark", "error", err)
	}
}
