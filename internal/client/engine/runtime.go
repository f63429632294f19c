package engine

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
)

// With less garbage than minGarbageSize bytes, collections are frequent enough to set the p99.
const minGarbageSize = 64 << 20

// GetHeapGoal returns the bytes of Go heap that allow for liveSize, and for a quarter of the memory budgets as garbage.
func GetHeapGoal(liveSize int64) int64 {
	return liveSize + max(processRegistry.memoryBudget.Load()/4, minGarbageSize)
}

// A cache that can grow leaves hostAddressSpace bytes of address space to the host, and three times its own.
const hostAddressSpace = 3 << 30

// fitBudget returns the MemoryBudget and MaxCacheSize of volume.Options for a configured budget, which may be 0, or
// an error if RLIMIT_AS leaves too little for it. The runtime would abort the process when its heap cannot grow.
func fitBudget(configuredBudget int64) (budget, maxCacheSize int64, err error) {
	const overheadSize = 192 << 20
	if budget = configuredBudget; budget == 0 {
		budget, maxCacheSize = volume.ComputeDefaults(sysmemory.ReadStatus().TotalSize)
	}
	if !hasAddressSpace(budget + overheadSize) {
		return 0, 0, fmt.Errorf("less than %d MiB of address space is free: raise RLIMIT_AS (ulimit -v), or lower memory_budget_mib from %d",
			(budget+overheadSize)>>20, budget>>20)
	}
	for maxCacheSize > 0 && !hasAddressSpace(budget+maxCacheSize+max(hostAddressSpace, 3*maxCacheSize)) {
		maxCacheSize /= 2
	}
	return budget, maxCacheSize, nil
}

func hasAddressSpace(size int64) bool {
	probe, err := unix.Mmap(-1, 0, int(size), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(probe) == nil
}
