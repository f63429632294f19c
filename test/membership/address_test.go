package membership_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// The process has no database open meanwhile, so nothing updates its map.
func TestIdleProcessFindsNodesAtOtherAddresses(t *testing.T) {
	t.Parallel()
	for name, getAddress := range map[string]func(addresses []string, index int) string{
		// Each server has a host of its own, so every other port of it is free.
		"unused":    func(addresses []string, index int) string { return strings.Replace(addresses[index], ":17", ":16", 1) },
		"exchanged": func(addresses []string, index int) string { return addresses[(index+1)%len(addresses)] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
			client := cluster.StartClient(harness.Driver, "orders")
			client.MustExecute("CREATE TABLE item(id)", "INSERT INTO item VALUES (1)")
			client.MustClose()
			cluster.Stop()
			addresses := cluster.LoadClientConfig().Nodes
			for index, node := range cluster.ListNodes() {
				node.ChangeNodeConfig(func(changed *config.Node) { changed.Address, changed.ListenAddress = getAddress(addresses, index), "" })
			}
			cluster.Start()
			client.ExpectOutput("SELECT id FROM item", "1")
		})
	}
}

// No address of the process's first configuration answers.
func TestIdleProcessReadsAddressesAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	client := cluster.StartClient(harness.Driver, "orders")
	client.MustExecute("CREATE TABLE item(id)", "INSERT INTO item VALUES (1)")
	client.MustClose()
	cluster.Stop()
	settings := cluster.LoadClientConfig()
	for index, node := range cluster.ListNodes() {
		settings.Nodes[index] = strings.Replace(settings.Nodes[index], ":17", ":16", 1)
		node.ChangeNodeConfig(func(changed *config.Node) { changed.Address, changed.ListenAddress = settings.Nodes[index], "" })
	}
	cluster.Start()
	cluster.ListMonitors()[0].Kill()
	require.NoError(t, config.Save(cluster.ClientConfigPath, settings))
	client.ExpectOutput("SELECT id FROM item", "1")
}

func TestCommandReachesLeaderBesideUntrustedMonitor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	otherCluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	settings, err := config.LoadClient(cluster.AdminConfigPath)
	require.NoError(t, err)
	settings.Monitors = append(otherCluster.LoadClientConfig().Monitors, settings.Monitors...)
	cluster.MustRunPicket("node", "drain", "node-0", "--cancel", "--config", cluster.SaveClientConfig(settings))
}
