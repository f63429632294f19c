package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// recognitionWindow is the time after a commit from which docs/guarantees.md promises that its loss is recognized.
const recognitionWindow = 2 * time.Second

func startSingleGroupCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, "--nodes", "5", "--groups", "1", "--monitors", "1", "--lease", "2s")
}

// copyDirectories stops the cluster for a copy of subdirectory on each of servers. The function that it returns puts the copies back.
func copyDirectories(t *testing.T, cluster *harness.Cluster, servers []*harness.Server, subdirectory string) (restoreDirectories func()) {
	cluster.Stop()
	for _, server := range servers {
		runCommand(t, "cp", "--archive", "--sparse=always", filepath.Join(server.GetPath(""), subdirectory), server.GetPath(".copy"))
	}
	cluster.Start()
	return func() {
		for _, server := range servers {
			path := filepath.Join(server.GetPath(""), subdirectory)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Rename(server.GetPath(".copy"), path))
		}
	}
}

// startUnready starts the stopped servers of a cluster that must not become ready.
func startUnready(t *testing.T, cluster *harness.Cluster) {
	for _, server := range append(cluster.ListMonitors(), cluster.ListNodes()...) {
		if _, err := server.FindProcess(); err != nil {
			startServer(t, server)
		}
	}
}

func startServer(t *testing.T, server *harness.Server) {
	role, _, _ := strings.Cut(server.Name, "-")
	logFile, err := os.OpenFile(server.GetPath(".log"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	command := harness.NewCommand(t, harness.BuildPicket(t), role, "--config", server.GetPath(".json"))
	command.Stderr = logFile
	require.NoError(t, command.Start())
	require.NoError(t, logFile.Close())
	require.NoError(t, os.WriteFile(server.GetPath(".pid"), fmt.Appendln(nil, command.Process.Pid), 0o600))
	go func() { _ = command.Wait() }() // The end of the test kills the process.
}

func waitForText(t *testing.T, expected string, readText func() ([]byte, error)) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if text, _ := readText(); !strings.Contains(string(text), expected) { // An unhealthy status is an error too.
			return fmt.Errorf("text is %q, expected it to contain %q", text, expected)
		}
		return nil
	})
}

// Nodes 0 to 2 have the last commits. Nodes 0 and 1 return to an earlier state while node 2 is paused.
func TestTwoOldDisksHideNoCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		subdirectory     string
		restoresMonitors bool
	}{
		"whole directory":  {"", false},
		"with the monitor": {"", true},
		"commit log":       {"locks/commits", false},
		"chunk log":        {"locks/chunks", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSingleGroupCluster(t)
			data, nodes := createDataset(t, cluster, "orders", 1), cluster.ListNodes()
			restored := slices.Clone(nodes[:2])
			if test.restoresMonitors {
				restored = append(restored, cluster.ListMonitors()...)
			}
			restoreDirectories := copyDirectories(t, cluster, restored, test.subdirectory)
			commitOnFirstNodes(t, data)
			time.Sleep(recognitionWindow)
			applyToServers(restored, (*harness.Server).Kill)
			nodes[2].Pause()
			restoreDirectories()
			startUnready(t, cluster)
			if test.restoresMonitors {
				harness.WaitUntil(t, harness.DefaultTimeout, func() error {
					_, err := cluster.RunPicket("monitor", "restore-map", "--force")
					return err
				})
			}

			_, err := cluster.RunPicket("db", "export", data.name, filepath.Join(t.TempDir(), "export.db"))
			require.Error(t, err, "an export without the only current disk")
			waitForText(t, `WARN msg="cannot catch up in the group"`, func() ([]byte, error) { return os.ReadFile(nodes[0].GetPath(".log")) })
			nodes[2].Resume()
			waitUntilHealthy(t, cluster)
			nodes[2].Kill()
			data.verifyRows()
		})
	}
}

// commitOnFirstNodes leaves small commits and a chunked one in the logs of nodes 0 to 2 alone.
func commitOnFirstNodes(t *testing.T, data *dataset) {
	proxies, configPath := data.cluster.StartMessageProxies()
	for index, proxy := range proxies {
		proxy.Hold(func(message wire.Message) bool {
			switch message.(type) {
			case *wire.WriteShard:
				return true
			case *wire.FenceShard, *wire.ReadBlocks:
				return false
			}
			return index > 2
		})
	}
	writer := data.cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Extension, Database: data.name, ConfigPath: configPath})
	defer writer.Kill()
	for _, rowCount := range []int{1, 1, 1, 1, 2 * rowsPerMegabyte} {
		require.NoError(t, data.appendRows(writer, rowCount))
	}
}

