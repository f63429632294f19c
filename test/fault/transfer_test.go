package fault

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

var maxImportMiB = flag.Int("max-import-mib", 4, "upper bound of the row data in an imported file; at least 2")

const (
	// A round injects faults for at least minRoundDuration, and until the run has requiredTraffic.
	minRoundDuration    = 12 * time.Second
	maxStepCountPerName = 8
	// shardFileOverhead bounds a shard file's header, and the 1 MiB that a node leaves allocated when a shard
	// shrinks. Checksum tables add under 1/64. An empty or deleted database must use nothing.
	shardFileOverhead = 1<<20 + 16<<10
)

var requiredTraffic = []string{"import acknowledged", "overwrite acknowledged", "export acknowledged", "delete acknowledged", "commit acknowledged", "import killed"}

var interruptedNamePattern = regexp.MustCompile(`"([^"]*)" did not finish`)

// transferWorkload runs `picket db` commands and SQLite writers, and checks each answer against the earlier ones for its name.
type transferWorkload struct {
	t                                     *testing.T
	cluster                               *harness.Cluster
	picketPath, pythonPath, extensionPath string
	configPaths                           []string
	historyFile                           *os.File
	lastID                                atomic.Int64
	// faultOrder has the indexes of the next faults, so that a long run injects every kind.
	faultOrder []int

	mutex sync.Mutex
	// databases has the names of the current round.
	databases []*databaseHistory
	counts    map[string]int
	durations map[operationKind][]time.Duration
}

type databaseHistory struct {
	name       string
	operations []*operation
	// states has every content that agrees with operations.
	states []modelState
}

func TestTransfersUnderFaults(t *testing.T) {
	cluster, network := startFaultCluster(t, *nodeCount)
	w := &transferWorkload{
		t: t, cluster: cluster, picketPath: harness.BuildPicket(t), pythonPath: harness.RequirePython(t), extensionPath: harness.BuildExtension(t),
		configPaths: []string{cluster.ClientConfigPath, network.proxiedConfigPath}, historyFile: createFile(t, cluster, "history.jsonl"),
		faultOrder: rand.Perm(len(faults)), counts: map[string]int{}, durations: map[operationKind][]time.Duration{},
	}
	defer w.logCounts()
	injector := &injector{t: t, cluster: cluster, network: network, recorder: recorder.New(io.Discard, recorder.Options{})}
	for deadline := time.Now().Add(*duration); ; {
		w.runRound(injector)
		w.auditRound()
		if time.Now().After(deadline) {
			return
		}
	}
}

