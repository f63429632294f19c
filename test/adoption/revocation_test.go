package adoption

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// copyCredentials returns the path of a configuration with a copy of the current certificate of name.
func copyCredentials(t *testing.T, cluster *harness.Cluster, name string) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "certificates"), os.DirFS(filepath.Join(cluster.Directory, "certificates"))))
	configPath := filepath.Join(directory, name+".json")
	writeFile(t, configPath, readFile(t, filepath.Join(cluster.Directory, name+".json")))
	return configPath
}

// This follows "A leaked key" in docs/operations.md.
func TestRevokedCertificatesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--groups", "16")
	runClusterCommand := func(arguments ...string) string {
		return string(cluster.MustRunPicket(append([]string{"cluster", "--dir", cluster.Directory}, arguments...)...))
	}
	startClient := func(database, configPath string) *harness.Client {
		return cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: database, ConfigPath: configPath})
	}
	runClusterCommand("add-client", "shop", "--prefix", "shop /")
	runClusterCommand("add-client", "shop-backup", "--prefix", "shop /")
	revokedPaths := []string{copyCredentials(t, cluster, "shop"), copyCredentials(t, cluster, "shop-backup"), copyCredentials(t, cluster, "admin")}
	runClusterCommand("renew", "shop")
	revokedPaths = append(revokedPaths, copyCredentials(t, cluster, "shop"))
	unrelatedPath := copyCredentials(t, cluster, "client")
	application := startClient("shop /orders", filepath.Join(cluster.Directory, "shop.json"))
	application.MustExecute(createTable, insertRows(1, 10))

	require.Contains(t, runClusterCommand("revoke", "shop"), "Renewed shop-backup, shop.")
	require.Contains(t, runClusterCommand("revoke", "admin"), "Renewed admin.")
	expectPicketError(t, cluster, "the role node, expected client or admin", "cluster", "revoke", "--dir", cluster.Directory, "node-0")
	runClusterCommand("renew") // It must keep the revocations.
	restartServers(t, cluster)

	application.MustExecute(insertRows(11, 11))
	application.ExpectOutput(selectRows, formatRows(11))
	startClient("other", unrelatedPath).MustExecute(createTable)
	settings := cluster.LoadClientConfig()
	for _, configPath := range revokedPaths {
		expectPicketError(t, cluster, "certificate is not trusted", "status", "--config", configPath)
		network := cluster.ConnectNetwork(configPath)
		for _, endpoint := range append(settings.ListNodeEndpoints(), settings.ListMonitorEndpoints()...) {
			_, err := transport.Call(t.Context(), network, endpoint, transport.LaneControl, &wire.GetMap{})
			require.ErrorIs(t, err, transport.ErrUntrusted)
		}
	}
	require.Contains(t, readFile(t, cluster.GetNode(0).GetPath(".log")), "is revoked")
}
