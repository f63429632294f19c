package volume

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// database is what all parts of one open volume share.
type database struct {
	manager *Manager
	session session
	name    string
	layout  placement.Layout
	// familyName is the result of placement.GetFamilyName for the shards, and decides checksumSeed.
	familyName   string
	checksumSeed uint64
	// ownerToken is random for each open with a lease.
	ownerToken uint64
	// ctx bounds reads and background work. Volume.Close cancels it.
	ctx      context.Context
	isClosed atomic.Bool
	counters counters
	meter    activity.Meter
}

func (d *database) checkOpen() error {
	if d.isClosed.Load() {
		return fmt.Errorf("database %q: %w", d.name, ErrClosed)
	}
	return nil
}

// findTransfer returns the largest request that includes block. It is aligned, and within one stripe.
func (d *database) findTransfer(block uint64) blockset.Range {
	return blockset.FindTransfer(d.layout, d.manager.limits.TransferBlockCount, block)
}
