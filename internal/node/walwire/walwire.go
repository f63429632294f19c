// Package walwire translates the errors and statistics of package wal for the stores' replies and reports.
package walwire

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// WrapError adds the wire.Status that corresponds to err, if there is one.
func WrapError(err error) error {
	var status wire.Status
	switch {
	case err == nil:
		return nil
	case errors.Is(err, wal.ErrOverloaded):
		status = wire.StatusOverloaded
	case errors.Is(err, wal.ErrFull):
		status = wire.StatusDiskFull
	case errors.Is(err, wal.ErrCorrupt):
		status = wire.StatusCorrupt
	case errors.Is(err, wal.ErrEntryTooLarge):
		status = wire.StatusInvalid
	default:
		return err
	}
	return fmt.Errorf("%w: %w", status, err)
}

// GetCounters returns the statistics of log under names that start with prefix and an underscore.
func GetCounters(log *wal.Log, prefix string) []wire.Counter {
	statistics := log.GetStatistics()
	return []wire.Counter{
		{Name: prefix + "_live_bytes", Value: statistics.LiveBytes},
		{Name: prefix + "_used_bytes", Value: statistics.UsedBytes},
		{Name: prefix + "_written_bytes", Value: statistics.WrittenBytes},
		{Name: prefix + "_copied_bytes", Value: statistics.CopiedBytes},
		{Name: prefix + "_flushes", Value: statistics.FlushCount},
		{Name: prefix + "_refused_appends", Value: statistics.RefusalCount},
	}
}

// CheckUnreservedSpace wraps wire.StatusDiskFull if size more bytes would use the space that is reserved for logs.
func CheckUnreservedSpace(fileSystem disk.FileSystem, size uint64) error {
	capacity, available, err := fileSystem.GetSpace()
	if reserved := disk.GetReservedSpace(capacity); err == nil && available < reserved+size {
		return fmt.Errorf("%w: %d bytes are available and %d are reserved for logs", wire.StatusDiskFull, available, reserved)
	}
	return err
}
