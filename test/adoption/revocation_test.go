package adoption

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// copyCredentials returns the path of a client configuration with a copy of the current certificate of name.
func copyCredentials(t *testing.T, cluster *harness.Cluster, name string) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "certificates"), os.DirFS(filepath.Join(cluster.Directory, "certificates"))))
	configPath := filepath.Join(directory, name+".json")
	writeFile(t, configPath, strings.ReplaceAll(readFile(t, cluster.ClientConfigPath), "certificates/client.", "certificates/"+name+"."))
	return configPath
}

// revocationTimeout bounds the time in which a revocation reaches a process that the command has not.
const revocationTimeout = 10 * time.Second

func runClusterCommand(cluster *harness.Cluster, arguments ...string) string {
	return string(cluster.MustRunPicket(append([]string{"cluster", "--dir", cluster.Directory}, arguments...)...))
}

func listEndpoints(cluster *harness.Cluster) []transport.Endpoint {
	settings := cluster.LoadClientConfig()
	return append(settings.ListNodeEndpoints(), settings.ListMonitorEndpoints()...)
}

// exchangeRequest returns nil if endpoint replies, with any status.
func exchangeRequest(t *testing.T, network transport.Network, endpoint transport.Endpoint) error {
	reply, err := transport.Call(t.Context(), network, endpoint, transport.ClassControl, &wire.GetMap{})
	if reply.Status != wire.StatusOK {
		return nil
	}
	return err
}

// connectToServers returns a network that has a connection to each server.
func connectToServers(t *testing.T, cluster *harness.Cluster, configPath string) transport.Network {
	t.Helper()
	network := cluster.ConnectNetwork(configPath)
	for _, endpoint := range listEndpoints(cluster) {
		require.NoError(t, exchangeRequest(t, network, endpoint))
	}
	return network
}

func expectRefused(t *testing.T, network transport.Network, endpoints ...transport.Endpoint) {
	t.Helper()
	for _, endpoint := range endpoints {
		err := exchangeRequest(t, network, endpoint)
		require.Error(t, err, "%s answers a revoked key", endpoint.Address)
		if !errors.Is(err, transport.ErrUntrusted) { // The request was sent on the closed connection.
			require.ErrorIs(t, exchangeRequest(t, network, endpoint), transport.ErrUntrusted)
		}
	}
}

// startSeparatedCluster gives each server its own copy of the certificates, as on separate machines.
func startSeparatedCluster(t *testing.T, prepare func(*harness.Cluster)) *harness.Cluster {
	cluster := harness.StartCluster(t, "--groups", "16")
	cluster.Stop()
	prepare(cluster)
	for _, server := range append(cluster.ListNodes(), cluster.ListMonitors()...) {
		require.NoError(t, os.CopyFS(server.GetPath(".certificates"), os.DirFS(filepath.Join(cluster.Directory, "certificates"))))
		writeFile(t, server.GetPath(".json"), strings.ReplaceAll(readFile(t, server.GetPath(".json")), `"certificates/`, `"`+server.Name+".certificates/"))
	}
	cluster.Start()
	return cluster
}

// installKey copies the key and certificate of server, but not the authority's file with the revocations.
func installKey(t *testing.T, cluster *harness.Cluster, server *harness.Server) {
	for _, name := range []string{server.Name + ".key", server.Name + ".crt"} {
		writeFile(t, filepath.Join(server.GetPath(".certificates"), name), readFile(t, filepath.Join(cluster.Directory, "certificates", name)))
	}
}

