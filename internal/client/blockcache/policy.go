package blockcache

const (
	// The probation queue's share of a full partition adapts between these ratios of the capacity to it.
	probationDivisor, maxProbationDivisor = 4, 16
	// marginDivisor is the ratio of the capacity to the number of a queue's latest evictions that a little more room would have avoided.
	marginDivisor = 16
	// maxPrefetchPassCount is the number of further passes through the probation queue in which a prefetched block can still be read.
	maxPrefetchPassCount = maxProbationDivisor / probationDivisor
)

// policy chooses the blocks that a partition evicts; see journal/client-miss-path.md.
type policy struct {
	probation, protected queue
	// probationShare is the length up to which the probation queue displaces protected blocks, apart from its prefetchedCount prefetched ones.
	probationShare, prefetchedCount int
	// ghosts is a direct-mapped table of evicted blocks. It is empty until the first eviction at the current capacity.
	ghosts []ghost
}

// ghost remembers an evicted block.
type ghost struct {
	// fingerprint is 0 in an unused element.
	fingerprint  uint16
	wasProtected bool
	// evictionNumber is the queue's evictionCount.
	evictionNumber uint32
}

// queue is a FIFO of slots, linked through entry.next.
type queue struct {
	head, tail    int32
	length        int
	evictionCount uint32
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

func (p *partition) findGhost(key Key) (element *ghost, fingerprint uint16) {
	hash := (key.Block ^ key.Namespace<<40) * oddMultiplier
	hash = (hash ^ hash>>32) * oddMultiplier
	return &p.ghosts[hash>>32*uint64(len(p.ghosts))>>32], uint16(hash>>16) | 1
}

// enqueueSlot adds a new block. One that returns soon after its eviction is protected at once, and moves the queues' shares
// toward the queue that has only just lacked the room for it.
func (p *partition) enqueueSlot(slot int32) {
	added, target := &p.entries[slot], &p.probation
	if added.isPrefetched {
		p.prefetchedCount++
	} else if len(p.ghosts) > 0 {
		if evicted, fingerprint := p.findGhost(added.key); evicted.fingerprint == fingerprint {
			source, step := &p.probation, 1
			if evicted.wasProtected {
				source, step = &p.protected, -1
			}
			age := int(source.evictionCount - evicted.evictionNumber)
			if age <= p.capacity/marginDivisor {
				p.setProbationShare(p.probationShare + step)
			}
			if evicted.fingerprint = 0; age <= p.capacity {
				target = &p.protected
			}
		}
	}
	target.pushSlot(p.entries, slot)
}

func (p *partition) setProbationShare(share int) {
	p.probationShare = min(max(share, p.capacity/maxProbationDivisor), p.capacity/probationDivisor)
}

// evictBlock returns a slot that is in no queue and no bucket.
func (p *partition) evictBlock() int32 {
	for {
		source, maxLength := &p.protected, p.capacity/probationDivisor
		if p.probation.length > min(p.probationShare+p.prefetchedCount, maxLength) {
			source = &p.probation
		}
		slot := source.popSlot(p.entries)
		candidate, priority := &p.entries[slot], p.getPriority(slot)
		if candidate.isPrefetched {
			if priority == Prefetched && !candidate.isRemoved && source.length < maxLength && candidate.passCount < maxPrefetchPassCount {
				candidate.passCount++
				source.pushSlot(p.entries, slot)
				continue
			}
			candidate.isPrefetched = false
			p.prefetchedCount--
		}
		switch {
		case candidate.isRemoved:
			return slot
		case priority <= UsedOnce:
			p.lowerTier.StoreBlock(candidate.key, p.getContent(slot))
			p.addGhost(candidate.key, source)
			p.unlinkSlot(slot)
			return slot
		case source == &p.probation:
			// Uses in quick succession, as of the last leaf of a growing table, say little about later ones.
			p.priorities[slot] = UsedOnce
		default:
			p.priorities[slot] = priority - 1
		}
		p.protected.pushSlot(p.entries, slot)
	}
}

func (p *partition) addGhost(key Key, source *queue) {
	if len(p.ghosts) < p.capacity || len(p.ghosts) > 4*p.capacity {
		p.ghosts = make([]ghost, 2*p.capacity)
	}
	source.evictionCount++
	element, fingerprint := p.findGhost(key)
	*element = ghost{fingerprint, source == &p.protected, source.evictionCount}
}
