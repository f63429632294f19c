package shardstore

import (
	"context"
	"math"
)

// FoldAll folds every shard.
func (s *Store) FoldAll() error {
	return s.evacuateSegment(context.Background(), math.MaxUint64, false)
}

// FoldLargeDeltas folds a shard as a lack of memory does.
func (s *Store) FoldLargeDeltas(key Key) error {
	shard := s.findShard(key)
	if shard == nil {
		return nil
	}
	return s.foldShard(context.Background(), shard, true)
}

// GetBlockLocation returns the file of a block, and the offsets of its content and table entry.
func (s *Store) GetBlockLocation(key Key, block uint64) (path string, blockOffset, tableOffset int64) {
	index := newShard(key, s.options.Layout).countSlots(block)
	shard, _ := s.getReadableShard(key)
	state := shard.getHeader()
	return s.getPath(state.getOwnFileName(key)), getBlockOffset(index), getTableOffset(index)
}

// ListRunPaths returns the paths of a shard's run files, oldest first.
func (s *Store) ListRunPaths(key Key) (paths []string) {
	state := s.findShard(key).getHeader()
	for _, name := range state.RunFiles.listFileNames(key, manifest{}) {
		paths = append(paths, s.getPath(name))
	}
	return paths
}

// SaveHeader returns a function that logs the shard's current header again.
func (s *Store) SaveHeader(key Key) (restore func() error) {
	saved := s.findShard(key).getHeader()
	return func() error {
		return s.modifyShard(key, func(shard *shard) error { return s.commitChange(shard, saved, nil) })
	}
}

// MaxPinCount is the limit of a single identity.
const MaxPinCount = 1 << 17

const MaxStalledShardCount = maxStalledShardCount

// GetStalledSize returns the memory of the shards whose latest fold has failed.
func (s *Store) GetStalledSize() int64 { return s.stalledSize.Load() }

// CountStoredRuns returns the number of runs in the shard's run files, whose indexes must be in memory.
func (s *Store) CountStoredRuns(key Key) (count int) {
	shard := s.findShard(key)
	for level := range shard.runIndexes {
		count += len(shard.runIndexes[level].Load().listRuns())
	}
	return count
}

// CountReads has the effect of readCount reads on the shard's folds.
func (s *Store) CountReads(key Key, readCount int) {
	for range readCount {
		s.countRead(s.findShard(key))
	}
}
