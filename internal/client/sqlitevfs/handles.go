package sqlitevfs

import (
	"slices"
	"sync"
	"sync/atomic"
)

// handleTable gives C an integer for a Go pointer. Every callback makes a lookup, which
// takes two loads here, and a hash and a search in a trie with cgo.Handle.
type handleTable[T any] struct {
	mutex sync.Mutex
	// values is replaced when it grows. An element changes only while nobody has its handle.
	values atomic.Pointer[[]*T]
}

func (t *handleTable[T]) addValue(value *T) (handle uintptr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var values []*T
	if current := t.values.Load(); current != nil {
		values = *current
	}
	if index := slices.Index(values, nil); index >= 0 {
		values[index] = value
		return uintptr(index)
	}
	values = append(values, value)
	t.values.Store(&values)
	return uintptr(len(values) - 1)
}

func (t *handleTable[T]) getValue(handle uintptr) *T { return (*t.values.Load())[handle] }

func (t *handleTable[T]) removeValue(handle uintptr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	(*t.values.Load())[handle] = nil
}
