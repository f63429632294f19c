package shardstore

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
)

// trackDeltas follows the publication of the entry at location. Once the shard is dropped or has no
// content, it erases all of the shard's deltas from the log. The caller holds writeLock.
func (s *Store) trackDeltas(shard *shard, hasDeltas bool, location wal.Location) {
	for s.log != nil && len(shard.deltaLocations) > 0 && s.log.IsReleased(shard.deltaLocations[0]) && (hasDeltas || len(shard.deltaLocations) > 1) {
		// The last one stays, because the files of released segments need an erasure too.
		shard.deltaLocations = shard.deltaLocations[1:]
	}
	state := &shard.header
	if hasDeltas {
		shard.deltaLocations = append(shard.deltaLocations, location)
	} else if shard.countSlots(state.BlockCount) == 0 && state.FoldedSerial == state.Serial {
		s.eraseEntries(shard.deltaLocations)
		shard.deltaLocations = nil
	}
}

func (s *Store) eraseEntries(locations []wal.Location) {
	if s.log == nil {
		s.replayedErasures = append(s.replayedErasures, locations...)
	} else if len(locations) > 0 {
		s.log.EraseEntries(locations)
	}
}

// removeDeletedContent does the work of runTrims for an empty shard before a new database
// of the same name fills it. Its old blocks would otherwise stay in the files, below the new ones.
func (s *Store) removeDeletedContent(key Key) {
	shard := s.findShard(key)
	if shard == nil {
		return
	}
	shard.mutex.RLock()
	isDue := shard.extent == 0 && shard.needsTrim()
	shard.mutex.RUnlock()
	if !isDue {
		return
	}
	if err := s.foldShard(context.Background(), shard, false); err != nil {
		s.options.Logger.Warn("fold failed", "error", err)
	}
}
