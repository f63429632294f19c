package fault

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// previousReleaseCommit is that of release 0.3.1.
const previousReleaseCommit = "bec7f3cd0d45eb6d27589bffb7316b91fb2df9ac"

// buildPreviousRelease returns a directory with picket and libpicket.so.
func buildPreviousRelease(t *testing.T) string {
	t.Helper()
	directory, rootDirectory := t.TempDir(), harness.GetRootDirectory()
	archivePath := filepath.Join(directory, "source.tar")
	if output, err := harness.NewCommand(t, "git", "-C", rootDirectory, "archive", "--output", archivePath, previousReleaseCommit).CombinedOutput(); err != nil {
		harness.SkipTest(t, "the test needs a clone with commit %s: %v: %s", previousReleaseCommit, err, output)
	}
	runCommand(t, "tar", "--extract", "--file", archivePath, "--directory", directory)
	runCommand(t, "make", "--directory", directory, "--jobs=2", "build", "BUILD_FLAGS=-buildvcs=false")
	return filepath.Join(directory, "bin")
}

// The servers are upgraded one at a time under the previous release's clients. Clients of both releases then compete.
func TestRollingUpgradeFromPreviousRelease(t *testing.T) {
	previousDirectory := buildPreviousRelease(t)
	cluster, network := startFaultClusterWithProgram(t, filepath.Join(previousDirectory, "picket"), *nodeCount, "--lost-timeout", "5m")
	options := recorder.Options{DatabaseCount: *databaseCount, TimeScale: getTimeScale()}
	previousOptions := options
	previousOptions.ExtensionPath, previousOptions.PicketPath = filepath.Join(previousDirectory, "libpicket.so"), filepath.Join(previousDirectory, "picket")
	previousRecorder, stopPrevious, waitForPreviousEvents := startRecorder(t, cluster, network, "previous", previousOptions)
	previous := &injector{t: t, cluster: cluster, network: network, recorder: previousRecorder}

	cluster.SetProgram(harness.BuildPicket(t))
	for _, server := range listAllServers(cluster) {
		previous.waitForCommits(commitsPerFault)
		_, err := cluster.RunPicket("db", "evict", "fault-0")
		require.ErrorContains(t, err, "need release 0.4.0 on all servers")
		server.Terminate()
		previous.restartAndRepair()
	}

	checkCommandsOnPreviousClients(t, cluster, previousDirectory)
	options.PicketPath, options.HasCommands = harness.BuildPicket(t), true
	currentRecorder, stopCurrent, waitForCurrentEvents := startRecorder(t, cluster, network, "current", options)
	current := &injector{t: t, cluster: cluster, network: network, recorder: currentRecorder}
	for range 4 {
		current.waitForCommits(commitsPerFault)
		previous.waitForCommits(commitsPerFault)
	}
	stopPrevious()
	stopCurrent()
	checkHistory(t, append(waitForPreviousEvents(), waitForCurrentEvents()...), history.Options{
		Lease: *lease, TimeScale: options.TimeScale, HasThreeNodes: *nodeCount == 3, MinTakeoverCount: *databaseCount,
	})
}
