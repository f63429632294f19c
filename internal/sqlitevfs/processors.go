package sqlitevfs

import (
	"math/bits"
	"runtime"
)

const (
	// GOMAXPROCS grows in powers of two, because each change stops every goroutine.
	minExtraProcessorCount = 4
	maxExtraProcessorCount = 256
)

// processorScaler keeps GOMAXPROCS above the number of threads that may call SQLite.
//
// A thread that returns from Go to C keeps its processor for up to 10 ms, even if it
// sleeps. With more such threads than processors, most commits would wait for the
// runtime to take one back; see journal/commit-latency.md.
type processorScaler struct {
	// initialCount is the runtime's own choice, or 0 if GOMAXPROCS belongs to a Go host.
	initialCount                int
	extraCount, connectionCount int
}

// EnableProcessorScaling lets the VFS raise GOMAXPROCS. It is for the extension,
// whose host does not use the Go runtime, and must precede the first open.
func EnableProcessorScaling() {
	processRegistry.processors.initialCount = runtime.GOMAXPROCS(0)
}

func (s *processorScaler) addConnection() {
	s.connectionCount++
	if s.initialCount > 0 && s.extraCount < min(s.connectionCount, maxExtraProcessorCount) {
		s.extraCount = max(minExtraProcessorCount, 1<<bits.Len(uint(s.connectionCount-1)))
		runtime.GOMAXPROCS(s.initialCount + s.extraCount)
	}
}

func (s *processorScaler) removeConnection() { s.connectionCount-- }
