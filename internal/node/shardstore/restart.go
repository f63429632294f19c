package shardstore

import (
	"slices"
	"time"
)

// defaultLastWriteCheckSize is the default of Options.LastWriteCheckSize.
const defaultLastWriteCheckSize = 128 << 20

// classifyShards marks every shard with a file as unverified. It precedes the first write of the process.
//
// The verification is required for the shards in the restart record, for those with a file that has changed after the record's
// horizon, and for those that were written last. Any other shard can only have the damage that also arises under a running node.
func (s *Store) classifyShards(shards []*shard) {
	record := s.loadRecord()
	changeTimes := make([]time.Time, len(shards))
	visitInParallel(len(shards), func(index int) { changeTimes[index] = s.findChangeTime(shards[index]) })
	var unchangedIndexes []int
	requiredCount := 0
	for index, shard := range shards {
		_, isSuspect := slices.BinarySearchFunc(record.suspectShards, shard.key, Key.Compare)
		switch {
		case shard.header.FileExtent == 0:
		case isSuspect || changeTimes[index].IsZero() || changeTimes[index].UnixNano() > record.horizon:
			s.markUnverified(shard, shard.header.FileExtent, urgencyRequired)
			requiredCount++
		default:
			unchangedIndexes = append(unchangedIndexes, index)
		}
	}
	if requiredCount > 0 {
		s.options.Logger.Warn("verifying the shards that were damaged, or whose files have changed while the node was stopped", "shard_count", requiredCount)
	}
	slices.SortStableFunc(unchangedIndexes, func(a, b int) int { return changeTimes[b].Compare(changeTimes[a]) })
	remainingSize := s.options.LastWriteCheckSize
	for rank, index := range unchangedIndexes {
		extent, level := shards[index].header.FileExtent, urgencyDeferred
		// A crash can have interrupted the last write, whatever the size of its shard.
		if remainingSize -= int64(extent) * blockSize; remainingSize >= 0 || rank == 0 && !record.isClosed {
			level = urgencyRequired
		}
		s.markUnverified(shards[index], extent, level)
	}
	s.record.hasUnsavedShards.Store(false) // The stored record gives the same result again.
}

// findChangeTime returns the latest change time of the shard's files, or the zero time if one is unknown.
func (s *Store) findChangeTime(shard *shard) (latest time.Time) {
	if shard.header.FileExtent == 0 {
		return latest
	}
	for _, name := range shard.header.listFileNames(shard.key) {
		changeTime, err := s.fileSystem.GetChangeTime(s.getPath(name))
		if err != nil {
			return time.Time{}
		}
		if changeTime.After(latest) {
			latest = changeTime
		}
	}
	return latest
}
