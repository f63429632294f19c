package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/simulation/seeded"
)

var (
	seedFlag          = flag.Uint64("seed", 0, "replay this seed and print its log")
	firstSeedFlag     = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCountFlag     = flag.Uint64("seeds", uint64(max(400, 40*runtime.GOMAXPROCS(0))), "the number of seeds of TestSeeds")
	incidentCountFlag = flag.Uint64("incidents", 200, "the number of seeds of TestIncidents")
	maxFailuresFlag   = flag.Uint64("max-failures", 30, "the number of failed seeds that ends a run")
	workerCountFlag   = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of processes of TestSeeds")
	isWorkerFlag      = flag.Bool("worker", false, "run the seeds in this process; TestSeeds sets it for its workers")
	outputPathFlag    = flag.String("output-worker", "", "make TestSeeds only build its worker program, to this absolute path")
	workerPathFlag    = flag.String("worker-path", "", "make TestSeeds run this program from -output-worker, on a machine without Go")
)

const (
	resultPrefix = "RESULT "
	// maxBatchSize is the number of seeds that share the start of a process.
	maxBatchSize = 25
	// workerTimeout ends a worker whose simulated time has stopped, as it does if a goroutine sleeps while it holds a mutex.
	workerTimeout = 10 * time.Minute
	// workerMemoryLimit ends a worker that allocates in a loop without advancing the simulated time, which also stops its garbage collection.
	workerMemoryLimit = 4 << 30
	// minMeanCommitCount is the traffic that TestSeeds requires before recovery, per seed.
	minMeanCommitCount = 50
)

func TestMain(m *testing.M) {
	if flag.Parse(); *isWorkerFlag {
		if err := syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: workerMemoryLimit, Max: workerMemoryLimit}); err != nil {
			log.Fatalf("limit the worker's memory to %d bytes: %v", workerMemoryLimit, err)
		}
	}
	m.Run()
}

// workerProgram is this package's test binary, built with the seeded scheduler.
type workerProgram struct {
	path string
	// raceFlag is the flag of go test with which it was built.
	raceFlag    string
	environment []string
}

func buildWorker(t *testing.T, detectsRaces bool, mutations ...harness.Patch) workerProgram {
	worker := workerProgram{path: cmp.Or(*outputPathFlag, filepath.Join(t.TempDir(), "simulation.test")), raceFlag: fmt.Sprintf("-race=%t", detectsRaces)}
	overlayPath := harness.WriteOverlay(t, append(seeded.ListPatches(), mutations...)...)
	command := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlayPath, "-o", worker.path, worker.raceFlag)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return worker
}

func (w workerProgram) runTests(ctx context.Context, pattern string, arguments ...string) (output []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, workerTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, w.path, append([]string{"-test.run=" + pattern, "-worker"}, arguments...)...)
	// Each os.Getenv is a point of preemption, and a spill makes one call fewer if TMPDIR is unset.
	command.Env = append(slices.Concat(os.Environ(), w.environment), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "TMPDIR="+os.TempDir())
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	return command.CombinedOutput()
}

// runSeeds stops at the first seed that fails. output is what the worker printed after the last result.
func (w workerProgram) runSeeds(ctx context.Context, first, count uint64, arguments ...string) (results []seedResult, output []byte, err error) {
	allOutput, err := w.runTests(ctx, "^TestSeeds$", append(arguments, fmt.Sprint("-first-seed=", first), fmt.Sprint("-seeds=", count))...)
	var previousOutput []byte
	for line := range bytes.Lines(allOutput) {
		var result seedResult
		if encoding, isResult := bytes.CutPrefix(line, []byte(resultPrefix)); isResult && json.Unmarshal(encoding, &result) == nil {
			results, previousOutput, output = append(results, result), output, nil
		} else {
			output = append(output, line...)
		}
	}
	if err == nil {
		output = previousOutput
	}
	if err == nil && uint64(len(results)) != count {
		err = fmt.Errorf("worker printed %d results, expected %d", len(results), count)
	}
	return results, output, err
}

