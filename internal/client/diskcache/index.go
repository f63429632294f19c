package diskcache

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
)

const (
	bucketEntryCount = 16
	// indexSizePerBlock, in bytes, gives five entries for four blocks. Full buckets then lose at most 3% of the blocks.
	indexSizePerBlock = 20
	mutexCount        = 64
	unusedTag         = 0
)

// keyHash selects a key's bucket and tag with Hi. Lo is part of the checksum, which thus tells keys with equal tags apart.
type keyHash xxh3.Uint128

func hashKey(key blockcache.Key) keyHash {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], key.Namespace)
	binary.LittleEndian.PutUint64(encoded[8:], key.Block)
	return keyHash(xxh3.Hash128(encoded[:]))
}

func (h keyHash) getTag() uint32 { return max(uint32(h.Hi), unusedTag+1) }

// entry describes a block of the blockLog.
type entry struct{ position, checksum uint64 }

// bucket has each tag at most once. The tags fill one cache line.
type bucket struct {
	tags [bucketEntryCount]uint32
	// positions has the low bits of entry.position.
	positions [bucketEntryCount]uint32
	checksums [bucketEntryCount]uint64
}

// index is a set-associative table outside the Go heap. An entry expires when the log overwrites its block, without an access to it.
type index struct {
	buckets     []bucket
	logCapacity uint32
	logEnd      *atomic.Uint64
	mutexes     [mutexCount]struct {
		sync.Mutex
		_ cpu.CacheLinePad
	}
}

func newIndex(logCapacity uint64, logEnd *atomic.Uint64) (*index, error) {
	const bucketSize = int(unsafe.Sizeof(bucket{}))
	bucketCount := int(logCapacity)*indexSizePerBlock/bucketSize + 1
	region, err := sharedmemory.CreatePrivate(bucketCount * bucketSize)
	if err != nil {
		return nil, fmt.Errorf("map an index of %d bytes: %w", bucketCount*bucketSize, err)
	}
	x := &index{buckets: unsafe.Slice(sharedmemory.GetValue[bucket](region, 0), bucketCount), logCapacity: uint32(logCapacity), logEnd: logEnd}
	// Each access to a bucket ends with an unlock, which keeps x reachable.
	runtime.AddCleanup(x, func(region sharedmemory.Region) { _ = region.Close() }, region)
	return x, nil
}

// lockBucket also returns the slot with the tag of hash, or -1.
func (x *index) lockBucket(hash keyHash) (b *bucket, slot int, mutex *sync.Mutex) {
	bucketIndex := hash.Hi >> 32 * uint64(len(x.buckets)) >> 32
	b, mutex = &x.buckets[bucketIndex], &x.mutexes[bucketIndex%mutexCount].Mutex
	mutex.Lock()
	return b, slices.Index(b.tags[:], hash.getTag()), mutex
}

func (x *index) findEntry(hash keyHash) (found entry, isFound bool) {
	b, slot, mutex := x.lockBucket(hash)
	defer mutex.Unlock()
	if slot < 0 {
		return entry{}, false
	}
	end := x.logEnd.Load()
	age := uint32(end) - b.positions[slot]
	return entry{end - uint64(age), b.checksums[slot]}, age <= x.logCapacity
}

func (x *index) addEntry(hash keyHash, added entry) {
	b, slot, mutex := x.lockBucket(hash)
	defer mutex.Unlock()
	if slot < 0 {
		slot = x.selectSlot(b)
	}
	b.tags[slot], b.positions[slot], b.checksums[slot] = hash.getTag(), uint32(added.position), added.checksum
}

// selectSlot prefers an expired entry to an unused slot, so that none stays until its age wraps around. The last choice is the oldest entry.
func (x *index) selectSlot(b *bucket) (selected int) {
	end, maxAge := uint32(x.logEnd.Load()), uint32(0)
	for slot, tag := range b.tags {
		age := end - b.positions[slot]
		if tag == unusedTag {
			age = x.logCapacity
		}
		if age > maxAge {
			selected, maxAge = slot, age
		}
	}
	return selected
}

func (x *index) removeEntry(hash keyHash) {
	b, slot, mutex := x.lockBucket(hash)
	defer mutex.Unlock()
	if slot >= 0 {
		b.tags[slot] = unusedTag
	}
}
