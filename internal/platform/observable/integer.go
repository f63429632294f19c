// Package observable has an atomic integer that reports its changes.
package observable

import (
	"sync"
	"sync/atomic"
)

// Integer is read without a lock. Its zero value is 0, without an observer.
type Integer[T int64 | uint64] struct {
	value atomic.Uint64
	// mutex makes the observer receive the values in the order of their stores.
	mutex    sync.Mutex
	observer func(T)
}

// Load returns the value.
func (i *Integer[T]) Load() T { return T(i.value.Load()) }

// Store returns after the observer has received value.
func (i *Integer[T]) Store(value T) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.value.Store(uint64(value)); i.observer != nil {
		i.observer(value)
	}
}

// SetObserver passes the current value and each later one to observer, which must not block.
func (i *Integer[T]) SetObserver(observer func(T)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.observer = observer
	observer(i.Load())
}
