package shardstore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListGroups returns the groups in which the store has shards, in ascending order.
func (s *Store) ListGroups() []placement.GroupIndex {
	if !s.IsRecovered() {
		return nil
	}
	return s.listKnownGroups()
}

func (s *Store) listKnownGroups() []placement.GroupIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.groups))
}

// ListShards returns the durable state of the shards in groups.
func (s *Store) ListShards(groups []placement.GroupIndex) []wire.ShardState {
	if !s.IsRecovered() {
		return nil
	}
	shards := s.collectShards(slices.Compact(slices.Sorted(slices.Values(groups))))
	states := make([]wire.ShardState, len(shards))
	for index, shard := range shards {
		states[index] = shard.getHeader().ShardState
	}
	return states
}

// collectShards returns the shards of groups, each group in key order.
func (s *Store) collectShards(groups []placement.GroupIndex) []*shard {
	var shards []*shard
	for _, group := range groups {
		start := len(shards)
		s.mutex.Lock()
		shards = slices.AppendSeq(shards, maps.Values(s.groups[group]))
		s.mutex.Unlock()
		slices.SortFunc(shards[start:], func(a, b *shard) int { return a.key.Compare(b.key) })
	}
	return shards
}

// findShard returns nil if the store has no such shard.
func (s *Store) findShard(key Key) *shard {
	if !s.IsRecovered() {
		return nil
	}
	s.shardIndexMutex.RLock()
	defer s.shardIndexMutex.RUnlock()
	return s.shardIndex[key]
}

func (s *Store) findOrCreateShard(key Key) *shard {
	group := s.options.Layout.GetShardGroup(key.Name, key.Shard)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups[group] == nil {
		s.groups[group] = make(map[Key]*shard)
	}
	if s.groups[group][key] == nil {
		shard := newShard(key, s.options.Layout)
		if s.log != nil { // During the replay the header comes from an entry.
			end := uint64(s.log.GetEnd())
			shard.header.Serial, shard.header.FoldedSerial = end, end
		}
		s.groups[group][key] = shard
		s.shardIndexMutex.Lock()
		s.shardIndex[key] = shard
		s.shardIndexMutex.Unlock()
		s.shardChangeCount.Add(1)
	}
	return s.groups[group][key]
}

func (s *Store) forgetShard(key Key) {
	group := s.options.Layout.GetShardGroup(key.Name, key.Shard)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shardChangeCount.Add(1)
	s.forgetUnverifiedRangeLocked(s.shardIndex[key])
	s.shardIndexMutex.Lock()
	delete(s.shardIndex, key)
	s.shardIndexMutex.Unlock()
	if delete(s.groups[group], key); len(s.groups[group]) == 0 {
		delete(s.groups, group)
	}
}

// lockShard returns the shard of key with its writeLock held. It creates an absent shard.
func (s *Store) lockShard(key Key) (*shard, error) {
	if !s.IsRecovered() {
		return nil, ErrRecovering
	}
	if err := s.validateKey(key); err != nil {
		return nil, err
	}
	for {
		shard := s.findOrCreateShard(key)
		shard.writeLock.acquire()
		if !shard.header.IsDropped {
			return shard, nil
		}
		shard.writeLock.release()
	}
}

// modifyShard calls modify with the shard's fileLock and writeLock held, unless the shard is absent.
func (s *Store) modifyShard(key Key, modify func(*shard) error) error {
	shard := s.findShard(key)
	if shard == nil {
		return nil
	}
	shard.lockFile()
	defer shard.fileLock.release()
	shard.writeLock.acquire()
	defer shard.writeLock.release()
	if shard.header.IsDropped {
		return nil
	}
	return modify(shard)
}

func (s *Store) validateKey(key Key) error {
	if err := wire.ValidateShardName(key.Name); err != nil {
		return fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	if shardCount := s.options.Layout.ShardCount; uint8(key.Shard) >= shardCount {
		return fmt.Errorf("%w: %v, but a database has %d shards", wire.StatusInvalid, key, shardCount)
	}
	return nil
}
