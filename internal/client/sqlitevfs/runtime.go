package sqlitevfs

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// With less garbage than minGarbageSize bytes, collections are frequent enough to set the p99.
const minGarbageSize = 64 << 20

// GetHeapGoal returns the bytes of Go heap that allow for liveSize, and for a quarter of the memory budgets as garbage.
func GetHeapGoal(liveSize int64) int64 {
	return liveSize + max(processRegistry.memoryBudget.Load()/4, minGarbageSize)
}

// fitBudget returns the volume.Options.MemoryBudget for a configured one, or an error if RLIMIT_AS
// leaves too little for it. The runtime would abort the process when its heap cannot grow.
func fitBudget(configuredBudget int64) (int64, error) {
	const overheadSize, growingCacheSize = 192 << 20, 4 << 30
	budget := cmp.Or(configuredBudget, volume.DefaultMemoryBudget)
	switch {
	case hasAddressSpace(budget + growingCacheSize):
		return configuredBudget, nil
	case hasAddressSpace(budget + overheadSize):
		return budget, nil
	default:
		return 0, fmt.Errorf("less than %d MiB of address space is free: raise RLIMIT_AS (ulimit -v), or lower memory_budget_mib from %d",
			(budget+overheadSize)>>20, budget>>20)
	}
}

func hasAddressSpace(size int64) bool {
	probe, err := unix.Mmap(-1, 0, int(size), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return err == nil && unix.Munmap(probe) == nil
}
