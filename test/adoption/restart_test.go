package adoption

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// This is the procedure of an upgrade: SIGTERM, as systemd sends it, with SQL clients.
// Package membership covers a restart after SIGKILL and with renewed certificates.
func TestRollingRestartFailsNoCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--groups", "16")
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var writers errgroup.Group
	clients := []*harness.Client{cluster.StartClient(harness.Driver, "first"), cluster.StartClient(harness.Extension, "second")}
	rowCounts := make([]int, len(clients))
	for index, client := range clients {
		client.MustExecute(createTable)
		writers.Go(func() (err error) {
			for rowCount := &rowCounts[index]; err == nil && ctx.Err() == nil; {
				*rowCount++
				_, err = client.Execute(insertRows(*rowCount, *rowCount))
			}
			return err
		})
	}
	restartServers(t, cluster)
	stopWriters()
	require.NoError(t, writers.Wait())
	for index, client := range clients {
		client.MustClose()
		expectEqual(t, "content", client.MustExecute(selectRows), formatRows(rowCounts[index]))
	}
}

// restartServers restarts the monitors and then the nodes, one at a time.
func restartServers(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, server := range slices.Concat(cluster.ListMonitors(), cluster.ListNodes()) {
		require.NoError(t, syscall.Kill(server.GetProcessID(), syscall.SIGTERM))
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if processID, err := server.FindProcess(); err == nil {
				return fmt.Errorf("%s still runs as process %d", server.Name, processID)
			}
			return nil
		})
		cluster.Start()
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			_, err := cluster.RunPicket("status")
			return err
		})
	}
}
