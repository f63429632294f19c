package sysmemory

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// HasHeapSpace reports whether RLIMIT_AS lets the Go heap grow by size bytes. It collects garbage before it returns false.
func HasHeapSpace(size int64) bool {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur == unix.RLIM_INFINITY || fitsHeap(size, int64(limit.Cur)) {
		return true
	}
	runtime.GC()
	return fitsHeap(size, int64(limit.Cur))
}

// fitsHeap returns true if it cannot tell. It maps no probe, which could take the space that the runtime needs at that moment.
func fitsHeap(size, limit int64) bool {
	const arenaSize = 64 << 20 // The heap grows by whole arenas, and maps one more to align them.
	var pageCount int64
	statistics, _ := os.ReadFile("/proc/self/statm") // Sscan fails without content.
	if _, err := fmt.Sscan(string(statistics), &pageCount); err != nil {
		return true
	}
	arenaCount := max((limit-pageCount*int64(os.Getpagesize()))/arenaSize-1, 0)
	// The runtime never unmaps the unused part of the heap.
	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return size <= arenaCount*arenaSize+int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())
}