// This follows "A leaked key" in docs/operations.md.
func TestRevokedCertificatesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startSeparatedCluster(t, func(cluster *harness.Cluster) {
		runClusterCommand(cluster, "add-client", "shop", "--prefix", "shop /")
		runClusterCommand(cluster, "add-client", "shop-backup", "--prefix", "shop /")
	})
	revokedPaths := []string{copyCredentials(t, cluster, "shop"), copyCredentials(t, cluster, "admin"), copyCredentials(t, cluster, "client")}
	runClusterCommand(cluster, "renew", "shop", "client")
	revokedPaths = append(revokedPaths, copyCredentials(t, cluster, "shop"))
	validPaths := []string{copyCredentials(t, cluster, "shop-backup"), copyCredentials(t, cluster, "client")}
	application := cluster.StartClientWithOptions(harness.ClientOptions{
		Interface: harness.Driver, Database: "shop /orders", ConfigPath: filepath.Join(cluster.Directory, "shop.json"),
	})
	application.MustExecute(createTable, insertRows(1, 10))
	connected := connectToServers(t, cluster, revokedPaths[0])

	endpoints := listEndpoints(cluster)
	output := runClusterCommand(cluster, "revoke", "shop")
	expectRefused(t, connected, endpoints...)
	require.Contains(t, output, "Renewed shop.")
	require.Contains(t, readFile(t, cluster.GetNode(0).GetPath(".log")), "is revoked")
	application.MustExecute(insertRows(11, 11))
	restartServers(t, cluster)
	application.MustExecute(insertRows(12, 12))
	application.ExpectOutput(selectRows, formatRows(12))
	application.MustClose()

	// Two servers miss the next revocations, and the others must find them on their disks.
	cluster.GetNode(0).Kill()
	cluster.GetMonitor(2).Kill()
	output = runClusterCommand(cluster, "revoke", "admin")
	require.Contains(t, output, "6 of 8 servers")
	require.Contains(t, output, "Renewed admin.")
	require.NotContains(t, runClusterCommand(cluster, "revoke", "client", "--keep-current"), "Renewed")
	runClusterCommand(cluster, "renew")
	authorityPath := filepath.Join(cluster.Directory, "certificates", "authority.crt")
	certificate, revocations, _ := strings.Cut(readFile(t, authorityPath), "revoked ")
	require.Equal(t, 3, strings.Count(revocations, "\n"), "a renewal must keep the revocations")
	cluster.Stop()
	writeFile(t, authorityPath, certificate) // Otherwise `cluster up` would deliver them.
	cluster.Start()
	for _, configPath := range revokedPaths {
		expectPicketError(t, cluster, "certificate is not trusted", "status", "--config", configPath)
		network := cluster.ConnectNetwork(configPath)
		for _, endpoint := range endpoints {
			require.ErrorIs(t, exchangeRequest(t, network, endpoint), transport.ErrUntrusted)
		}
	}
	for index, configPath := range validPaths {
		connectToServers(t, cluster, configPath)
		options := harness.ClientOptions{Interface: harness.Driver, Database: fmt.Sprint("shop /", index), ConfigPath: configPath}
		cluster.StartClientWithOptions(options).MustExecute(createTable)
	}
	cluster.Stop()
	expectPicketError(t, cluster, "no server has confirmed", "cluster", "revoke", "--dir", cluster.Directory, "shop")
}

// newPeerPortProbe returns a function that sends a request to the etcd of monitor, on a connection that stays open.
func newPeerPortProbe(t *testing.T, configPath string, monitor *harness.Server) func() error {
	settings, err := config.Load[config.Monitor](monitor.GetPath(".json"))
	require.NoError(t, err)
	credentials, err := config.LoadClient(configPath)
	require.NoError(t, err)
	tlsConfig, err := credentials.LoadTLS()
	require.NoError(t, err)
	tlsConfig.ServerName = transport.AnyMonitorName
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: revocationTimeout}
	t.Cleanup(client.CloseIdleConnections)
	return func() error {
		response, err := client.Get("https://" + settings.GetSelf().PeerAddress + "/members")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
}

func awaitError(t *testing.T, expected string, operation func() error) {
	t.Helper()
	harness.WaitUntil(t, revocationTimeout, func() error {
		if err := operation(); err == nil || !strings.Contains(err.Error(), expected) {
			return errors.Join(fmt.Errorf("expected an error that contains %q", expected), err)
		}
		return nil
	})
}

