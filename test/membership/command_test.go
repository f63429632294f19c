package membership_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// runPicket runs a command that needs no harness.Cluster, and returns its output and error output.
func runPicket(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	output, err := harness.NewCommand(t, harness.BuildPicket(t), arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("picket %q: %w\n%s", arguments, err, output)
	}
	return string(output), err
}

func mustRunPicket(t *testing.T, arguments ...string) {
	t.Helper()
	_, err := runPicket(t, arguments...)
	require.NoError(t, err)
}

func TestForegroundClusterStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "données d'essai")
	command := harness.NewCommand(t, harness.BuildPicket(t), "cluster", "up", "--dir", directory, "--nodes", "3", "--monitors", "1")
	output, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		t.Log(lines.Text())
	}
	clientPath := filepath.Join(directory, "client.json")
	mustRunPicket(t, "status", "--config", clientPath)
	require.NoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait()))
	client, err := config.LoadClient(clientPath)
	require.NoError(t, err)
	for _, address := range append(client.Nodes, client.Monitors...) {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestClusterStopsAfterItsDirectoryHasMoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	addresses, movedDirectory := cluster.LoadClientConfig().Nodes, cluster.Directory+"-moved"
	require.NoError(t, os.Rename(cluster.Directory, movedDirectory))
	defer func() { require.NoError(t, os.Rename(movedDirectory, cluster.Directory)) }()
	mustRunPicket(t, "cluster", "down", "--dir", movedDirectory)
	listener, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestCopyOfARunningClusterDoesNotStart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	directory := t.TempDir()
	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "*.json"))
	require.NoError(t, err)
	harness.MustRunCommand(t, harness.NewCommand(t, "cp", append(paths, "-r", filepath.Join(cluster.Directory, "certificates"), directory)...))
	expectFailure(t, cluster, 1, "address already in use", "cluster", "up", "--detach", "--dir", directory)
}

func TestReusedProcessIDIsNotSignaled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	unrelated := harness.NewCommand(t, "sleep", "600")
	require.NoError(t, unrelated.Start())
	reuseProcessID := func() {
		cluster.GetNode(0).Kill()
		require.NoError(t, os.WriteFile(cluster.GetNode(0).GetPath(".pid"), fmt.Append(nil, unrelated.Process.Pid), 0o644))
	}
	runningID := cluster.GetNode(1).GetProcessID()
	reuseProcessID()
	cluster.Start()
	if actual := cluster.GetNode(1).GetProcessID(); actual != runningID {
		t.Errorf("a running node was restarted: pid %d, expected %d", actual, runningID)
	}
	reuseProcessID()
	cluster.GetNode(1).Pause()
	cluster.Stop()
	require.NoError(t, unrelated.Process.Signal(syscall.SIGUSR1))
	if err := unrelated.Wait(); unrelated.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGUSR1 {
		t.Fatalf("the unrelated process ended with %v", err)
	}
	cluster.Start()
}

func TestInvalidCommandsReportTheirCause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	empty := t.TempDir()
	for expected, arguments := range map[string][]string{
		"--dir is required":                 {"cluster", "up"},
		"--config is required":              {"node"},
		`unknown command "start"`:           {"cluster", "start"},
		"node count is 2":                   {"cluster", "up", "--dir", empty, "--nodes", "2"},
		"monitor count is 2":                {"cluster", "up", "--dir", empty, "--monitors", "2"},
		"stripe size is 1000 bytes":         {"cluster", "up", "--dir", empty, "--stripe-size", "1kB"},
		"lease is 1ms":                      {"cluster", "up", "--dir", empty, "--lease", "1ms"},
		"down timeout is 1ms":               {"cluster", "up", "--dir", empty, "--down-timeout", "1ms"},
		"holds no cluster":                  {"cluster", "down", "--dir", empty},
		"two servers would use a:7400":      {"cluster", "init", "--dir", empty, "--node", "a", "--node", "a", "--monitor", "b"},
		"expected rack=NAME":                {"cluster", "init", "--dir", empty, "--node", "a,region=1"},
		"already holds":                     {"cluster", "init", "--dir", cluster.Directory},
		"--lease is 3s, but the cluster":    {"cluster", "up", "--dir", cluster.Directory, "--lease", "3s"},
		"client.json already exists":        {"cluster", "add-client", "--dir", cluster.Directory, "client"},
		`name is "../outside"`:              {"cluster", "add-client", "--dir", cluster.Directory, "../outside"},
		"the cluster has no node ID 9":      {"node", "drain", "9"},
		`node is "0", expected an ID`:       {"node", "drain", "0"},
		"needs an admin certificate":        {"node", "drain", "1", "--config", cluster.ClientConfigPath},
		"not older than the nodes' version": {"monitor", "restore-map"},
		"missing.json: no such file":        {"status", "--config", filepath.Join(empty, "missing.json")},
	} {
		expectFailure(t, cluster, 1, expected, arguments...)
	}
	cluster.Stop()
	expectFailure(t, cluster, 1, "no node or monitor sent the cluster map", "status")
	require.NoError(t, os.WriteFile(cluster.GetNode(1).GetPath(".json"), []byte(`{"typo": 1}`), 0o644))
	expectFailure(t, cluster, 1, `unknown field "typo"`, "cluster", "up", "--detach", "--dir", cluster.Directory)
}

