package sharing_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func runClusterCommand(cluster *harness.Cluster, arguments ...string) {
	cluster.MustRunPicket(append([]string{"cluster", "--dir", cluster.Directory}, arguments...)...)
}

func readPair(t *testing.T, cluster *harness.Cluster, name string) security.KeyPair {
	t.Helper()
	path := filepath.Join(cluster.Directory, "certificates", name)
	pair, err := security.ReadKeyPair(path+".crt", path+".key")
	require.NoError(t, err)
	return pair
}

func installPair(t *testing.T, pair security.KeyPair, directory string) {
	t.Helper()
	require.NoError(t, pair.Save(filepath.Join(directory, "own.crt"), filepath.Join(directory, "own.key")))
}

// createDatabaseURI returns the database "orders" with a new configuration, whose key and certificate are those of installPair in directory.
func createDatabaseURI(t *testing.T, cluster *harness.Cluster, directory string) string {
	t.Helper()
	settings, path := cluster.LoadClientConfig(), filepath.Join(t.TempDir(), "client.json")
	settings.CertificateFile, settings.KeyFile = filepath.Join(directory, "own.crt"), filepath.Join(directory, "own.key")
	require.NoError(t, config.Save(path, settings))
	return "orders?share=host&config=" + path
}

func waitForFailure(t *testing.T, client *harness.Client) {
	t.Helper()
	waitForFlag(t, "a refused read", func() bool {
		_, err := client.Execute(selectItems)
		return err != nil
	})
}

func TestReplacedCredentialsEndTheEarlierAccess(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t), t.TempDir()
	runClusterCommand(cluster, "add-client", "reports", "--prefix", "public/", "--read-only")
	host, uri := cluster.NewHost(), createDatabaseURI(t, cluster, directory)
	installPair(t, readPair(t, cluster, "client"), directory)
	earlier := host.StartClient(harness.Extension, uri)
	earlier.MustExecute("CREATE TABLE item(id)")
	installPair(t, readPair(t, cluster, "reports"), directory)
	expectError(t, host.StartClient(harness.Extension, uri), sqlclient.CodeCantOpen, "", selectItems)
	waitForFailure(t, earlier)
}

// startAgentWithPair returns a host whose agent has pair in its working directory.
func startAgentWithPair(t *testing.T, cluster *harness.Cluster, pair security.KeyPair) *harness.Host {
	t.Helper()
	host := cluster.NewHost()
	agent := host.NewCommand(harness.BuildPicket(t), "agent")
	agent.Dir = t.TempDir()
	installPair(t, pair, agent.Dir)
	require.NoError(t, agent.Start())
	waitForFlag(t, "an agent", func() bool {
		_, err := os.Stat(filepath.Join(host.AgentDirectory, "agent.supervised"))
		return err == nil
	})
	return host
}

// As in a container, the paths of the key and the certificate name other files in each process.
func TestWorkerHasTheAccessOfItsOwnFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runClusterCommand(cluster, "add-client", "reports", "--prefix", "public/", "--read-only")
	uri, pair := createDatabaseURI(t, cluster, "/proc/self/cwd"), readPair(t, cluster, "client")
	host := startAgentWithPair(t, cluster, pair)
	startWorker := func(own security.KeyPair) *harness.Client {
		worker := host.StartClient(harness.Extension, uri)
		installPair(t, own, fmt.Sprintf("/proc/%d/cwd", worker.GetProcessID()))
		return worker
	}
	startWorker(pair).MustExecute("CREATE TABLE item(id)")
	startWorker(pair).MustExecute(insertItem(1))

	restricted := readPair(t, cluster, "reports")
	expectError(t, startWorker(restricted), sqlclient.CodeCantOpen, "", selectItems)
	expectError(t, startWorker(security.KeyPair{Certificate: pair.Certificate, Key: restricted.Key}), sqlclient.CodeCantOpen, "does not match", selectItems)
	expectError(t, host.StartClient(harness.Extension, uri), sqlclient.CodeCantOpen, "own.crt: No such file", selectItems)
	// Another authority has signed the same identity.
	expectError(t, startWorker(readPair(t, harness.StartCluster(t), "client")), sqlclient.CodeCantOpen, "not trusted", selectItems)
}

// Two releases of an application have copies of one key, and only the second gets the renewal.
func TestRenewalAndRevocationApplyToEachWorkersOwnFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runClusterCommand(cluster, "add-client", "shop")
	host, directories := cluster.NewHost(), []string{t.TempDir(), t.TempDir()}
	var uris []string
	for _, directory := range directories {
		installPair(t, readPair(t, cluster, "shop"), directory)
		uris = append(uris, createDatabaseURI(t, cluster, directory))
	}
	stale, renewed := host.StartClient(harness.Extension, uris[0]), host.StartClient(harness.Extension, uris[1])
	stale.MustExecute("CREATE TABLE item(id)")
	renewed.MustExecute(insertItem(1))
	runClusterCommand(cluster, "renew", "shop")
	installPair(t, readPair(t, cluster, "shop"), directories[1])
	host.StartClient(harness.Extension, uris[1]).MustExecute(insertItem(2))
	host.StartClient(harness.Extension, uris[0]).MustExecute(insertItem(3))

	runClusterCommand(cluster, "revoke", "--keep-current", "shop")
	renewed.MustExecute(insertItem(4))
	expectError(t, host.StartClient(harness.Extension, uris[0]), sqlclient.CodeCantOpen, "revoked", selectItems)
	waitForFailure(t, stale)
	installPair(t, readPair(t, cluster, "shop"), directories[0])
	waitForFlag(t, "the end of the session", func() bool { return strings.Contains(host.ReadAgentLog(), "revoked the session") })
	stale.ExpectOutput(selectItems, "1,2,3,4")
}

