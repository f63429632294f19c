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
	cluster := harness.StartCluster(t, listClusterFlags(nodeCount,
		"--stripe-size", *stripeSize, "--lease", lease.String(), "--down-timeout", "1s", "--promote-timeout", "3s", "--lost-timeout", "4s")...)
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
	events, roundCount := recordHistory(t, cluster, network, faults, recorder.Options{PicketPath: harness.BuildPicket(t), DatabaseCount: *databaseCount, TimeScale: getTimeScale()})
	checkHistory(t, events, history.Options{
		Lease:                *lease,
		TimeScale:            getTimeScale(),
		HasThreeNodes:        *nodeCount == 3,
		MinCommitCount:       minCommitCount * *databaseCount * roundCount,
		MinTakeoverCount:     minTakeoverCount * *databaseCount * roundCount,
		MinReadOnlyViewCount: minReadOnlyViewCount * *databaseCount * roundCount,
		MinCopyViewCount:     minCopyViewCount * *databaseCount * roundCount,
	})
}

// recordHistory completes options, and runs two writers per database during rounds of injectedFaults.
func recordHistory(t *testing.T, cluster *harness.Cluster, network *network, injectedFaults []fault, options recorder.Options) (events []*history.Event, roundCount int) {
	historyFile := createFile(t, cluster, "history.jsonl")
	options.PythonPath, options.ExtensionPath, options.RowCount = harness.RequirePython(t), harness.BuildExtension(t), *rowCount
	options.ConfigPaths, options.ErrorOutput = []string{cluster.ClientConfigPath, network.proxiedConfigPath}, createFile(t, cluster, "writers.log")
	options.DatabasePrefix, options.WritersPerDatabase, options.Lease = "fault", 2, *lease
	historyRecorder := recorder.New(historyFile, options)
	ctx, stopWriters := context.WithCancel(t.Context())
	recorderResult := make(chan error, 1)
	go func() { recorderResult <- historyRecorder.Run(ctx) }()

	injector := &injector{t: t, cluster: cluster, network: network, recorder: historyRecorder}
	roundCount = injector.runRounds(injectedFaults, *duration)
	stopWriters()
	require.NoError(t, <-recorderResult)
	t.Logf("faults=%d", roundCount*len(injectedFaults))

	events, err := history.LoadFiles(historyFile.Name())
	require.NoError(t, err)
	return events, roundCount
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
	runCommand(t, "cp", slices.Concat(logPaths, []string{filepath.Join(cluster.Directory, "history.jsonl"), *outputDirectory})...)
}