func (w *transferWorkload) runRound(injector *injector) {
	w.databases = nil
	ctx, stopWorkers := context.WithCancel(w.t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	for range *databaseCount * 2 {
		workers.Go(func() {
			for ctx.Err() == nil {
				w.exerciseNewName(ctx)
			}
		})
	}
	for start := time.Now(); !w.t.Failed() && (time.Since(start) < minRoundDuration || !w.hasRequiredTraffic()); {
		require.Less(w.t, time.Since(start), harness.DefaultTimeout, "the run lacks one of %q", requiredTraffic)
		time.Sleep(*lease)
		fault := faults[w.faultOrder[0]]
		if w.faultOrder = w.faultOrder[1:]; len(w.faultOrder) == 0 {
			w.faultOrder = rand.Perm(len(faults))
		}
		w.t.Logf("%s %s", time.Now().Format(time.StampMilli), fault.name)
		fault.inject(injector)
		w.addCount("faults")
	}
}

func (w *transferWorkload) exerciseNewName(ctx context.Context) {
	// The suffix keeps a name from being the prefix of another.
	database := &databaseHistory{name: fmt.Sprintf("transfer-%d.db", w.lastID.Add(1)), states: []modelState{{}}}
	w.mutex.Lock()
	w.databases = append(w.databases, database)
	w.mutex.Unlock()
	for range 1 + rand.IntN(maxStepCountPerName) {
		kinds := []operationKind{kindOverwrite, kindOverwrite, kindDelete, kindDelete, kindCommit, kindCommit, kindExport, kindExport, kindImport}
		if slices.ContainsFunc(database.states, modelState.isEmpty) {
			kinds = append(kinds, slices.Repeat([]operationKind{kindImport}, 9)...)
		}
		signals := []processFault{"", "", "", faultKill, faultKill, faultInterrupt, faultPause}
		operations := []*operation{{Kind: chooseElements(kinds, 1)[0], Signal: chooseElements(signals, 1)[0]}}
		if operations[0].Signal == faultPause || rand.IntN(3) == 0 {
			operations = append(operations, &operation{Kind: chooseElements(append(kinds, kindList, kindList), 1)[0]})
		}
		if ctx.Err() != nil || !w.runStep(database, operations...) {
			return
		}
		if operations[0].Outcome == outcomeKilled && rand.IntN(2) == 0 {
			time.Sleep(*lease) // Otherwise the next signal would usually arrive during the wait for the lease.
		}
		if rand.IntN(2) == 0 && !w.runStep(database, &operation{Kind: chooseElements([]operationKind{kindExport, kindExport, kindList, kindOpen}, 1)[0]}) {
			return
		}
	}
}

// runStep runs one operation, or two that contend for the name, and reports whether they keep the promises.
func (w *transferWorkload) runStep(database *databaseHistory, operations ...*operation) bool {
	var processes errgroup.Group
	for index, o := range operations {
		if o.ID, o.Name = w.lastID.Add(1), database.name; index > 0 {
			time.Sleep(rand.N(w.sampleDuration(kindImport)))
		}
		processes.Go(func() error { return w.runOperation(o, chooseElements(w.configPaths, 1)[0]) })
	}
	err := processes.Wait()
	for _, o := range operations {
		w.recordOperation(o)
	}
	database.operations = append(database.operations, operations...)
	states := applyOperations(database.states, operations)
	if err == nil && len(states) == 0 {
		err = fmt.Errorf("the last %d answers agree with none of the possible contents %+v", len(operations), database.states)
	}
	if database.states = states; err != nil {
		w.addCount("violations")
		w.t.Errorf("%s: %v\n%s", database.name, err, formatOperations(database.operations))
	}
	return err == nil
}

func formatOperations(operations []*operation) string {
	var text strings.Builder
	for _, o := range operations {
		fmt.Fprintln(&text, o)
	}
	return text.String()
}

// auditRound reads every name of the round on the healthy cluster, and checks the space before and after it deletes them.
func (w *transferWorkload) auditRound() {
	w.stopOnViolation()
	waitUntilHealthy(w.t, w.cluster)
	var readers errgroup.Group
	readers.SetLimit(*databaseCount * 2)
	for _, database := range w.databases {
		readers.Go(func() error {
			deadline := time.Now().Add(*lease + 30*time.Second)
			// The first export runs beside whatever the faults have left undecided.
			for kinds := []operationKind{kindExport, kindOpen, kindExport}; len(kinds) > 0; {
				o := &operation{Kind: kinds[0]}
				if time.Now().After(deadline) {
					return fmt.Errorf("no %s succeeded within P5's limit:\n%s", o.Kind, formatOperations(database.operations))
				}
				if !w.runStep(database, o) {
					return nil
				}
				if o.Outcome == outcomeAcknowledged || o.Outcome == outcomeNotFound {
					kinds = kinds[1:]
				}
			}
			w.runStep(database, &operation{Kind: kindList})
			return nil
		})
	}
	require.NoError(w.t, readers.Wait())
	w.stopOnViolation()
	// Every database has been opened, so only the names that the list reports may keep abandoned data.
	for _, deletesDatabases := range []bool{false, true} {
		harness.WaitUntil(w.t, harness.DefaultTimeout, func() error { return w.freeSpace(deletesDatabases) })
	}
}

func (w *transferWorkload) stopOnViolation() {
	if w.t.Failed() {
		w.t.FailNow()
	}
}

// freeSpace deletes the names of interrupted operations, and optionally every database. If there is none, it checks the space.
func (w *transferWorkload) freeSpace(deletesDatabases bool) error {
	list := &operation{Kind: kindList}
	summaries, err := w.runList(list, w.cluster.ClientConfigPath)
	if err != nil || list.Outcome != outcomeAcknowledged {
		return fmt.Errorf("%v: error %w", list, err)
	}
	var names []string
	for _, match := range interruptedNamePattern.FindAllStringSubmatch(list.Message, -1) {
		w.addCount("interrupted names")
		names = append(names, match[1])
	}
	sizes := map[string]int64{}
	for _, summary := range summaries {
		if sizes[summary.Name] = int64(summary.Size); deletesDatabases {
			names = append(names, summary.Name)
		}
	}
	if len(names) > 0 {
		_, err := w.cluster.RunPicket(append([]string{"db", "delete"}, names...)...)
		return cmp.Or(err, fmt.Errorf("the list has %q, expected none of them", names))
	}
	for _, database := range w.databases {
		if err := w.checkShardFiles(database.name, sizes[database.name]); err != nil {
			return fmt.Errorf("%w\n%s", err, formatOperations(database.operations))
		}
	}
	// Unfolded deltas duplicate blocks of the shard files, so they have a bound only without databases.
	counterNames := []string{"chunk_log_live_bytes"}
	if deletesDatabases {
		counterNames = append(counterNames, "shard_unfolded_bytes")
	}
	for _, node := range w.cluster.ListNodes() {
		if usedBytes := node.FetchCounter(counterNames...); usedBytes > 0 {
			return fmt.Errorf("%s has %d bytes in %q, expected 0", node.Name, usedBytes, counterNames)
		}
	}
	return nil
}

// checkShardFiles returns an error if the shard files of name allocate more than three copies of size bytes.
func (w *transferWorkload) checkShardFiles(name string, size int64) error {
	paths := w.cluster.ListShardFiles(name)
	usedBytes, maxUsedBytes := int64(0), placement.ReplicaCount*(size+size/64)
	for _, path := range paths {
		var status syscall.Stat_t
		if syscall.Stat(path, &status) == nil { // The node deletes files concurrently.
			usedBytes += status.Blocks * 512
			maxUsedBytes += min(size, 1) * shardFileOverhead
		}
	}
	if usedBytes > maxUsedBytes {
		return fmt.Errorf("%q of %d bytes uses %d in %d shard files, expected at most %d", name, size, usedBytes, len(paths), maxUsedBytes)
	}
	return nil
}

func (w *transferWorkload) recordOperation(o *operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = json.NewEncoder(w.historyFile).Encode(o) // The check does not read the file.
	w.counts[fmt.Sprintf("%s %s", o.Kind, o.Outcome)]++
	if o.Signal != "" {
		w.counts[fmt.Sprintf("%s %s", o.Kind, o.Signal)]++
	} else if o.Outcome == outcomeAcknowledged {
		w.durations[o.Kind] = append(w.durations[o.Kind], o.End.Sub(o.Start))
	}
}

// sampleDuration returns the shorter of two earlier durations of kind, which rarely includes a wait for a lease or a fault.
func (w *transferWorkload) sampleDuration(kind operationKind) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	durations := w.durations[kind]
	if len(durations) == 0 {
		return 100 * time.Millisecond
	}
	return min(durations[rand.IntN(len(durations))], durations[rand.IntN(len(durations))])
}

func (w *transferWorkload) addCount(key string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[key]++
}

func (w *transferWorkload) hasRequiredTraffic() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !slices.ContainsFunc(requiredTraffic, func(key string) bool { return w.counts[key] == 0 })
}

func (w *transferWorkload) logCounts() {
	var counts []string
	for _, key := range slices.Sorted(maps.Keys(w.counts)) {
		counts = append(counts, fmt.Sprintf("%s=%d", key, w.counts[key]))
	}
	w.t.Log(strings.Join(counts, ", "))
}
