package logwriter

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// SealEnd implements lease.Log.
func (w *Writer) SealEnd(ctx context.Context, grant lease.Grant) ([]*wire.LockState, error) {
	return logreader.NewReader(w.lease, grant).SealEnd(ctx)
}

// AppendBarrier gives the last record its quorum under the new epoch, in that record's group. It
// then commits an empty record, which outranks any record that recovery did not see, and moves the log home.
func (w *Writer) AppendBarrier(recovery *logreader.Recovery, creates bool) error {
	if err := w.rewriteLastRecord(recovery); err != nil {
		return fmt.Errorf("rewrite the last record: %w", err)
	}
	last := w.getCommitted()
	barrier := w.buildRecord(Commit{Size: last.Size, Exists: last.Exists || creates}, placement.HomeGroup)
	if err := w.replicateRecord(barrier, timing.OperationTimeout); err != nil {
		return fmt.Errorf("write the barrier: %w", err)
	}
	recovery.Records = append(recovery.Records, barrier)
	return nil
}

// AppendHomeRecord follows AppendBarrier, which has moved the log home. It commits an empty record with isSuspended there.
func (w *Writer) AppendHomeRecord(recovery *logreader.Recovery, isSuspended bool) error {
	last := w.getCommitted()
	record := w.buildRecord(Commit{Size: last.Size, Exists: last.Exists}, placement.HomeGroup)
	record.IsSuspended = isSuspended
	if err := w.replicateRecord(record, timing.OperationTimeout); err != nil {
		return fmt.Errorf("write the record after the barrier: %w", err)
	}
	recovery.Records = append(recovery.Records, record)
	return nil
}

// rewriteLastRecord is necessary even with three copies under an old epoch: catch-ups
// can add copies after a higher epoch has put another record at that LSN.
func (w *Writer) rewriteLastRecord(recovery *logreader.Recovery) error {
	recordCount := len(recovery.Records)
	for _, position := range recovery.ListPositions()[:max(recordCount, 1)] {
		w.setCommitted(position, false)
	}
	if recordCount == 0 {
		return nil
	}
	// The previous owner may have died before it forwarded these. Each is committed, because it has a successor.
	for index := range recordCount - 1 {
		w.Backup.AddRecord(&recovery.Records[index], true)
	}
	return w.replicateRecord(recovery.Records[recordCount-1], timing.OperationTimeout)
}

// discardedLSNCount puts the replacement of a broken log above every LSN that the lost disks can have stored.
const discardedLSNCount = 1 << 32

// ReplaceBrokenLog returns a log whose only record deletes the database. That record follows a gap
// itself, so no other open succeeds until a checkpoint has trimmed the broken log.
func (w *Writer) ReplaceBrokenLog(grant lease.Grant) *logreader.Recovery {
	state := lease.MergeStates(lease.ListStates(grant.Responses))
	// The lost records may have filled any shard, so the deletion starts from a size that empties them all.
	size := uint64(w.lease.Layout.ShardCount) * uint64(w.lease.Layout.StripeBlockCount) * placement.BlockSize
	base := wire.Checkpoint{Position: wire.Position{LSN: max(state.Last.LSN, state.RequiredLSN, grant.Epoch) + discardedLSNCount, Size: size}, ShardVersions: state.Checkpoint.ShardVersions}
	base.Origin = state.Checkpoint.Origin
	w.setCommitted(base.Position, false)
	return &logreader.Recovery{Checkpoint: base, Records: []wire.Record{w.buildRecord(Commit{}, placement.HomeGroup)}}
}

// CommitLastRecord takes only those steps of a takeover that precede its first own record.
func (w *Writer) CommitLastRecord(ctx context.Context, recovery *logreader.Recovery) error {
	if err := w.restoreTombstone(ctx, recovery); err != nil {
		return err
	}
	return w.rewriteLastRecord(recovery)
}
