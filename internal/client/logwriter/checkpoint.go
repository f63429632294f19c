package logwriter

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// GetCheckpointLSN implements logreader.ChunkLocator.
func (w *Writer) GetCheckpointLSN() uint64 { return w.checkpointLSN.Load() }

// GetCheckpointRequests returns a channel that asks for a call of SetCheckpoint, so that the log can leave a degraded group, or to free discarded chunks.
func (w *Writer) GetCheckpointRequests() <-chan struct{} { return w.checkpointRequests }

// CheckGroupHealth implements lease.Log. It requests at most one checkpoint per lease, because a move can be impossible for long.
func (w *Writer) CheckGroupHealth() {
	if (w.isLogGroupDegraded() || w.hasDiscardedChunks()) && time.Since(w.checkpointRequestTime) > w.client.GetView().LeaseDuration {
		w.checkpointRequestTime = time.Now()
		channels.Notify(w.checkpointRequests)
	}
}

// SetCheckpoint records durably that the stripes hold every commit up to checkpoint.
func (w *Writer) SetCheckpoint(ctx context.Context, checkpoint wire.Checkpoint) error {
	w.passDiscardedChunks()
	if w.isLogGroupDegraded() {
		w.leaveGroup()
	}
	return w.storeCheckpoint(ctx, checkpoint)
}

// SendCheckpoint is one attempt of SetCheckpoint. With releasesLease, the members also release the lease.
func (w *Writer) SendCheckpoint(ctx context.Context, view *cluster.View, checkpoint wire.Checkpoint, releasesLease bool) error {
	verificationCount := w.lease.GetVerificationCount()
	if err := w.verifyBatches(ctx, view, &checkpoint, verificationCount); err != nil {
		return err
	}
	checkpoint.Position = w.skipOwnRecords(checkpoint.Position)
	w.checkpointLSN.Store(max(checkpoint.LSN, w.checkpointLSN.Load()))
	epoch := w.lease.GetEpoch()
	// In the commit class the request shares a flush with records, instead of making them wait for its own.
	class := transport.ClassCommit
	if releasesLease {
		class = transport.ClassControl
	}
	collector := w.client.SendToMembers(view, cluster.GetHomeAddress(w.lease.Name), class, func(route wire.Route, receiver placement.NodeID) wire.Message {
		guard := w.lease.BuildGuard(route, epoch, view, receiver)
		if w.lease.GetVerificationCount() != verificationCount {
			guard.Deadline = wire.NodeTime{} // The next attempt verifies the batches.
		}
		return &wire.SetCheckpoint{Guard: guard, Checkpoint: checkpoint, ReleasesLease: releasesLease}
	})
	if err := view.AwaitDurability(ctx, view.Groups[w.lease.HomeGroup], collector); err != nil {
		return err
	}
	w.sendTrims(view, class, checkpoint.Position)
	return nil
}

// sendTrims waits for no reply. A member that misses its request asks the home group.
func (w *Writer) sendTrims(view *cluster.View, class transport.TrafficClass, position wire.Position) {
	for _, group := range w.trimSpans(position.LSN) {
		if group != placement.HomeGroup {
			w.client.SendToMembers(view, cluster.LogAddress{Name: w.lease.Name, Group: group}, class, func(route wire.Route, _ placement.NodeID) wire.Message {
				return &wire.TrimLog{Route: route, Position: position}
			})
		}
	}
}
