package logwriter

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SkipPurgedLSNs precedes AppendBarrier. If the name has no database, it continues the log at the LSN that equals the
// owner's epoch, and updates recovery. That epoch exceeds every LSN of a purged database, whose shards and logs some nodes may still have.
func (w *Writer) SkipPurgedLSNs(ctx context.Context, recovery *logreader.Recovery) error {
	if err := w.restoreTombstone(ctx, recovery); err != nil {
		return fmt.Errorf("store the checkpoint of a name without a database: %w", err)
	}
	base, recordCount := recovery.Checkpoint, len(recovery.Records)
	base.Position = wire.Position{LSN: w.lease.GetEpoch()}
	isInterrupted := recovery.EndsWithSkip()
	if !isInterrupted && (recordCount > 0 || recovery.Checkpoint.Exists || base.LSN <= recovery.Checkpoint.LSN+1) {
		return nil
	}
	err := w.rewriteLastRecord(recovery)
	if err == nil && !isInterrupted {
		err = w.appendSkipRecord()
	}
	if err == nil {
		err = w.storeCheckpoint(ctx, base)
	}
	if err != nil {
		return fmt.Errorf("skip to LSN %d: %w", base.LSN, err)
	}
	w.setCommitted(base.Position, false)
	*recovery = logreader.Recovery{Checkpoint: base}
	return nil
}

// restoreTombstone puts the checkpoint on which the log builds back on a majority. Members that have purged it lack the records before it too.
func (w *Writer) restoreTombstone(ctx context.Context, recovery *logreader.Recovery) error {
	if recovery.Checkpoint.Exists || !recovery.NeedsCheckpoint {
		return nil
	}
	return w.storeCheckpoint(ctx, recovery.Checkpoint)
}

// appendSkipRecord obliges every later owner that misses the new checkpoint to skip too, and so to pass it.
// A copy of that checkpoint on a single member would otherwise trim such an owner's commits.
func (w *Writer) appendSkipRecord() error {
	return w.replicateRecord(w.buildRecord(Commit{Payload: []byte{byte(wire.RecordSkip)}}, placement.HomeGroup), timing.OperationTimeout)
}

func (w *Writer) storeCheckpoint(ctx context.Context, checkpoint wire.Checkpoint) error {
	return w.lease.RetryWithLease(ctx, func(ctx context.Context, view *cluster.View) error {
		return w.SendCheckpoint(ctx, view, checkpoint, false)
	})
}
