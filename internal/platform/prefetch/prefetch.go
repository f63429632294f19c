// Package prefetch starts loading memory into the processor's cache, so that independent cache misses overlap.
package prefetch

import "unsafe"

const cacheLineSize = 64

// LoadValue prefetches all of *value. That is no memory access, so it needs no lock.
func LoadValue[T any](value *T) { loadRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value)) }

// LoadBytes is LoadValue for the elements of data.
func LoadBytes(data []byte) {
	loadRange(uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
}

func loadRange(start, size uintptr) {
	if size > 0 {
		loadCacheLines(start&^(cacheLineSize-1), start+size)
	}
}
