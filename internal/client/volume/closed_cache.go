package volume

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Invariant: a volume reuses the cached blocks of a closed one only if the checksum chain leads from that one's last record
// to its own barrier through records that change nothing.

const (
	// maxTrimmedBarrierCount bounds the opens without a write that the cached blocks outlast.
	maxTrimmedBarrierCount = 1024
	// maxRebuiltBarrierCount bounds the checksums of one search.
	maxRebuiltBarrierCount = 16 * maxTrimmedBarrierCount
)

// closedVolume says that the cached blocks in namespace are those of name at position.
type closedVolume struct {
	name      string
	namespace uint64
	position  wire.Position
	// epoch is the last one of its lease.
	epoch uint64
}

// isUnchangedIn reports whether recovery proves that no block has changed since the close.
func (c closedVolume) isUnchangedIn(recovery *quorum.Recovery) bool {
	var nextEpoch uint64
	for _, record := range slices.Backward(recovery.Records) {
		if record.Position == c.position {
			return true
		}
		if len(record.Payload) > 0 || record.Size != c.position.Size {
			return false
		}
		nextEpoch = record.OriginEpoch
	}
	end := recovery.Checkpoint.Position
	if end.LSN < c.position.LSN || end.LSN-c.position.LSN > maxTrimmedBarrierCount {
		return false
	}
	search := barrierSearch{end: end, maxEpoch: nextEpoch, remainingCount: maxRebuiltBarrierCount}
	return search.reachesEnd(c.position, c.epoch)
}

// barrierSearch rebuilds the records that a checkpoint at end has trimmed, on the assumption that each is the barrier of another open.
// Only the epoch of a barrier is unknown. Each is higher than the one before, usually by 1.
type barrierSearch struct {
	end            wire.Position
	maxEpoch       uint64
	remainingCount int
}

// reachesEnd reports whether barriers with epochs above previousEpoch lead from previous to s.end.
func (s *barrierSearch) reachesEnd(previous wire.Position, previousEpoch uint64) bool {
	if previous.LSN == s.end.LSN {
		return previous == s.end
	}
	barrier := wire.Record{
		Position:         wire.Position{LSN: previous.LSN + 1, Size: previous.Size, Exists: previous.Exists, Next: placement.HomeGroup},
		PreviousChecksum: previous.Checksum,
	}
	for barrier.OriginEpoch = previousEpoch + 1; barrier.OriginEpoch+s.end.LSN-barrier.LSN <= s.maxEpoch && s.remainingCount > 0; barrier.OriginEpoch++ {
		s.remainingCount--
		if barrier.Checksum = barrier.ComputeChecksum(); s.reachesEnd(barrier.Position, barrier.OriginEpoch) {
			return true
		}
	}
	return false
}
