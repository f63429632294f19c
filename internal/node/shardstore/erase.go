package shardstore

import (
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// trackDeltas follows the publication of the entry at location. Once the shard is dropped, empty or
// replaced, it erases the shard's folded deltas from the log. The caller holds writeLock.
func (s *Store) trackDeltas(shard *shard, hasDeltas bool, location wal.Location) {
	for s.log != nil && len(shard.deltaLocations) > 0 && s.log.IsReleased(shard.deltaLocations[0]) && (hasDeltas || len(shard.deltaLocations) > 1) {
		// The last one stays, because the files of released segments need an erasure too.
		shard.deltaLocations = shard.deltaLocations[1:]
	}
	state := &shard.header
	if hasDeltas {
		shard.deltaLocations = append(shard.deltaLocations, location)
	}
	isEmpty := shard.countSlots(state.BlockCount) == 0 && len(shard.parts) == 0
	if serial := shard.replacedSerial.Load(); isEmpty || serial > 0 && serial <= state.FoldedSerial && state.FileExtent <= shard.extent {
		foldedCount := max(len(shard.deltaLocations)-len(shard.parts), 0)
		s.eraseEntries(shard.deltaLocations[:foldedCount])
		shard.deltaLocations = append([]wal.Location(nil), shard.deltaLocations[foldedCount:]...)
		shard.replacedSerial.Store(0)
	}
}

// noteReplacement follows a batch or a transfer that has written every block of a replica that had content. The caller holds writeLock.
func (s *Store) noteReplacement(shard *shard) {
	if shard.header.Image != nil {
		return // A fork has replaced the files too.
	}
	shard.replacedSerial.Store(shard.header.Serial)
	channels.Notify(s.trimSignal)
}

func (s *Store) eraseEntries(locations []wal.Location) {
	if s.log == nil {
		s.replayedErasures = append(s.replayedErasures, locations...)
	} else if len(locations) > 0 {
		s.log.EraseEntries(locations)
	}
}
