package engine

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

var errUnknownHandle = errors.New("no open file has the handle")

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

// findValue is getValue for a handle that may have been removed. The result may be nil.
func (t *handleTable[T]) findValue(handle uint32) *T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if values := t.values.Load(); values != nil && int(handle) < len(*values) {
		return (*values)[handle]
	}
	return nil
}

func (t *handleTable[T]) removeValue(handle uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	(*t.values.Load())[handle] = nil
}

// listValues keeps each value in the table while yield runs.
func (t *handleTable[T]) listValues(yield func(*T) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if values := t.values.Load(); values != nil {
		for _, value := range *values {
			if value != nil && !yield(value) {
				return
			}
		}
	}
}
