package sqlitevfs

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsFollowConnectionCount(t *testing.T) {
	const initialCount = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(initialCount))
	var hostScaler processorScaler
	hostScaler.addConnection()
	require.Equal(t, initialCount, runtime.GOMAXPROCS(0), "a Go host keeps its setting")

	scaler := processorScaler{processorCount: initialCount}
	for range 100 {
		scaler.addConnection()
		scaler.removeConnection()
	}
	require.Equal(t, processorStep, runtime.GOMAXPROCS(0))
	for count := 1; count <= 2*maxScaledProcessorCount; count++ {
		scaler.addConnection()
		require.GreaterOrEqual(t, runtime.GOMAXPROCS(0), min(count+backgroundProcessorCount, maxScaledProcessorCount))
	}
	require.Equal(t, maxScaledProcessorCount, runtime.GOMAXPROCS(0))
}