func TestSeeds(t *testing.T) {
	switch {
	case *isWorkerFlag:
		for offset := range *seedCountFlag {
			encoding, err := json.Marshal(runSeed(t, *firstSeedFlag+offset))
			if err != nil {
				t.Fatal(err)
			}
			fmt.Printf("%s%s\n", resultPrefix, encoding)
		}
	case *outputPathFlag != "":
		buildWorker(t, false)
	case *workerPathFlag != "":
		runSeedRange(t, workerProgram{path: *workerPathFlag}, *firstSeedFlag, *seedCountFlag)
	case *seedFlag != 0:
		_, output, err := buildWorker(t, harness.IsRaceEnabled()).runSeeds(t.Context(), *seedFlag, 1, "-log", "-messages="+strconv.FormatBool(*messagesFlag))
		if fmt.Printf("%s", output); err != nil {
			t.Errorf("seed %d: %v", *seedFlag, err)
		}
	default:
		runSeedRange(t, buildWorker(t, false), *firstSeedFlag, *seedCountFlag)
	}
}

// TestIncidents runs the seeds from incidentSeedOffset on. TestSeeds replays them.
func TestIncidents(t *testing.T) {
	worker := workerProgram{path: *workerPathFlag}
	if worker.path == "" {
		worker = buildWorker(t, false)
	}
	total := runBatches(t, worker, splitSeeds(incidentSeedOffset+*firstSeedFlag, *incidentCountFlag))
	checkPositionCounts(t, total)
	for _, name := range []string{excludedDisksName, recoveriesName, mapRestoresName} {
		if total.counts[name] < total.passedCount/10 {
			t.Errorf("%d seeds had %d %s, expected at least 1 for 10 seeds", total.passedCount, total.counts[name], name)
		}
	}
}

// TestDataRaces runs few seeds, since the race detector makes each ten times slower.
func TestDataRaces(t *testing.T) {
	if !harness.IsRaceEnabled() {
		t.Skip("needs go test -race")
	}
	worker := buildWorker(t, true)
	runSeedRange(t, worker, *firstSeedFlag, max(*seedCountFlag/10, 1))
	runBatches(t, worker, splitSeeds(incidentSeedOffset+*firstSeedFlag, *incidentCountFlag/25))
}

// summary accumulates the results of concurrent workers.
type summary struct {
	mutex                     sync.Mutex
	passedCount, failureCount uint64
	counts                    map[string]uint64
}

// addResults returns false once there are too many failures.
func (s *summary) addResults(results []seedResult, err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.passedCount += uint64(len(results))
	for _, result := range results {
		for name, count := range result.Counts {
			s.counts[name] += count
		}
	}
	if err != nil {
		s.failureCount++
	}
	return s.failureCount < *maxFailuresFlag
}

type seedBatch struct{ start, end uint64 }

func splitSeeds(first, count uint64) (batches []seedBatch) {
	batchSize := min(maxBatchSize, 1+count/uint64(4**workerCountFlag))
	for start := first; start < first+count; start += batchSize {
		batches = append(batches, seedBatch{start, min(start+batchSize, first+count)})
	}
	return batches
}

// runBatches logs the counts of the seeds that pass.
func runBatches(t *testing.T, worker workerProgram, seedBatches []seedBatch) *summary {
	start, total := time.Now(), &summary{counts: map[string]uint64{}}
	var batches errgroup.Group
	batches.SetLimit(*workerCountFlag)
	for _, batch := range seedBatches {
		if !total.addResults(nil, nil) {
			break
		}
		batches.Go(func() error {
			for seed, end := batch.start, batch.end; seed < end; seed++ {
				results, output, err := worker.runSeeds(t.Context(), seed, end-seed)
				if seed += uint64(len(results)); err != nil {
					t.Errorf("seed %d failed: %v\n%.4000s\nreplay: go test ./test/simulation %s -run TestSeeds -v -seed %d",
						seed, err, output, worker.raceFlag, seed)
				}
				if !total.addResults(results, err) {
					break
				}
			}
			return nil
		})
	}
	_ = batches.Wait() // The batches report their failures to t.

	var report strings.Builder
	for _, name := range slices.Sorted(maps.Keys(total.counts)) {
		fmt.Fprintf(&report, "\n%14d %s", total.counts[name], name)
	}
	t.Logf("%d seeds passed and %d failed, %.1f seeds/s with %d workers%s",
		total.passedCount, total.failureCount, float64(total.passedCount)/time.Since(start).Seconds(), *workerCountFlag, &report)
	return total
}

