package agent

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startDuringDrain calls StartDetached during the drain of a supervised agent, and returns when that agent has ended.
func startDuringDrain(t *testing.T) (directory string, result <-chan error) {
	t.Helper()
	directory, err := os.MkdirTemp("", "agent") //nolint:usetesting // The path of a socket has at most 107 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.WriteFile(filepath.Join(directory, supervisedName), nil, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, logName), 0o700)) // startProcess fails with EISDIR, instead of executing the test binary.
	draining, err := createEndpoint(directory)
	require.NoError(t, err)
	require.NoError(t, draining.listener.Close())
	results := make(chan error, 1)
	go func() { results <- StartDetached(t.Context(), Options{Directory: directory}) }()
	time.Sleep(2*drainTimeout + pollInterval/2)
	draining.closeFiles()
	return directory, results
}

func TestLongDrainLeavesTheStartToTheService(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory, result := startDuringDrain(t)
		time.Sleep(restartTimeout - time.Second)
		service, err := createEndpoint(directory)
		require.NoError(t, err)
		defer service.closeFiles()
		require.NoError(t, <-result)

		directory, result = startDuringDrain(t)
		endTime := time.Now()
		require.ErrorIs(t, <-result, syscall.EISDIR, "expected the start of an agent in %s, which no service restarts", directory)
		require.InDelta(t, restartTimeout, time.Since(endTime), float64(2*pollInterval))
	})
}
