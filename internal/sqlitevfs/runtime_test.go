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

	scaler := newProcessorScaler(initialCount)
	for range 100 {
		scaler.addConnection()
		scaler.removeConnection()
	}
	require.Equal(t, processorStep, runtime.GOMAXPROCS(0))
	for count := 1; count <= 2*minProcessorLimit; count++ {
		scaler.addConnection()
		require.GreaterOrEqual(t, runtime.GOMAXPROCS(0), min(count+backgroundProcessorCount, minProcessorLimit))
	}
	require.Equal(t, minProcessorLimit, runtime.GOMAXPROCS(0))
	require.Equal(t, 16*processorsPerCore, newProcessorScaler(16).processorLimit)
}
