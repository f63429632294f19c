// Package prefetch starts loading memory into the processor's cache, so that independent cache misses overlap.
package prefetch

import "unsafe"

const cacheLineSize = 64

// LoadValue prefetches all of *value. That is no memory access, so it needs no lock.
func LoadValue[T any](value *T) {
	start := uintptr(unsafe.Pointer(value))
	for address := start &^ (cacheLineSize - 1); address < start+unsafe.Sizeof(*value); address += cacheLineSize {
		loadCacheLine(address)
	}
}
