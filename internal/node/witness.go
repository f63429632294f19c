package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// The file at witnessPath has two slots, which are overwritten in turn, so that a write
// changes no file system metadata and a torn one leaves the other. A slot, little-endian:
//
//	XXH3 of the rest of the slot (8 bytes) | witnessFormatVersion (1) | size (2) | wire.DiskRecords (size bytes) | zeros
const (
	witnessPath          = "witness"
	witnessFormatVersion = 1
	witnessSlotCount     = 2
	witnessSlotSize      = disk.Alignment
	witnessHeaderSize    = 11
)

// witness keeps the disk positions of a few other nodes, for the case that the monitors are restored together with those.
type witness struct {
	saveRequest chan struct{}

	mutex sync.Mutex
	// records is replaced, never modified.
	records wire.DiskRecords
}

func (w *witness) getRecords() wire.DiskRecords {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.records)
}

// assignRecords makes the nodes of records the witnessed ones. It lowers no position.
func (w *witness) assignRecords(records wire.DiskRecords) {
	table := wire.DiskTable{}
	table.AddRecords(records...)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, known := range w.records {
		if _, isAssigned := table[known.Node]; isAssigned {
			table.AddRecords(known)
		}
	}
	if merged := table.ListRecords(); !slices.Equal(merged, w.records) {
		w.records = merged
		channels.Notify(w.saveRequest)
	}
}

// raisePosition takes the position of sender from records, if it is a witnessed node.
func (w *witness) raisePosition(sender placement.NodeID, records wire.DiskRecords) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.records, func(known wire.DiskRecord) bool { return known.Node == sender })
	for _, record := range records {
		if index >= 0 && record.Node == sender && w.records[index].Position.IsBehind(record.Position) {
			w.records = slices.Clone(w.records)
			w.records[index].Position = w.records[index].Position.MergePosition(record.Position)
			channels.Notify(w.saveRequest)
		}
	}
}

// readWitnessFile returns the latest positions in the valid slots.
func readWitnessFile(fileSystem disk.FileSystem) (wire.DiskRecords, error) {
	content, err := readFile(fileSystem, witnessPath, witnessSlotCount*witnessSlotSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	table := wire.DiskTable{}
	for slot := range slices.Chunk(content, witnessSlotSize) {
		if len(slot) < witnessSlotSize || binary.LittleEndian.Uint64(slot) != xxh3.Hash(slot[8:]) || slot[8] != witnessFormatVersion {
			continue
		}
		var records wire.DiskRecords
		end := min(witnessHeaderSize+int(binary.LittleEndian.Uint16(slot[9:])), witnessSlotSize)
		if err := codec.DecodeValue(slot[witnessHeaderSize:end], &records); err != nil {
			return nil, fmt.Errorf("decode %s: %w", witnessPath, err)
		}
		table.AddRecords(records...)
	}
	return table.ListRecords(), nil
}

func writeWitnessSlot(fileSystem disk.FileSystem, slotIndex int, records wire.DiskRecords) error {
	encoded, slot := codec.AppendValue(nil, &records), disk.AllocateAligned(witnessSlotSize)
	if size := copy(slot[witnessHeaderSize:], encoded); size < len(encoded) {
		return fmt.Errorf("%d disk records have %d bytes, expected at most %d", len(records), len(encoded), size)
	}
	slot[8] = witnessFormatVersion
	binary.LittleEndian.PutUint16(slot[9:], uint16(len(encoded)))
	binary.LittleEndian.PutUint64(slot, xxh3.Hash(slot[8:]))
	file, err := fileSystem.OpenFile(witnessPath, disk.OpenDirect)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = fileSystem.OpenFile(witnessPath, disk.OpenDirect|disk.OpenCreate)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slot, int64(slotIndex)*witnessSlotSize)
	if isNew {
		err = errors.Join(err, fileSystem.SyncDirectory("."))
	}
	return errors.Join(err, file.Close())
}

func (n *Node) runWitnessSaves() {
	for slotIndex, hasFailed := 0, false; n.history.AwaitFirstWrite(n.ctx); {
		select {
		case <-n.witness.saveRequest:
		case <-n.ctx.Done():
			return
		}
		err := writeWitnessSlot(n.options.FileSystem, slotIndex, n.witness.getRecords())
		if err == nil {
			slotIndex = (slotIndex + 1) % witnessSlotCount
		} else if channels.Notify(n.witness.saveRequest); !hasFailed {
			n.options.Logger.Warn("cannot store the disk positions of other nodes", "error", err)
		}
		if hasFailed = err != nil; clock.Sleep(n.ctx, servertiming.WitnessSaveInterval) != nil {
			return
		}
	}
}
