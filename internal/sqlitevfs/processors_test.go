package sqlitevfs

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsFollowConnectionCount(t *testing.T) {
	initialCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(initialCount)
	var hostScaler processorScaler
	hostScaler.addConnection()
	require.Equal(t, initialCount, runtime.GOMAXPROCS(0), "a Go host keeps its setting")

	scaler := processorScaler{initialCount: initialCount}
	for range 100 {
		scaler.addConnection()
		scaler.removeConnection()
	}
	require.Equal(t, initialCount+minExtraProcessorCount, runtime.GOMAXPROCS(0))
	for count := 1; count <= 2*maxExtraProcessorCount; count++ {
		scaler.addConnection()
		require.GreaterOrEqual(t, runtime.GOMAXPROCS(0), initialCount+min(count, maxExtraProcessorCount))
	}
	require.Equal(t, initialCount+maxExtraProcessorCount, runtime.GOMAXPROCS(0))
}
