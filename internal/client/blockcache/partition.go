package blockcache

import (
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
	// buckets is a hash table whose chains run through entry.nextInBucket. Its length is a power
	// of two. A lookup has two dependent loads, and a Go map five; see journal/client-commit-path.md.
	buckets []int32
	// entries and priorities are indexed by slot.
	entries              []entry
	priorities           []Priority
	probation, protected queue
	_                    cpu.CacheLinePad
}

// noSlot ends a bucket's chain. Slots start at 1.
const noSlot = 0

type entry struct {
	key                Key
	next, nextInBucket int32
	// isRemoved marks a slot that is reused when it reaches the head of its queue.
	isRemoved bool
	isUpdated bool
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
	return &p.buckets[key.computeHash()>>p.hashShift&uint64(len(p.buckets)-1)]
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

func (p *partition) hasFreeSlot() bool { return len(p.entries) <= p.capacity }

// allocateSlot returns a slot that is in neither queue, evicting a block if necessary.
func (p *partition) allocateSlot() int32 {
	if p.hasFreeSlot() {
		p.entries = append(p.entries, entry{})
		return int32(len(p.entries) - 1)
	}
	for {
		source := &p.protected
		if p.probation.length > p.capacity/probationDivisor {
			source = &p.probation
		}
		slot := source.popSlot(p.entries)
		candidate := &p.entries[slot]
		if candidate.isRemoved {
			return slot
		}
		priority := p.getPriority(slot)
		if priority <= UsedOnce {
			p.unlinkSlot(slot)
			return slot
		}
		p.priorities[slot] = priority - 1
		p.protected.pushSlot(p.entries, slot)
	}
}

// queue is a FIFO of slots, linked through entry.next.
type queue struct {
	head, tail int32
	length     int
}

func (q *queue) pushSlot(entries []entry, slot int32) {
	if q.length == 0 {
		q.head = slot
	} else {
		entries[q.tail].next = slot
	}
	q.tail = slot
	q.length++
}

func (q *queue) popSlot(entries []entry) int32 {
	slot := q.head
	q.head = entries[slot].next
	q.length--
	return slot
}
