package diskhistory

import (
	"context"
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

// Witness keeps the disk positions of a few other nodes, for the case that the monitors are restored together with those.
type Witness struct {
	saveRequest chan struct{}

	mutex sync.Mutex
	// records is replaced, never modified.
	records wire.DiskRecords
}

// GetRecords returns the positions. The caller must not change them.
func (w *Witness) GetRecords() wire.DiskRecords {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.records)
}

// AssignRecords makes the nodes of records the witnessed ones. It lowers no position.
func (w *Witness) AssignRecords(records wire.DiskRecords) {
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

// RaisePosition takes the position of sender from records, if it is a witnessed node.
func (w *Witness) RaisePosition(sender placement.NodeID, records wire.DiskRecords) {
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
	content, err := disk.ReadFile(fileSystem, witnessPath, witnessSlotCount*witnessSlotSize)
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

// RunWitnessSaves stores the records of Witness from the first write on, until ctx ends.
func (d *Disk) RunWitnessSaves(ctx context.Context) {
	for slotIndex, hasFailed := 0, false; d.AwaitFirstWrite(ctx); {
		select {
		case <-d.Witness.saveRequest:
		case <-ctx.Done():
			return
		}
		err := writeWitnessSlot(d.fileSystem, slotIndex, d.Witness.GetRecords())
		if err == nil {
			slotIndex = (slotIndex + 1) % witnessSlotCount
		} else if channels.Notify(d.Witness.saveRequest); !hasFailed {
			d.options.Logger.Warn("cannot store the disk positions of other nodes", "error", err)
		}
		if hasFailed = err != nil; clock.Sleep(ctx, servertiming.WitnessSaveInterval) != nil {
			return
		}
	}
}
