package blockcache

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// partition is an independent cache for a part of the key space.
type partition struct {
	mutex            sync.Mutex
	version          *atomic.Uint32 // See SharedIndex.
	memory           []byte
	stride, capacity int
	// hashShift is the number of bits of a hash that select the partition.
	hashShift int
	// buckets is a hash table whose chains run through entry.nextInBucket. A lookup has two dependent loads, and a Go map five;
	// see journal/client-commit-path.md. It grows by linear hashing, so no insertion moves more than a few entries.
	buckets []int32
	// These repeat len(buckets) for PrepareLookups and for SharedIndex.
	bucketCount       atomic.Uint32
	sharedBucketCount *atomic.Uint32
	// entries and priorities are indexed by slot.
	entries    []entry
	priorities []Priority
	lowerTier  LowerTier
	policy
	_ cpu.CacheLinePad
}

// noSlot ends a bucket's chain. Slots start at 1.
const noSlot = 0

// bucketsPerEntry keeps the chains short, since each link costs a miss in the processor's cache.
const bucketsPerEntry = 4

type entry struct {
	key                Key
	next, nextInBucket int32
	// isRemoved marks a slot that is reused when it reaches the head of its queue.
	isRemoved bool
	isUpdated bool
	// isPrefetched lasts while a prefetched block is in the probation queue, which it has passed passCount times unread.
	isPrefetched bool
	passCount    uint8
}

// getPriority clamps the value, because a worker of the agent can store any.
func (p *partition) getPriority(slot int32) Priority {
	return min(max(p.priorities[slot], Missed), maxPriority)
}

func (p *partition) countUse(slot int32) {
	p.priorities[slot] = min(max(p.getPriority(slot)+1, UsedOnce), maxPriority)
}

func (p *partition) getContent(slot int32) []byte {
	return p.memory[int(slot-1)*p.stride:][:blockSize]
}

func (p *partition) getBucket(key Key) *int32 {
	return &p.buckets[selectBucket(key.computeHash()>>p.hashShift, uint64(len(p.buckets)))]
}

func selectBucket(hash, bucketCount uint64) uint64 {
	mask := uint64(1)<<bits.Len64(bucketCount) - 1
	if hash&mask >= bucketCount {
		mask >>= 1
	}
	return hash & mask
}

// findLink returns the link that holds the slot of key, or else the noSlot that ends its chain.
func (p *partition) findLink(key Key) *int32 {
	link := p.getBucket(key)
	for *link != noSlot && p.entries[*link].key != key {
		link = &p.entries[*link].nextInBucket
	}
	return link
}

func (p *partition) unlinkSlot(slot int32) {
	*p.findLink(p.entries[slot].key) = p.entries[slot].nextInBucket
}

// addSlot returns a new slot, and extends the hash table to match.
func (p *partition) addSlot() int32 {
	p.entries = append(p.entries, entry{})
	for len(p.buckets) < bucketsPerEntry*len(p.entries) {
		p.splitBucket()
	}
	p.publishBucketCount()
	return int32(len(p.entries) - 1)
}

// splitBucket adds a bucket, which takes its entries from the one whose index lacks only the highest bit.
func (p *partition) splitBucket() {
	newIndex := uint(len(p.buckets))
	source := &p.buckets[newIndex&^(1<<(bits.Len(newIndex)-1))]
	slot := *source
	p.buckets, *source = append(p.buckets, noSlot), noSlot
	for slot != noSlot {
		moved, bucket := &p.entries[slot], p.getBucket(p.entries[slot].key)
		slot, moved.nextInBucket, *bucket = moved.nextInBucket, *bucket, slot
	}
}

func (p *partition) publishBucketCount() {
	p.bucketCount.Store(uint32(len(p.buckets)))
	p.sharedBucketCount.Store(uint32(len(p.buckets)))
}
