package shardstore

import (
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// replacementStep lets a replay resume the erasure of replaced content. The values are part of the disk format.
type replacementStep uint8

const (
	// replacementWritten ends a batch or a transfer that has written every block of a replica that had content.
	replacementWritten replacementStep = iota + 1
	// replacementFolded says that the earlier content is only in folded entries of the log.
	replacementFolded
)

// trackDeltas follows the publication of the entry at location. Once the shard is dropped, empty or
// replaced, it erases the shard's folded deltas from the log. The caller holds writeLock and mutex.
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
	if isEmpty || state.Replacement == replacementFolded {
		foldedCount := max(len(shard.deltaLocations)-len(shard.parts), 0)
		s.eraseEntries(shard.deltaLocations[:foldedCount])
		shard.deltaLocations = append([]wal.Location(nil), shard.deltaLocations[foldedCount:]...)
		shard.replacedSerial.Store(0)
	}
	if state.Replacement == replacementWritten {
		shard.replacedSerial.Store(state.Serial)
		channels.Notify(s.trimSignal)
	}
	state.Replacement = 0
}

// endsReplacement reports whether the files of next have nothing of the replaced content. The caller holds writeLock.
func (h *shard) endsReplacement(next *header) bool {
	serial := h.replacedSerial.Load()
	return next.Replacement == 0 && serial > 0 && serial <= next.FoldedSerial && next.FileExtent <= h.extent
}

func (s *Store) eraseEntries(locations []wal.Location) {
	if s.log == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.replayedErasures = append(s.replayedErasures, locations...)
	} else if len(locations) > 0 {
		s.log.EraseEntries(locations)
	}
}
