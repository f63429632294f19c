package engine

import (
	"slices"
	"sync"
	"sync/atomic"
)

// handleTable gives the glue an integer for a Go pointer. Every call makes a lookup, which
// takes two loads here, and a hash and a search in a trie with cgo.Handle.
type handleTable[T any] struct {
	mutex sync.Mutex
	// values is replaced when it grows. An element changes only while nobody has its handle.
	values atomic.Pointer[[]*T]
}

func (t *handleTable[T]) addValue(value *T) (handle uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var values []*T
	if current := t.values.Load(); current != nil {
		values = *current
	}
	if index := slices.Index(values, nil); index >= 0 {
		values[index] = value
		return uint32(index)
	}
	values = append(values, value)
	t.values.Store(&values)
	return uint32(len(values) - 1)
}

func (t *handleTable[T]) getValue(handle uint32) *T { return (*t.values.Load())[handle] }

func (t *handleTable[T]) removeValue(handle uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	(*t.values.Load())[handle] = nil
}
