package shardstore

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// footprint is the space that some shards use, by file name.
type footprint map[string]fileFootprint

// fileFootprint selects units of unitSize bytes from a file of size bytes.
type fileFootprint struct {
	units          *big.Int
	unitSize, size uint64
}

func (f footprint) addFile(name string, added fileFootprint) {
	if previous, isPresent := f[name]; isPresent {
		added.units = new(big.Int).Or(added.units, previous.units)
	}
	f[name] = added
}

func getFootprint(shards ...*shard) footprint {
	f := footprint{}
	for _, shard := range shards {
		state := shard.getHeader()
		if state.FileExtent > 0 {
			f.addFile(state.getOwnFileName(shard.key), fileFootprint{state.getOwnWindows(), windowSize * blockSize, uint64(state.FileExtent) * blockSize})
		}
		for _, file := range state.Image.listFiles() {
			f.addFile(file.name, fileFootprint{file.windows, windowSize * blockSize, uint64(file.extent) * blockSize})
		}
		for _, reference := range state.RunFiles {
			if reference.ID != 0 {
				f.addFile(reference.getFileName(shard.key), fileFootprint{big.NewInt(1), uint64(reference.Size), uint64(reference.Size)})
			}
		}
	}
	return f
}

// measureSize returns the number of bytes that f has and excluded lacks.
func (f footprint) measureSize(excluded footprint) (size uint64) {
	for name, file := range f {
		units := new(big.Int).AndNot(file.units, cmp.Or(excluded[name].units, new(big.Int)))
		for unit := range units.BitLen() {
			size += uint64(units.Bit(unit)) * min(file.unitSize, file.size-uint64(unit)*file.unitSize)
		}
	}
	return size
}

// listFamily returns the shards that can share files with that of key, itself included, in key order.
func (s *Store) listFamily(key Key) (family []*shard) {
	familyName := placement.GetFamilyName(key.Name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for other, shard := range s.groups[s.options.Layout.GetShardGroup(key.Name, key.Shard)] {
		if other.Shard == key.Shard && placement.GetFamilyName(other.Name) == familyName {
			family = append(family, shard)
		}
	}
	slices.SortFunc(family, func(a, b *shard) int { return a.key.Compare(b.key) })
	return family
}

// MeasureSnapshots returns the bytes that only the snapshots of a database use in the shard of key.
func (s *Store) MeasureSnapshots(key Key) (size uint64) {
	var snapshots, others []*shard
	for _, shard := range s.listFamily(key) {
		database, _, isSnapshot := placement.SplitSnapshotName(placement.GetLockName(shard.key.Name))
		if !isSnapshot || database != placement.GetDatabaseName(key.Name) {
			others = append(others, shard)
			continue
		}
		snapshots = append(snapshots, shard)
		shard.mutex.RLock()
		size += uint64(shard.pendingSize)
		shard.mutex.RUnlock()
	}
	return size + getFootprint(snapshots...).measureSize(getFootprint(others...))
}

// ListRelatives returns the state of a shard, and the shards that share files with it.
func (s *Store) ListRelatives(key Key) *wire.RelativeList {
	list := &wire.RelativeList{}
	list.State, _ = s.GetState(key)
	own := s.findShard(key)
	if own == nil {
		return list
	}
	used, unsharedSizes := getFootprint(own), map[string]uint64{}
	usedSize := used.measureSize(nil)
	for _, other := range s.listFamily(key) {
		if size := used.measureSize(getFootprint(other)); other != own && size < usedSize {
			list.Names, unsharedSizes[other.key.Name] = append(list.Names, other.key.Name), size
		}
	}
	// A copy keeps the bytes of the relative that it starts from, so another clone comes last among equals.
	getRank := func(name string) int {
		if placement.IsOfOrigin(name) || placement.GetDatabaseName(name) == placement.GetDatabaseName(key.Name) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(list.Names, func(a, b string) int {
		return cmp.Or(cmp.Compare(unsharedSizes[a], unsharedSizes[b]), cmp.Compare(getRank(a), getRank(b)))
	})
	return list
}
