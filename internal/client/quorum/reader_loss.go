package quorum

import (
	"context"
	"errors"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
)

var errLossDuringRead = errors.New("a group of the log has had a loss")

// discardLostLog makes the reader forget its log and its pins if one of the log's groups has had a loss since the last call.
// The nodes may then have other records at the same LSNs.
func (s *readStart) discardLostLog(view *cluster.View) (isDiscarded bool) {
	previous := s.lossBase
	if s.lossBase = view.Map; previous == nil || previous == view.Map ||
		!view.HasLossSince(previous, s.name, append(s.known.ListGroups(), new(s.getLog()).ListGroups()...)...) {
		return false
	}
	s.discardLog()
	return true
}

// discardLostCheckpoint makes the reader forget its log if the home group lacks the log's checkpoint. After a restore of
// all servers, the last record can still exist although no replica has the shard versions of that checkpoint.
func (s *readStart) discardLostCheckpoint(ctx context.Context) {
	if stored, err := logreader.FetchCheckpoint(ctx, s.lease, s.progress); err == nil {
		if s.hasComparedCheckpoint = true; stored.LSN < s.known.Checkpoint.LSN {
			s.discardLog()
		}
	}
}

func (s *readStart) discardLog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releasePinsLocked()
	s.log, s.known, s.lsnBound = Recovery{}, Recovery{}, 0
}
