package localcluster

import (
	"os"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestRunningServersKeepNoGoroutineInASystemCall(t *testing.T) {
	const serverCount = 8
	directory := deployment.Directory(t.TempDir())
	// The script runs for as long as its configuration exists.
	executable := directory.GetPath("server.sh")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\nwhile [ -e \"$3\" ]; do sleep 0.1; done\n"), 0o755))
	var servers []*server
	for index := range serverCount {
		started := &server{directory: directory, role: transport.RoleNode, index: index}
		require.NoError(t, os.WriteFile(started.getPath(".json"), nil, 0o644))
		require.NoError(t, started.startProcess(executable, true))
		servers = append(servers, started)
	}
	time.Sleep(4 * pollInterval)
	samples := []metrics.Sample{{Name: "/sched/goroutines/not-in-go:goroutines"}}
	metrics.Read(samples)
	require.Less(t, samples[0].Value.Uint64(), uint64(serverCount), samples[0].Name)

	for _, started := range servers {
		require.True(t, started.isRunning())
		require.NoError(t, os.Remove(started.getPath(".json")))
		require.Eventually(t, func() bool { return !started.isRunning() }, stopTimeout, pollInterval)
	}
}
