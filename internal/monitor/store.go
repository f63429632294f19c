package monitor

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrVersionConflict reports that the stored map is not the one that SaveMap was to replace.
var ErrVersionConflict = errors.New("the stored map has another version")

// MapStore is the replicated home of the map, as one monitor sees it. Leadership
// only chooses who writes; the compare-and-swap keeps two leaders safe.
type MapStore interface {
	// GetLeaderTerm returns 0 unless this monitor leads, and a new number each time it is elected.
	GetLeaderTerm() uint64
	// LoadMap returns the latest saved map, or nil if there is none.
	LoadMap(ctx context.Context) (*placement.Map, error)
	// SaveMap stores next if previous, which may be nil, is the latest saved map.
	// With next equal to previous it only makes that check, linearizably.
	// After an error other than ErrVersionConflict it may still take effect.
	SaveMap(ctx context.Context, previous, next *placement.Map) error
	// LoadDiskRecords returns the saved position of each node's disk.
	LoadDiskRecords(ctx context.Context) (wire.DiskRecords, error)
	// AddDiskRecords raises the saved positions to those of records. It lowers none, so a deposed leader may call it.
	AddDiskRecords(ctx context.Context, records wire.DiskRecords) error
}
