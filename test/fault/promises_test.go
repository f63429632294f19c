package fault

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var (
	duration        = flag.Duration("duration", 0, "repeat the round of all faults until this time has passed")
	lease           = flag.Duration("lease", time.Second, "the cluster's lease duration")
	timeScale       = flag.Duration("time-scale", 0, "the unit of the durations of sessions and faults; 0 means the lease")
	databaseCount   = flag.Int("databases", 4, "number of databases, each with two writers")
	nodeCount       = flag.Int("nodes", 5, "number of storage nodes: 3, or 5 or more")
	stripeSize      = flag.String("stripe-size", smallStripeSize, "the cluster's stripe size; only above 64KiB do reads of blocks take the bulk class")
	rowCount        = flag.Int64("rows", 0, "rows of 2.5 KB in a database; 0 means 1,024. Run files need about 16,000")
	writeBufferMiB  = flag.Float64("write-buffer-mib", 0, "the nodes' write_buffer_mib")
	outputDirectory = flag.String("output-directory", "", "keep the history and the logs in this directory")
)

// The least traffic per database in one round of all faults.
const (
	minCommitCount       = 250
	minTakeoverCount     = 3
	minReadOnlyViewCount = 20
	minCopyViewCount     = 1
)

const maxPrintedViolationCount = 10

func getTimeScale() time.Duration { return cmp.Or(*timeScale, *lease) }

// startFaultCluster starts the cluster that the flags describe, and its proxies.
func startFaultCluster(t *testing.T, nodeCount int) (*harness.Cluster, *network) {
	t.Helper()
	return startFaultClusterWithProgram(t, harness.BuildPicket(t), nodeCount)
}

// startFaultClusterWithProgram is startFaultCluster with another build of the picket command, and further flags for it.
func startFaultClusterWithProgram(t *testing.T, picketPath string, nodeCount int, flags ...string) (*harness.Cluster, *network) {
	t.Helper()
	flags = append([]string{"--stripe-size", *stripeSize, "--lease", lease.String(), "--down-timeout", "1s", "--promote-timeout", "3s", "--lost-timeout", "4s"}, flags...)
	cluster := harness.StartClusterWithProgram(t, picketPath, listClusterFlags(nodeCount, flags...)...)
	if *outputDirectory != "" {
		t.Cleanup(func() { saveOutput(t, cluster) })
	}
	network := startNetwork(t, cluster)
	// A small memory budget makes half of the writers read stripes and commit in chunks.
	setMemoryBudget(t, network.proxiedConfigPath, 4)
	return cluster, network
}

func TestPromisesUnderFaults(t *testing.T) {
	cluster, network := startFaultCluster(t, *nodeCount)
	enableDiskCache(t, network.proxiedConfigPath)
	events, roundCount := recordHistory(t, cluster, network, faults, recorder.Options{PicketPath: harness.BuildPicket(t), DatabaseCount: *databaseCount, TimeScale: getTimeScale()})
	checkHistory(t, events, history.Options{
		Lease:                *lease,
		TimeScale:            getTimeScale(),
		HasThreeNodes:        *nodeCount == 3,
		MinCommitCount:       minCommitCount * *databaseCount * roundCount,
		MinTakeoverCount:     minTakeoverCount * *databaseCount * roundCount,
		MinReadOnlyViewCount: minReadOnlyViewCount * *databaseCount * roundCount,
		MinRunAheadPassCount: 1,
		MinCopyViewCount:     minCopyViewCount * *databaseCount * roundCount,
	})
}

// startRecorder completes options, and runs two writers per database until stopRecorder is called. waitForEvents
// returns the history after its audit. historyName is that of a file in the cluster's directory.
func startRecorder(t *testing.T, cluster *harness.Cluster, network *network, historyName string, options recorder.Options) (
	historyRecorder *recorder.Recorder, stopRecorder func(), waitForEvents func() []*history.Event,
) {
	historyFile := createFile(t, cluster, historyName+".jsonl")
	options.PythonPath, options.RowCount = harness.RequirePython(t), cmp.Or(options.RowCount, *rowCount)
	options.ExtensionPath, options.ErrorOutput = cmp.Or(options.ExtensionPath, harness.BuildExtension(t)), createFile(t, cluster, historyName+"-writers.log")
	options.ConfigPaths = []string{cluster.ClientConfigPath, network.proxiedConfigPath}
	options.DatabasePrefix, options.WritersPerDatabase, options.Lease = "fault", 2, *lease
	historyRecorder = recorder.New(historyFile, options)
	ctx, stopRecorder := context.WithCancel(t.Context())
	recorderResult := make(chan error, 1)
	go func() { recorderResult <- historyRecorder.Run(ctx) }()
	return historyRecorder, stopRecorder, func() []*history.Event {
		require.NoError(t, <-recorderResult)
		events, err := history.LoadFiles(historyFile.Name())
		require.NoError(t, err)
		return events
	}
}

// recordHistory runs startRecorder during rounds of injectedFaults.
func recordHistory(t *testing.T, cluster *harness.Cluster, network *network, injectedFaults []fault, options recorder.Options) (events []*history.Event, roundCount int) {
	historyRecorder, stopRecorder, waitForEvents := startRecorder(t, cluster, network, "history", options)
	injector := &injector{t: t, cluster: cluster, network: network, recorder: historyRecorder}
	roundCount = injector.runRounds(injectedFaults, *duration)
	stopRecorder()
	t.Logf("faults=%d", roundCount*len(injectedFaults))
	return waitForEvents(), roundCount
}

func checkHistory(t *testing.T, events []*history.Event, options history.Options) {
	summary, violations := history.Check(events, options)
	for _, violation := range violations[:min(len(violations), maxPrintedViolationCount)] {
		t.Error(violation)
	}
	t.Logf("%v violations=%d", summary, len(violations))
}

// runRounds injects injectedFaults in random order, at least once and until minDuration has passed.
func (i *injector) runRounds(injectedFaults []fault, minDuration time.Duration) (roundCount int) {
	for deadline := time.Now().Add(minDuration); roundCount == 0 || time.Now().Before(deadline); roundCount++ {
		for _, index := range rand.Perm(len(injectedFaults)) {
			// A restart renews every lease, so a time scale below the lease needs more time for an open between two outages.
			time.Sleep(2**lease - getTimeScale())
			i.t.Logf("%d %s", i.recorder.GetTime(), injectedFaults[index].name)
			injectedFaults[index].inject(i)
		}
	}
	return roundCount
}

func createFile(t *testing.T, cluster *harness.Cluster, name string) *os.File {
	file, err := os.Create(filepath.Join(cluster.Directory, name))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func saveOutput(t *testing.T, cluster *harness.Cluster) {
	require.NoError(t, os.MkdirAll(*outputDirectory, 0o755))
	logPaths, _ := filepath.Glob(filepath.Join(cluster.Directory, "*.log")) // The pattern is well-formed.
	historyPaths, _ := filepath.Glob(filepath.Join(cluster.Directory, "*.jsonl"))
	runCommand(t, "cp", slices.Concat(logPaths, historyPaths, []string{*outputDirectory})...)
}