func runSeedRange(t *testing.T, worker workerProgram, first, count uint64) {
	total := runBatches(t, worker, slices.Concat(splitSeeds(first, count), splitSeeds(zoneSeedOffset+first, count/seedsPerZoneSeed),
		splitSeeds(domainSeedOffset+first, count/seedsPerDomainSeed), splitSeeds(purgeSeedOffset+first, count/seedsPerPurgeSeed),
		splitSeeds(evictionSeedOffset+first, count/seedsPerEvictionSeed)))
	if commitCount := total.counts["commits before recovery"]; commitCount < minMeanCommitCount*total.passedCount {
		t.Errorf("%d seeds made %d commits before recovery, expected at least %d each", total.passedCount, commitCount, minMeanCommitCount)
	}
	for _, name := range []string{auditedStatusesName, sealsName, sharedFramesName} {
		if total.counts[name] < total.passedCount {
			t.Errorf("%d seeds had %d %s, expected at least 1 each", total.passedCount, total.counts[name], name)
		}
	}
	checkPositionCounts(t, total)
	for _, name := range []string{fencingCommandsName, refusedAccessesName, evictedRenewalsName, abortedCommandsName} {
		if minCount := count / seedsPerEvictionSeed / 20; total.counts[name] < minCount {
			t.Errorf("the seeds with commands had %d %s, expected at least %d", total.counts[name], name, minCount)
		}
	}
	if skipCount := total.counts[skipsName]; skipCount < total.passedCount/2 {
		t.Errorf("%d seeds had %d %s, expected at least 1 for 2 seeds", total.passedCount, skipCount, skipsName)
	}
	if chunkCount := total.counts[auditedChunksName]; chunkCount < total.passedCount {
		t.Errorf("%d seeds audited %d chunks, expected at least 1 each: does observer.listChunks match the record format?", total.passedCount, chunkCount)
	}
}

// TestSelectIgnoresChannelAddresses expires two timers of one select at the same instant. The same
// case must win whichever channel has the lower address, since garbage collection changes addresses.
func TestSelectIgnoresChannelAddresses(t *testing.T) {
	if !*isWorkerFlag {
		t.Parallel()
		if output, err := buildWorker(t, false).runTests(t.Context(), "^"+t.Name()+"$"); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	for seed := range uint64(8) {
		var winningCases [2]int
		for order := range winningCases {
			seeded.RunBubble(t, seed, func(*testing.T, *rand.Rand) {
				timers := []<-chan time.Time{time.After(time.Millisecond), time.After(time.Millisecond)}
				slices.SortFunc(timers, func(a, b <-chan time.Time) int {
					return cmp.Compare(reflect.ValueOf(a).Pointer(), reflect.ValueOf(b).Pointer())
				})
				select {
				case <-timers[order]:
				case <-timers[1-order]:
					winningCases[order] = 1
				}
			})
		}
		if winningCases[0] != winningCases[1] {
			t.Errorf("seed %d: case %d wins with ascending addresses, and case %d with descending ones", seed, winningCases[0], winningCases[1])
		}
	}
}

// TestReplayIsIdentical compares every message and its time between a batch
// of seeds and the replay of each, with its log, in a process of its own.
func TestReplayIsIdentical(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	worker := buildWorker(t, false)
	results, output, err := worker.runSeeds(t.Context(), *firstSeedFlag, seedCount)
	if err != nil {
		t.Fatalf("seed %d: %v\n%s", *firstSeedFlag+uint64(len(results)), err, output)
	}
	hashes := map[uint64]bool{}
	for _, expected := range results {
		hashes[expected.TraceHash] = true
		replayed, _, err := worker.runSeeds(t.Context(), expected.Seed, 1, "-log", "-messages")
		if err != nil || replayed[0].TraceHash != expected.TraceHash {
			t.Errorf("replay of seed %d = %+v, %v; expected %+v", expected.Seed, replayed, err, expected)
		}
	}
	if len(hashes) != seedCount {
		t.Errorf("%d seeds have %d distinct trace hashes", seedCount, len(hashes))
	}
}
