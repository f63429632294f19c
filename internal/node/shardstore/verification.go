package shardstore

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
)

// Anything can happen to a file while the node is stopped, and lost blocks are known only in memory. So the blocks in the files of an
// earlier process are unverified until VerifyBlocks has read them in order. So are those of a truncated file, and of a fork of an unverified shard.

// UnverifiedRange is the rest of a shard that VerifyBlocks has yet to read. BlockCount is 0 if only its repair remains.
type UnverifiedRange struct {
	Key
	FirstBlock uint64
	BlockCount int
	// HasVersion is false during the fork or the first copy of the replica. It has no readable blocks until then.
	HasVersion bool
}

// GetVerificationSignal returns a channel that becomes ready when a shard becomes unverified.
func (s *Store) GetVerificationSignal() <-chan struct{} { return s.verificationSignal }

// markUnverified concerns the slots below end.
func (s *Store) markUnverified(shard *shard, end slot) {
	if end > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unverified[shard] = span{0, end}
		channels.Notify(s.verificationSignal)
	}
}

// markVerified follows the report of all damage in blocks. The caller holds the shard's mutex.
func (s *Store) markVerified(shard *shard, blocks span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remaining, isFound := s.unverified[shard]; isFound && blocks.first <= remaining.first {
		s.unverified[shard] = span{max(remaining.first, blocks.end), remaining.end}
	}
}

// ListUnverifiedRanges returns them in key order. A shard stays in the list until its damage is repaired too,
// so that a status that has counted the copies before the damage was found cannot miss both.
func (s *Store) ListUnverifiedRanges() (ranges []UnverifiedRange) {
	if !s.IsRecovered() {
		return nil
	}
	s.mutex.Lock()
	shards := slices.Collect(maps.Keys(s.unverified))
	s.mutex.Unlock()
	slices.SortFunc(shards, func(a, b *shard) int { return a.key.Compare(b.key) })
	for _, shard := range shards {
		if remaining, isFound := s.findUnverifiedRange(shard); isFound {
			ranges = append(ranges, remaining)
		}
	}
	return ranges
}

// findUnverifiedRange forgets a shard that is verified and intact, or has no file.
func (s *Store) findUnverifiedRange(shard *shard) (result UnverifiedRange, isFound bool) {
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining, isFound := s.unverified[shard]
	state := &shard.header
	if state.AppliedLSN > 0 {
		remaining.end = max(min(remaining.end, shard.countSlots(state.BlockCount)), remaining.first)
	}
	if !isFound || state.FileExtent == 0 || remaining.getSize() <= 0 && len(shard.damage) == 0 {
		delete(s.unverified, shard)
		return UnverifiedRange{}, false
	}
	return UnverifiedRange{shard.key, shard.getBlockIndex(remaining.first), max(remaining.getSize(), 0), state.AppliedLSN > 0}, true
}
