package volume

import (
	"iter"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
)

// The capacities of a slab, in elements. Each exceeds the largest allocation from it.
const (
	changeSlabCapacity = 112
	rangeSlabCapacity  = 8 * delta.MaxWholeBlockSize
)

// slabPools recycles the memory of checkpointed layers. Without it the memtable is
// most of the client's garbage, and collections set the p99; see journal/commit-latency.md.
type slabPools struct{ changes, ranges sync.Pool }

// arena allocates from slabs that are recycled together.
type arena[T any] struct{ slabs []*[]T }

// copyElements returns a copy of elements that is valid until releaseSlabs.
func (a *arena[T]) copyElements(pool *sync.Pool, slabCapacity int, elements ...T) []T {
	var slab *[]T
	if len(a.slabs) > 0 {
		slab = a.slabs[len(a.slabs)-1]
	}
	if slab == nil || len(*slab)+len(elements) > cap(*slab) {
		var isRecycled bool
		if slab, isRecycled = pool.Get().(*[]T); !isRecycled {
			slab = new(make([]T, 0, slabCapacity))
		}
		a.slabs = append(a.slabs, slab)
	}
	start := len(*slab)
	*slab = append(*slab, elements...)
	return (*slab)[start:len(*slab):len(*slab)]
}

// arenaPosition is that of an element in an arena. The zero value is the start.
type arenaPosition struct{ slabIndex, offset int }

// consumeElements yields the elements from position on in the order of their allocation, and advances position.
func (a *arena[T]) consumeElements(position *arenaPosition) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for position.slabIndex < len(a.slabs) {
			slab := *a.slabs[position.slabIndex]
			switch {
			case position.offset < len(slab):
				position.offset++
				if !yield(&slab[position.offset-1]) {
					return
				}
			case position.slabIndex == len(a.slabs)-1:
				return
			default:
				*position = arenaPosition{slabIndex: position.slabIndex + 1}
			}
		}
	}
}

func (a *arena[T]) releaseSlabs(pool *sync.Pool) {
	for _, slab := range a.slabs {
		clear(*slab)
		*slab = (*slab)[:0]
		pool.Put(slab)
	}
	a.slabs = nil
}
