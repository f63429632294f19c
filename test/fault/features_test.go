package fault

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	zoneCount            = 3
	featureNodeCount     = 2 * zoneCount
	featureDatabaseCount = 2
)

// Workers of both interfaces overlap through their agents, with group commit, limits and a disk cache. The servers
// are in zones, and on disks that lose their unflushed writes. A backup service runs throughout, and an operator moves, evicts and suspends.
func TestFeaturesTogetherUnderFaults(t *testing.T) {
	// With the race detector, the servers would need minutes for these disks.
	cluster, network := startFaultClusterWithProgram(t, harness.BuildProgramWithoutRace(t, "./cmd/picket"), featureNodeCount,
		"--zones", fmt.Sprint(zoneCount), "--stripe-size", "1MiB")
	for _, node := range cluster.ListNodes() {
		node.ChangeNodeConfig(func(changed *config.Node) { changed.WriteBufferMiB = 2 })
	}
	disks := mountVolatileDisks(t, cluster)
	cluster.MustRunPicket("limit", "set", "fault", "--max-size", "1GiB", "--max-write-rate", "20MB")
	enableDiskCache(t, network.proxiedConfigPath)
	backupURL, stopBackup := startBackupService(t, cluster)
	stopSampling := startCounterSampling(t, cluster)

	options := recorder.Options{
		DatabaseCount: featureDatabaseCount, TimeScale: getTimeScale(), Hosts: createHosts(cluster, network), RowCount: 4096,
		DriverPath: harness.BuildProgram(t, harness.ClientPackage), PicketPath: harness.BuildPicket(t), HasCommands: true,
	}
	injectedFaults := separateByCommits([]fault{
		{"cut the power of a zone", func(i *injector) { i.cutPower(disks, listZone(cluster, rand.IntN(zoneCount))) }},
		{"cut the power of every server", func(i *injector) { i.cutPower(disks, listAllServers(cluster)) }},
		{"cut the power of a node during a drain", func(i *injector) {
			drainedName := i.chooseNodes(1)[0].Name
			cluster.MustRunPicket("node", "drain", drainedName, "--detach")
			i.cutPower(disks, i.chooseNodes(1))
			cluster.MustRunPicket("node", "drain", drainedName)
			cluster.MustRunPicket("node", "drain", drainedName, "--cancel")
			waitUntilHealthy(t, cluster)
		}},
	})
	events, roundCount := recordHistory(t, cluster, network, injectedFaults, options)
	checkHistory(t, events, history.Options{
		Lease: *lease, TimeScale: options.TimeScale, MinCommitCount: commitsPerFault * len(injectedFaults) * roundCount, MinTakeoverCount: roundCount, MinEvictionCount: 1,
	})
	requireDiskCacheHits(t, events)
	require.Positive(t, stopSampling()["shard_run_written_bytes"], "the bytes of run files")

	for index := range featureDatabaseCount {
		waitForEqualBackup(t, cluster, backupURL, fmt.Sprint("fault-", index))
	}
	stopBackup()
	cluster.MustRunPicket("backup", "verify", backupURL)
	cluster.MustRunPicket("db", "check")
}

func listZone(cluster *harness.Cluster, zoneIndex int) []*harness.Server {
	return []*harness.Server{cluster.GetNode(zoneIndex), cluster.GetNode(zoneIndex + zoneCount), cluster.GetMonitor(zoneIndex)}
}

func (i *injector) cutPower(disks volatileDisks, servers []*harness.Server) {
	defer i.recordDisruption(i.recorder.GetTime(), countNodes(servers))
	disks.cutPower(i.t, servers, chooseElements([]float64{1, 0.5, 0.1}, 1)[0])
	sleepDuringFault()
	i.cluster.Start()
}

func startBackupService(t *testing.T, cluster *harness.Cluster) (backupURL string, stopService func()) {
	t.Helper()
	host, _, err := net.SplitHostPort(cluster.GetNode(1).LoadNodeConfig().ListenAddress)
	require.NoError(t, err)
	backupURL = "file://" + t.TempDir()
	service := cluster.NewCommand(harness.BuildPicket(t), "backup", "run", backupURL, "--listen-address", host+":0")
	service.Stderr = createFile(t, cluster, "backup.log")
	require.NoError(t, service.Start())
	return backupURL, func() {
		require.NoError(t, service.Process.Signal(syscall.SIGTERM))
		require.NoError(t, service.Wait())
	}
}

// waitForEqualBackup waits until a restore of the idle database name equals its export.
func waitForEqualBackup(t *testing.T, cluster *harness.Cluster, backupURL, name string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "copy.db")
	cluster.MustRunPicket("db", "export", name, path)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if _, err := cluster.RunPicket("backup", "restore", backupURL, name, "--output", path, "--overwrite"); err != nil {
			return err
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			return fmt.Errorf("the restore of %s has %d bytes that differ from the %d of its export: %w", name, len(actual), len(expected), err)
		}
		return nil
	})
}