func TestRevokedServerIsExcludedUntilItHasItsNewKey(t *testing.T) {
	t.Parallel()
	// The monitors share one identity, as in a cluster that release 0.1.0 has created.
	cluster := startSeparatedCluster(t, func(cluster *harness.Cluster) {
		authority, err := security.LoadAuthority(filepath.Join(cluster.Directory, "authority"))
		require.NoError(t, err)
		for _, monitor := range cluster.ListMonitors() {
			settings, err := config.Load[config.Monitor](monitor.GetPath(".json"))
			require.NoError(t, err)
			require.NoError(t, settings.Issue(authority, transport.Peer{Role: transport.RoleMonitor}))
		}
	})
	clientPath := copyCredentials(t, cluster, "client")
	application := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders", ConfigPath: clientPath})
	application.MustExecute(createTable)
	endpoints, servers := listEndpoints(cluster), append(cluster.ListNodes(), cluster.ListMonitors()...)
	// Each step lists the servers that revoking its first one excludes: a node, all monitors, and then one monitor.
	steps := [][]int{{0}, {5, 6, 7}, {6}}
	for stepIndex, excludedIndexes := range steps {
		name := servers[excludedIndexes[0]].Name
		leakedPath := copyCredentials(t, cluster, name)
		leaked, client := connectToServers(t, cluster, leakedPath), connectToServers(t, cluster, clientPath)
		probePeerPort := newPeerPortProbe(t, leakedPath, cluster.GetMonitor(2))
		require.Equal(t, strings.HasPrefix(name, "monitor"), probePeerPort() == nil)

		require.Contains(t, runClusterCommand(cluster, "revoke", name), "8 of 8 servers")
		for index, endpoint := range endpoints {
			if slices.Contains(excludedIndexes, index) {
				expectRefused(t, cluster.ConnectNetwork(leakedPath), endpoint)
				awaitError(t, "is revoked", func() error { return exchangeRequest(t, client, endpoint) })
			} else {
				expectRefused(t, leaked, endpoint)
			}
		}
		awaitError(t, "bad certificate", probePeerPort)
		application.MustExecute(insertRows(stepIndex+1, stepIndex+1))
		cluster.StartClient(harness.Driver, name).MustExecute(createTable)

		for _, index := range excludedIndexes {
			installKey(t, cluster, servers[index])
		}
		awaitMonitorQuorum(t, cluster)
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			_, err := cluster.RunPicket("status")
			return err
		})
	}
	application.ExpectOutput(selectRows, formatRows(len(steps)))
}

// awaitMonitorQuorum returns once every monitor is part of the quorum.
func awaitMonitorQuorum(t *testing.T, cluster *harness.Cluster) {
	for _, monitor := range cluster.ListMonitors() {
		settings, err := config.Load[config.Monitor](monitor.GetPath(".json"))
		require.NoError(t, err)
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			response, err := http.Get("http://" + settings.MetricsAddress + "/health")
			if err != nil {
				return err
			}
			if response.StatusCode != http.StatusOK {
				err = fmt.Errorf("the health of %s is %q", monitor.Name, response.Status)
			}
			return errors.Join(err, response.Body.Close())
		})
	}
}

func TestRevocationCoversEarlierPermissionsOfName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var configPaths []string
	for _, flags := range [][]string{{"--prefix", "tenants/"}, {"--prefix", "tenants/", "--read-only"}} {
		runClusterCommand(cluster, append([]string{"add-client", "reports"}, flags...)...)
		configPaths = append(configPaths, copyCredentials(t, cluster, "reports"))
		require.NoError(t, os.Remove(filepath.Join(cluster.Directory, "reports.json")))
	}
	runClusterCommand(cluster, "revoke", "reports")
	for _, configPath := range configPaths {
		expectRefused(t, cluster.ConnectNetwork(configPath), listEndpoints(cluster)...)
	}
	connectToServers(t, cluster, copyCredentials(t, cluster, "reports"))
}

func TestRevokeFailsWhileOtherServersCouldServeTheKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--groups", "4")
	for _, server := range slices.Concat(cluster.ListMonitors()[1:], cluster.ListNodes()[3:]) {
		server.Kill()
	}
	require.Contains(t, runClusterCommand(cluster, "revoke", "client"), "4 of 8 servers")
	cluster.GetNode(2).Kill()
	expectPicketError(t, cluster, "only 3 of 8 servers", "cluster", "revoke", "--dir", cluster.Directory, "client")
}
