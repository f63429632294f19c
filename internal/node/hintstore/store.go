// Package hintstore keeps the batches that a replica has missed, which are called hints.
//
// A hint is the third copy of its commits until three replicas have them. Together with the
// lagging replica's older blocks, it restores the shard if both current replicas are lost.
package hintstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// incompleteBatchTimeout is the time without a part after which a batch counts as abandoned.
const incompleteBatchTimeout = time.Minute

var errNotLoaded = fmt.Errorf("%w: it has not read its hints yet", wire.StatusNotReady)

// Store is safe for concurrent use. It is empty and refuses hints until Load has succeeded.
type Store struct {
	fileSystem disk.FileSystem
	layout     placement.Layout
	log        atomic.Pointer[wal.Log]
	// partCount and deltaSize count what this process has stored.
	partCount, deltaSize atomic.Uint64

	mutex  sync.Mutex
	groups batchIndex
}

// batchIndex has the batches of each shard in ascending order of base.
type batchIndex map[placement.GroupIndex]map[shardstore.Key][]*batch

type batch struct {
	streamID, base, target uint64
	// parts is indexed by wire.ShardPart.Index.
	parts      []wal.Location
	isComplete bool
	updateTime time.Time
}

// New returns a store that has not accessed fileSystem yet.
func New(fileSystem disk.FileSystem, layout placement.Layout) *Store {
	return &Store{fileSystem: fileSystem, layout: layout}
}

// findOrAddBatch returns the batch to which hint belongs.
func (i batchIndex) findOrAddBatch(layout placement.Layout, hint *wire.Hint) *batch {
	group, key, part := layout.GetShardGroup(hint.Name, hint.Shard), shardstore.Key{Name: hint.Name, Shard: hint.Shard}, &hint.Part
	batches := i[group][key]
	position := len(batches)
	for ; position > 0 && batches[position-1].base >= part.Base; position-- {
		if stored := batches[position-1]; stored.streamID == part.StreamID && stored.base == part.Base && stored.target == part.Target {
			return stored
		}
	}
	if i[group] == nil {
		i[group] = make(map[shardstore.Key][]*batch)
	}
	added := &batch{streamID: part.StreamID, base: part.Base, target: part.Target}
	i[group][key] = slices.Insert(batches, position, added)
	return added
}

// WriteHint returns once hint is durable. It wraps wire.StatusOutOfSequence if an earlier part of its batch is missing.
func (s *Store) WriteHint(hint *wire.Hint) error {
	location, err := s.appendHint(hint)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, partIndex := s.groups.findOrAddBatch(s.layout, hint), int(hint.Part.Index)
	if stored.addPart(s.log.Load(), partIndex, hint.Part.IsLast, location); partIndex < len(stored.parts) {
		s.partCount.Add(1)
		s.deltaSize.Add(uint64(len(hint.Part.Deltas)))
		return nil
	}
	return fmt.Errorf("%w: received part %d of hint %x, expected part %d", wire.StatusOutOfSequence, partIndex, stored.streamID, len(stored.parts))
}

// ReadHint answers request. It drops a batch that turns out to be corrupt.
func (s *Store) ReadHint(request *wire.ReadHint) (*wire.Hint, error) {
	group, key := s.layout.GetShardGroup(request.Name, request.Shard), shardstore.Key{Name: request.Name, Shard: request.Shard}
	best := &batch{target: request.Version}
	s.mutex.Lock()
	for _, stored := range s.groups[group][key] {
		if stored.isComplete && stored.base <= request.Version && stored.target > best.target {
			best = stored
		}
	}
	s.mutex.Unlock()
	entry, _, err := s.readPart(best, int(request.PartIndex))
	if err != nil {
		return nil, fmt.Errorf("read part %d of a hint for version %d of %v: %w", request.PartIndex, request.Version, key, walwire.WrapError(err))
	}
	return decodeEntry(entry)
}

