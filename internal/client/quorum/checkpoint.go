package quorum

import (
	"context"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// GetCheckpointRequests returns a channel that asks for a call of SetCheckpoint, so that the log can leave a degraded group.
func (s *Session) GetCheckpointRequests() <-chan struct{} { return s.checkpointRequests }

// requestCheckpoint asks at most once per lease, because a move can be impossible for long. Only the renewal goroutine calls it.
func (s *Session) requestCheckpoint() {
	if time.Since(s.checkpointRequestTime) > s.client.view.Load().LeaseDuration {
		s.checkpointRequestTime = time.Now()
		channels.Notify(s.checkpointRequests)
	}
}

// SetCheckpoint records on a majority that the stripes hold every commit up to checkpoint.
func (s *Session) SetCheckpoint(ctx context.Context, checkpoint wire.Checkpoint) error {
	if s.isLogGroupDegraded() {
		s.writer.leaveGroup()
	}
	return s.retryWithLease(ctx, func(ctx context.Context, view *clusterView) error {
		return s.sendCheckpoint(ctx, view, checkpoint, false)
	})
}

func (s *Session) sendCheckpoint(ctx context.Context, view *clusterView, checkpoint wire.Checkpoint, releasesLease bool) error {
	checkpoint.Position = s.skipOwnRecords(checkpoint.Position)
	s.checkpointLSN.Store(max(checkpoint.LSN, s.checkpointLSN.Load()))
	epoch := s.epoch.Load()
	// On the commit lane the request shares a flush with records, instead of making them wait for its own.
	lane := transport.LaneCommit
	if releasesLease {
		lane = transport.LaneControl
	}
	collector := s.client.sendToMembers(view, getHomeAddress(s.name), lane, func(route wire.Route, receiver placement.NodeID) wire.Message {
		return &wire.SetCheckpoint{Guard: s.buildGuard(route, epoch, view, receiver), Checkpoint: checkpoint, ReleasesLease: releasesLease}
	})
	if err := collector.AwaitSuccesses(ctx, view.Groups[s.groupIndex].CountMajority()); err != nil {
		return err
	}
	s.sendTrims(view, lane, checkpoint.Position)
	return nil
}

// sendTrims waits for no reply. A member that misses its request asks the home group.
func (s *Session) sendTrims(view *clusterView, lane transport.Lane, position wire.Position) {
	for _, group := range s.trimSpans(position.LSN) {
		if group != placement.HomeGroup {
			s.client.sendToMembers(view, logAddress{s.name, group}, lane, func(route wire.Route, _ placement.NodeID) wire.Message {
				return &wire.TrimLog{Route: route, Position: position}
			})
		}
	}
}
