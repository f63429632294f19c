package heapgoal

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// RequestHugePages asks the kernel to back the next size bytes of the heap's growth with transparent huge pages.
// A thread that has just woken misses the TLB on most pages that it touches; see journal/large-shape-progress.md.
//
// The advice belongs to the addresses, which the runtime reuses, lowest first. They take no memory until then.
func RequestHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // It is only a hint.
	debug.FreeOSMemory()
}
