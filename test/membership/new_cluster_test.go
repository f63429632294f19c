package membership_test

import (
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The watermarks in memory outlive the data directories.
func TestEmptiedClusterStartsAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	cluster.StartClient(harness.Driver, "orders").MustExecute("CREATE TABLE item(id)")
	// Each restart raises the position in the watermark above that of a new disk.
	for range 3 {
		cluster.Stop()
		cluster.Start()
	}
	cluster.Stop()
	for _, server := range append(cluster.ListNodes(), cluster.ListMonitors()...) {
		server.Wipe()
	}
	cluster.Start()
	cluster.StartClient(harness.Driver, "orders").MustExecute("CREATE TABLE item(id)")
}