func TestOperatorAcceptsOldDisks(t *testing.T) {
	t.Parallel()
	cluster := startSingleGroupCluster(t)
	accept := []string{"node", "accept-old-disk", "node-0", "node-1", "node-2", "node-3", "node-4"}
	require.Contains(t, string(cluster.MustRunPicket("node", "accept-old-disk", "node-0", "--force")), "Nothing has changed")
	data := createDataset(t, cluster, "orders", 10)
	restoreDirectories := copyDirectories(t, cluster, cluster.ListNodes(), "")
	createDataset(t, cluster, "later", 1)
	time.Sleep(recognitionWindow)
	cluster.Stop()
	restoreDirectories()
	startUnready(t, cluster)

	for index, node := range cluster.ListNodes() {
		waitForText(t, fmt.Sprintf("%s (ID %d) is older", node.Name, index+1), func() ([]byte, error) { return cluster.RunPicket("status") })
	}
	_, err := cluster.RunPicket(accept...)
	require.ErrorContains(t, err, "add --force")
	_, err = cluster.RunPicket("status")
	require.ErrorContains(t, err, "UNAVAILABLE")
	cluster.MustRunPicket(append(accept, "--force")...)
	waitUntilHealthy(t, cluster)
	data.verifyRows()
}

// The locks stay current, so the checkpoint names versions that no restored shard has.
func TestOldShardsAreRepaired(t *testing.T) {
	t.Parallel()
	for _, subdirectory := range []string{"shards", "shards/log", "shards/files"} {
		t.Run(subdirectory, func(t *testing.T) {
			t.Parallel()
			cluster := startSingleGroupCluster(t)
			data := createDataset(t, cluster, "orders", rowsPerMegabyte)
			var replicas []*harness.Server
			for _, id := range cluster.GetNode(0).FetchMap().Groups[0].ListShardHolders() {
				replicas = append(replicas, cluster.GetNode(int(id)-1))
			}
			restoreDirectories := copyDirectories(t, cluster, replicas[:2], subdirectory)
			writer := data.startClient()
			require.NoError(t, data.appendRows(writer, rowsPerMegabyte))
			writer.MustClose()
			time.Sleep(recognitionWindow)
			waitUntilHealthy(t, cluster)
			applyToServers(replicas[:2], (*harness.Server).Kill)
			restoreDirectories()
			cluster.Start()
			waitUntilHealthy(t, cluster)
			data.verifyRows()
		})
	}
}

// The first replica has the only copy of a checkpoint. The command refuses to run while it is down,
// and lists the damage after it has started without its volume.
func TestOnlyCurrentDiskReturnsAfterAnEmptyStart(t *testing.T) {
	t.Parallel()
	cluster := startSingleGroupCluster(t)
	data := createDataset(t, cluster, "orders", 10)
	var members []*harness.Server
	for _, member := range cluster.GetNode(0).FetchMap().Groups[0].Members {
		members = append(members, cluster.GetNode(int(member.Node)-1))
	}
	holder, restored := members[0], members[1:4]
	restoreDirectories := copyDirectories(t, cluster, restored, "")
	writer := data.startClient()
	require.NoError(t, data.appendRows(writer, 10))
	writer.MustClose()
	// The catch-ups of a restart give every member the checkpoint.
	cluster.Stop()
	cluster.Start()
	waitUntilHealthy(t, cluster)
	time.Sleep(recognitionWindow)
	applyToServers(members[:4], (*harness.Server).Kill)
	restoreDirectories()
	accept := []string{"node", "accept-old-disk"}
	for _, node := range restored {
		startServer(t, node)
		accept = append(accept, node.Name)
	}
	runCommand := func(flags ...string) func() ([]byte, error) {
		return func() ([]byte, error) {
			output, err := cluster.RunPicket(slices.Concat(accept, flags)...)
			return fmt.Append(output, err), nil
		}
	}
	waitForText(t, "no answer from "+holder.Name+";", runCommand("--force"))
	require.NoError(t, os.Rename(holder.GetPath(""), holder.GetPath(".volume")))
	startServer(t, holder)
	waitForText(t, `"orders"`, runCommand())

	holder.Kill()
	holder.Wipe()
	require.NoError(t, os.Rename(holder.GetPath(".volume"), holder.GetPath("")))
	startServer(t, holder)
	waitForText(t, "lack a record or a shard: 0", runCommand("--force"))
	waitUntilHealthy(t, cluster)
	data.verifyRows()
}

// The node starts again once that one store is deleted.
func TestShardsFromBeforeARecoveryAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startSingleGroupCluster(t)
	data, node := createDataset(t, cluster, "orders", 10), cluster.GetNode(0)
	restoreShards := copyDirectories(t, cluster, []*harness.Server{node}, "shards")
	waitUntilHealthy(t, cluster)
	_, err := cluster.RunPicket("node", "accept-old-disk", "node-0", "node-1", "--force")
	require.NoError(t, err)
	node.Kill()
	restoreShards()
	startServer(t, node)
	waitForText(t, "shards/log/ and another part of it", func() ([]byte, error) { return os.ReadFile(node.GetPath(".log")) })
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if processID, err := node.FindProcess(); err == nil {
			return fmt.Errorf("process %d still runs", processID)
		}
		return nil
	})

	require.NoError(t, os.RemoveAll(filepath.Join(node.GetPath(""), "shards")))
	cluster.Start()
	waitUntilHealthy(t, cluster)
	data.verifyRows()
}
