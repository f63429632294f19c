package shardstore

import (
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// The blocks in the files of an earlier process are unverified until VerifyBlocks has read them in order. So are those of a
// truncated file, and of a fork of an unverified shard. The urgency says who waits for that; restart.go assigns it at a start.
type urgency uint8

const (
	// urgencyDeferred has no sign of damage, and is left to the scrubber.
	urgencyDeferred urgency = iota
	// urgencyRequested has none either, but a peer waits to delete its own copy.
	urgencyRequested
	// urgencyRequired may have damage, so the replica does not count as intact. It survives a restart.
	urgencyRequired
)

// UnverifiedRange is the rest of a shard that VerifyBlocks has yet to read. BlockCount is 0 if only its repair remains.
type UnverifiedRange struct {
	Key
	FirstBlock uint64
	BlockCount int
	// HasVersion is false during the fork or the first copy of the replica. It has no readable blocks until then.
	HasVersion bool
	// IsRequired is false if the shard has no sign of damage, and is listed because of RequestVerification.
	IsRequired bool
}

// GetVerificationSignal returns a channel that becomes ready when ListUnverifiedRanges gains a shard.
func (s *Store) GetVerificationSignal() <-chan struct{} { return s.verificationSignal }

// markUnverified concerns the slots below end.
func (s *Store) markUnverified(shard *shard, end slot, level urgency) {
	if end > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unverified[shard] = span{0, end}
		s.raiseUrgencyLocked(shard, level)
	}
}

func (s *Store) raiseUrgencyLocked(shard *shard, level urgency) {
	if level <= s.urgencies[shard] {
		return
	}
	if s.urgencies[shard] = level; level == urgencyRequired {
		s.noteSuspectShard()
	}
	channels.Notify(s.verificationSignal)
}

// RequestVerification adds the shard to ListUnverifiedRanges, unless it is verified.
func (s *Store) RequestVerification(key Key) {
	shard := s.findShard(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isFound := s.unverified[shard]; isFound {
		s.raiseUrgencyLocked(shard, urgencyRequested)
	}
}

// markVerified follows the report of all damage in blocks. The caller holds the shard's mutex.
func (s *Store) markVerified(shard *shard, blocks span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remaining, isFound := s.unverified[shard]; isFound && blocks.first <= remaining.first {
		s.unverified[shard] = span{max(remaining.first, blocks.end), remaining.end}
		s.trimUnverifiedRangeLocked(shard)
	}
}

// ListUnverifiedShards returns the unverified shards of group, whatever their urgency.
func (s *Store) ListUnverifiedShards(group placement.GroupIndex) (keys []Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, shard := range s.groups[group] {
		if _, isFound := s.unverified[shard]; isFound {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, Key.Compare)
	return keys
}

func (s *Store) countUnverifiedShards() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unverified)
}

// ListUnverifiedRanges returns those that are not deferred, in key order. A shard stays in the list until its damage is repaired too,
// so that a status that has counted the copies before the damage was found cannot miss both.
func (s *Store) ListUnverifiedRanges() (ranges []UnverifiedRange) {
	if !s.IsRecovered() {
		return nil
	}
	s.mutex.Lock()
	shards := slices.Collect(maps.Keys(s.urgencies))
	s.mutex.Unlock()
	slices.SortFunc(shards, func(a, b *shard) int { return a.key.Compare(b.key) })
	for _, shard := range shards {
		if remaining, isFound := s.findUnverifiedRange(shard); isFound {
			ranges = append(ranges, remaining)
		}
	}
	return ranges
}

func (s *Store) findUnverifiedRange(shard *shard) (result UnverifiedRange, isFound bool) {
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining, isFound := s.trimUnverifiedRangeLocked(shard)
	return UnverifiedRange{
		Key: shard.key, FirstBlock: shard.getBlockIndex(remaining.first), BlockCount: max(remaining.getSize(), 0),
		HasVersion: shard.header.AppliedLSN > 0, IsRequired: s.urgencies[shard] == urgencyRequired,
	}, isFound
}

// trimUnverifiedRangeLocked returns the unverified slots below the shard's size. It forgets a shard that is verified and intact,
// or has no file. The caller also holds the shard's mutex.
func (s *Store) trimUnverifiedRangeLocked(shard *shard) (remaining span, isFound bool) {
	remaining, isFound = s.unverified[shard]
	state := &shard.header
	if state.AppliedLSN > 0 {
		remaining.end = max(min(remaining.end, shard.countSlots(state.BlockCount)), remaining.first)
	}
	if isFound && state.FileExtent > 0 && (remaining.first < remaining.end || len(shard.damage) > 0) {
		return remaining, true
	}
	s.forgetUnverifiedRangeLocked(shard)
	return span{}, false
}

func (s *Store) forgetUnverifiedRangeLocked(shard *shard) {
	if s.urgencies[shard] == urgencyRequired {
		s.requestRecordSave()
	}
	delete(s.unverified, shard)
	delete(s.urgencies, shard)
}
