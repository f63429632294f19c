package sqlitevfs

import "runtime"

const (
	// GOMAXPROCS grows in steps, because each change stops every goroutine.
	processorStep = 16
	// backgroundProcessorCount is for the pollers and checkpoints.
	backgroundProcessorCount = 8
	// More processors than this lower the median latency a little, but raise the p99 and the CPU time.
	maxScaledProcessorCount = 32
	// With less garbage than minGarbageSize bytes, collections are frequent enough to set the p99.
	minGarbageSize = 64 << 20
)

// GetHeapGoal returns the bytes of Go heap that allow for liveSize, and for a quarter of the memory budgets as garbage.
func GetHeapGoal(liveSize int64) int64 {
	return liveSize + max(processRegistry.memoryBudget.Load()/4, minGarbageSize)
}

// processorScaler raises GOMAXPROCS on a small machine toward the number of threads that may call SQLite.
//
// A thread that returns from Go to C keeps its processor for up to 10 ms, even if it
// sleeps. With more such threads than processors, most commits would wait for the
// runtime to take one back; see journal/commit-latency.md.
type processorScaler struct {
	// processorCount is GOMAXPROCS, or 0 if that belongs to a Go host.
	processorCount  int
	connectionCount int
}

// EnableProcessorScaling lets the VFS raise GOMAXPROCS. It is for the extension,
// whose host does not use the Go runtime, and must precede the first open.
func EnableProcessorScaling() { processRegistry.processors.processorCount = runtime.GOMAXPROCS(0) }

func (s *processorScaler) addConnection() {
	s.connectionCount++
	requiredCount := min(s.connectionCount+backgroundProcessorCount, maxScaledProcessorCount)
	if s.processorCount > 0 && s.processorCount < requiredCount {
		s.processorCount = (requiredCount + processorStep - 1) / processorStep * processorStep
		runtime.GOMAXPROCS(s.processorCount)
	}
}

func (s *processorScaler) removeConnection() { s.connectionCount-- }
