package node

import (
	"errors"
	"fmt"
	"io/fs"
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
	watermarkFormatVersion = 1
)

// WatermarkMemory is the catchup.Watermark of a running process. It belongs in memory that outlives the
// process and that no restore of the disk changes. Its layout is covered by watermarkFormatVersion.
type WatermarkMemory struct {
	// bootVersion is 0 while the other fields are invalid.
	bootVersion, bootID, firstVersion atomic.Uint64
	commitLog, chunkLog               wal.PositionMirror
}

// Clone returns a copy that later flushes do not change.
func (m *WatermarkMemory) Clone() *WatermarkMemory {
	clone := new(WatermarkMemory)
	clone.bootVersion.Store(m.bootVersion.Load())
	clone.bootID.Store(m.bootID.Load())
	clone.firstVersion.Store(m.firstVersion.Load())
	clone.commitLog.SetPosition(m.commitLog.GetPosition())
	clone.chunkLog.SetPosition(m.chunkLog.GetPosition())
	return clone
}

func (m *WatermarkMemory) getWatermark() catchup.Watermark {
	return catchup.Watermark{
		Registration: placement.Registration{BootID: m.bootID.Load(), BootVersion: m.bootVersion.Load()}, FirstVersion: m.firstVersion.Load(),
		Position: wire.DiskPosition{wire.LogPosition(m.commitLog.GetPosition()), wire.LogPosition(m.chunkLog.GetPosition())},
	}
}

// beginWatermark replaces the previous process's watermark with that of this one, which self has just registered and which has not voted yet.
func (n *Node) beginWatermark(self *placement.Node) {
	memory := n.options.WatermarkMemory
	var storedGeneration uint64
	for _, index := range n.locks.ListGroups() {
		storedGeneration = max(storedGeneration, n.locks.GetCatchUpGeneration(index))
	}
	firstVersion := catchup.FindFirstVersion(self, n.getDiskRecord().Position, storedGeneration, memory.getWatermark(), n.storedWatermark)
	memory.bootVersion.Store(0)
	memory.bootID.Store(self.BootID)
	memory.firstVersion.Store(firstVersion)
	commitLog, chunkLog := n.locks.GetLogs()
	commitLog.SetMirror(&memory.commitLog)
	chunkLog.SetMirror(&memory.chunkLog)
	memory.bootVersion.Store(self.BootVersion)
	n.options.Logger.Info("the monitors have registered this process", "is_disk_proven", firstVersion < self.BootVersion)
}

// hasProvenCopy reports whether the node has voted in row, and its disk provably has all that it has acknowledged there.
func (n *Node) hasProvenCopy(clusterMap *placement.Map, row *placement.Group) bool {
	self, _ := row.FindMember(n.options.ID)
	requiredGeneration := max(self.Joined, n.options.WatermarkMemory.firstVersion.Load(), n.getOldDisk(clusterMap).Version)
	return n.locks.GetCatchUpGeneration(row.Index) >= requiredGeneration
}

// readWatermarkFile returns the zero value if there is no file.
func readWatermarkFile(fileSystem disk.FileSystem) (watermark catchup.Watermark, err error) {
	content, err := readFile(fileSystem, watermarkPath, disk.Alignment)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return watermark, nil
	case err != nil:
		return watermark, err
	}
	if err := codec.DecodeFile(content, watermarkFormatVersion, &watermark); err != nil {
		return catchup.Watermark{}, fmt.Errorf("decode %s: %w", watermarkPath, err)
	}
	return watermark, nil
}

// saveWatermark lets the watermark survive a reboot. The logs must be closed.
func (n *Node) saveWatermark() {
	if !n.isRegistered.Load() {
		return
	}
	content := codec.EncodeFile(watermarkFormatVersion, new(n.options.WatermarkMemory.getWatermark()))
	if err := replaceFile(n.options.FileSystem, watermarkPath, content); err != nil {
		n.options.Logger.Warn("cannot store the watermark", "error", err)
	}
}