// TestInitializedFilesRunOnSeparateMachines gives each server a directory with only its own files.
func TestInitializedFilesRunOnSeparateMachines(t *testing.T) {
	t.Parallel()
	directory, subnet := t.TempDir(), fmt.Sprintf("127.2.%d.", rand.N(256))
	port := 20000 + rand.N(1000)
	describeServer := func(host int) string { return fmt.Sprintf("%s%d:%d,rack=rack-%[2]d", subnet, host, port) }
	nodeList := filepath.Join(t.TempDir(), "nodes.txt")
	require.NoError(t, os.WriteFile(nodeList, []byte("# comment\n"+describeServer(2)+"\n\n"+describeServer(3)+"\n"), 0o644))
	mustRunPicket(t, "cluster", "init", "--dir", directory, "--groups", "96", "--node", describeServer(1), "--node", "@"+nodeList, "--monitor", describeServer(9))
	mustRunPicket(t, "cluster", "add-node", "--dir", directory, describeServer(4))
	mustRunPicket(t, "cluster", "add-client", "--dir", directory, "billing", "--prefix", "billing/")
	mustRunPicket(t, "cluster", "renew", "--dir", directory, "billing")
	installFiles := func(name string) string {
		machine := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(machine, "certificates"), 0o755))
		for _, path := range []string{name + ".json", "certificates/authority.crt", "certificates/" + name + ".crt", "certificates/" + name + ".key"} {
			require.NoError(t, os.Link(filepath.Join(directory, path), filepath.Join(machine, path)))
		}
		return filepath.Join(machine, name+".json")
	}
	for _, name := range []string{"monitor-0", "node-0", "node-1", "node-2", "node-3"} {
		role, _, _ := strings.Cut(name, "-")
		server := harness.NewCommand(t, harness.BuildPicket(t), role, "--config", installFiles(name))
		require.NoError(t, server.Start())
		t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	}
	billingPath := installFiles("billing")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		output, err := runPicket(t, "status", "--config", billingPath)
		if err == nil && !regexp.MustCompile(`node-3 +4 .* rack-4 +up +96 `).MatchString(output) {
			err = fmt.Errorf("the added node is not in every group:\n%s", output)
		}
		return err
	})
	billing, err := config.LoadClient(billingPath)
	require.NoError(t, err)
	if peer, err := billing.LoadPeer(); err != nil || peer != (transport.Peer{Role: transport.RoleClient, NamePrefix: "billing/", Name: "billing"}) {
		t.Errorf("the renewed certificate is for %+v, error %v", peer, err)
	}
}

func fetchPage(address, path string) (string, error) {
	response, err := http.Get("http://" + address + path)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, body)
	}
	return string(body), errors.Join(err, response.Body.Close())
}

func TestMetricsServeTheAlertRulesAndHealthFollowsTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	monitor, err := config.Load[config.Monitor](cluster.GetMonitor(0).GetPath(".json"))
	require.NoError(t, err)
	nodeAddress := cluster.GetNode(0).LoadNodeConfig().MetricsAddress
	var pages []string
	for _, address := range []string{nodeAddress, monitor.MetricsAddress} {
		for _, path := range []string{"/health", "/debug/pprof/heap", "/metrics"} {
			page, err := fetchPage(address, path)
			require.NoError(t, err)
			pages = append(pages, page)
		}
	}
	rules, err := os.ReadFile(filepath.Join(harness.GetRootDirectory(), "deploy", "alerts.yml"))
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`picket_\w+(\{\w+="\w+"\})?`).FindAllString(string(rules), -1) {
		if !strings.Contains(strings.Join(pages, "\n"), "\n"+name) {
			t.Errorf("the alert rules use %s, which no server exports", name)
		}
	}

	cluster.GetNode(0).Kill()
	cluster.GetMonitor(0).Kill() // Its next process cannot confirm the node's watermark, so the intact disk needs node 1.
	cluster.GetNode(1).Pause()
	expectFailure(t, cluster, 1, "not ready", "cluster", "up", "--detach", "--dir", cluster.Directory, "--timeout", "1s")
	waitForStatus(t, cluster, func(current *status.Cluster) bool { return current.Groups.Waiting > 0 })
	if _, err := fetchPage(nodeAddress, "/health"); !strings.Contains(fmt.Sprint(err), "does not vote") {
		t.Errorf("the health check of a waiting node gave %v", err)
	}
}

func TestSmallClusterHasGroupsFor120Nodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	mustRunPicket(t, "cluster", "init", "--dir", directory, "--node", "a", "--node", "b", "--node", "c", "--monitor", "a")
	monitor, err := config.Load[config.Monitor](filepath.Join(directory, "monitor-0.json"))
	require.NoError(t, err)
	require.EqualValues(t, 32*120, monitor.InitialMap.GroupCount)
}