func TestRevokedCertificateStartsNoWorkerBesideALease(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, "--lease", "60s"), t.TempDir()
	runClusterCommand(cluster, "add-client", "shop")
	host, uri := cluster.NewHost(), createDatabaseURI(t, cluster, directory)
	installPair(t, readPair(t, cluster, "shop"), directory)
	host.StartClient(harness.Extension, uri).MustExecute("CREATE TABLE item(id)", selectItems)
	runClusterCommand(cluster, "revoke", "shop")
	expectError(t, host.StartClient(harness.Extension, uri), sqlclient.CodeCantOpen, "revoked", selectItems)
}

// The lease outlasts the test.
func TestRevocationEndsCachedReads(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, "--lease", "10m"), t.TempDir()
	runClusterCommand(cluster, "add-client", "shop")
	host, uri := cluster.NewHost(), createDatabaseURI(t, cluster, directory)
	installPair(t, readPair(t, cluster, "shop"), directory)
	privateURI := strings.Replace(uri, "orders?share=host", "other?share=process", 1)
	clients := []*harness.Client{host.StartClient(harness.Extension, uri), host.StartClient(harness.Extension, privateURI)}
	for _, owner := range clients {
		owner.MustExecute("CREATE TABLE item(id)", insertItem(1), selectItems)
	}
	reader := host.StartClient(harness.Extension, privateURI+"&mode=ro")
	reader.MustExecute("BEGIN", selectItems)
	runClusterCommand(cluster, "revoke", "shop")
	for _, client := range append(clients, reader) {
		waitForFlag(t, "a refused read", func() bool {
			_, _ = client.Execute("PRAGMA shrink_memory") // The transaction would find its pages in SQLite's own cache.
			_, err := client.Execute(selectItems)
			return err != nil
		})
	}
	installPair(t, readPair(t, cluster, "shop"), directory)
	_, _ = reader.Execute("ROLLBACK") // The error may have ended the transaction.
	for _, client := range append(clients, reader) {
		waitForFlag(t, "a read with the new key", func() bool {
			_, err := client.Execute(selectItems)
			return err == nil
		})
		client.ExpectOutput(selectItems, "1")
	}
}

// As in a container, the agent cannot see the worker's files.
func TestRunningWorkerPresentsItsRenewal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runClusterCommand(cluster, "add-client", "shop")
	host, pair := startAgentWithPair(t, cluster, readPair(t, cluster, "shop")), readPair(t, cluster, "shop")
	worker := host.StartClient(harness.Extension, createDatabaseURI(t, cluster, "/proc/self/cwd"))
	directory := fmt.Sprintf("/proc/%d/cwd", worker.GetProcessID())
	installPair(t, pair, directory)
	worker.MustExecute("CREATE TABLE item(id)", "BEGIN", insertItem(1))
	runClusterCommand(cluster, "renew", "shop")
	installPair(t, readPair(t, cluster, "shop"), directory)
	runClusterCommand(cluster, "revoke", "--keep-current", "shop")
	worker.MustExecute("COMMIT", insertItem(2))
	worker.ExpectOutput(selectItems, "1,2")
}

func TestWiderCertificateLearnsTheWriteRatesOfAddedNames(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t), t.TempDir()
	runClusterCommand(cluster, "add-client", "shop", "--prefix", "shop/")
	cluster.MustRunPicket("limit", "set", "orders", "--max-write-rate", "1KiB")
	settings := cluster.LoadClientConfig()
	settings.CertificateFile, settings.KeyFile = filepath.Join(directory, "own.crt"), filepath.Join(directory, "own.key")
	installPair(t, readPair(t, cluster, "shop"), directory)
	client, err := quorum.Connect(settings, nil)
	require.NoError(t, err)
	defer client.Close()
	clusterMap, err := client.FetchMap(t.Context())
	require.NoError(t, err)
	require.Empty(t, clusterMap.Limits.Rows)

	installPair(t, readPair(t, cluster, "client"), directory)
	runClusterCommand(cluster, "revoke", "shop") // That closes the connections with the narrow certificate.
	session, _, err := client.Open(t.Context(), "orders", quorum.OpenOptions{Creates: true})
	require.NoError(t, err)
	session.CancelDelayedWrites()
	waitForFlag(t, "a write that would wait for its rate", func() bool { return errors.Is(session.DelayWrite(t.Context(), 1), quorum.ErrFailed) })
}