func (s *Store) readPart(stored *batch, partIndex int) (entry []byte, location wal.Location, err error) {
	s.mutex.Lock()
	if partIndex >= len(stored.parts) {
		s.mutex.Unlock()
		return nil, location, wire.StatusNotFound
	}
	location = stored.parts[partIndex]
	s.mutex.Unlock()
	if entry, err = s.log.Load().Read(location); errors.Is(err, wal.ErrCorrupt) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		stored.freeParts(s.log.Load())
	}
	return entry, location, err
}

// addPart frees location unless it is the next part.
func (b *batch) addPart(log *wal.Log, partIndex int, isLast bool, location wal.Location) {
	if partIndex == len(b.parts) && !b.isComplete {
		b.parts, b.isComplete, b.updateTime = append(b.parts, location), isLast, time.Now()
	} else {
		log.FreeAndErase(location)
	}
}

// freeParts leaves an incomplete batch that has timed out.
func (b *batch) freeParts(log *wal.Log) {
	for _, location := range b.parts {
		log.FreeAndErase(location)
	}
	b.parts, b.isComplete, b.updateTime = nil, false, time.Time{}
}

// DropHints removes the abandoned batches of group, and those whose target is at most the result of getObsoleteVersion.
func (s *Store) DropHints(group placement.GroupIndex, getObsoleteVersion func(shardstore.Key) uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shards := s.groups[group]
	for _, key := range s.listKeysLocked(group) {
		obsoleteVersion := getObsoleteVersion(key)
		shards[key] = slices.DeleteFunc(shards[key], func(stored *batch) bool {
			if stored.target <= obsoleteVersion || !stored.isComplete && time.Since(stored.updateTime) > incompleteBatchTimeout {
				stored.freeParts(s.log.Load())
			}
			return len(stored.parts) == 0
		})
		if len(shards[key]) == 0 {
			delete(shards, key)
		}
	}
	if len(shards) == 0 {
		delete(s.groups, group)
	}
}

func (s *Store) listKeysLocked(group placement.GroupIndex) []shardstore.Key {
	return slices.SortedFunc(maps.Keys(s.groups[group]), shardstore.Key.Compare)
}

// ListGroups returns the groups in which the store has hints, in ascending order.
func (s *Store) ListGroups() []placement.GroupIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.groups))
}

// ListRanges returns the complete batches of group, with consecutive ones combined. A range from version 0 is a single
// batch, so its target shows that no checkpoint since depends on an earlier version of the shard.
func (s *Store) ListRanges(group placement.GroupIndex) (ranges []wire.HintRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.listKeysLocked(group) {
		firstIndex := len(ranges)
		for _, stored := range s.groups[group][key] {
			switch lastIndex := len(ranges) - 1; {
			case !stored.isComplete:
			case lastIndex >= firstIndex && stored.base <= ranges[lastIndex].Target && (stored.base == 0 || ranges[lastIndex].Base > 0):
				ranges[lastIndex].Target = max(ranges[lastIndex].Target, stored.target)
			default:
				ranges = append(ranges, wire.HintRange{Name: key.Name, Shard: key.Shard, Base: stored.base, Target: stored.target})
			}
		}
	}
	return ranges
}

// Usage is the cost of one shard's hints.
type Usage struct {
	BatchCount int
	// Size is in bytes.
	Size uint64
}

// GetUsage returns an element for each shard of group that has hints.
func (s *Store) GetUsage(group placement.GroupIndex) map[shardstore.Key]Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usages := make(map[shardstore.Key]Usage, len(s.groups[group]))
	for key, batches := range s.groups[group] {
		usage := Usage{BatchCount: len(batches)}
		for _, stored := range batches {
			for _, location := range stored.parts {
				usage.Size += uint64(location.Size)
			}
		}
		usages[key] = usage
	}
	return usages
}

// GetCounters returns the store's measurements.
func (s *Store) GetCounters() []wire.Counter {
	var liveSize uint64
	if log := s.log.Load(); log != nil {
		liveSize = log.GetStatistics().LiveBytes
	}
	return []wire.Counter{{Name: "hint_parts", Value: s.partCount.Load()}, {Name: "hint_bytes", Value: s.deltaSize.Load()}, {Name: "hint_log_live_bytes", Value: liveSize}}
}
