package sharing_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const waitForLocks = "PRAGMA busy_timeout=60000"

// startStatements returns a function that waits for their result.
func startStatements(client *harness.Client, statements ...string) func() (string, error) {
	waitForResult := sync.OnceValues(func() (string, error) { return client.Execute(statements...) })
	go func() { _, _ = waitForResult() }()
	return waitForResult
}

func hasRecords(message wire.Message) bool {
	request, isAppend := message.(*wire.Append)
	return isAppend && len(request.Records) > 0
}

// startProxies makes the later workers of host reach the nodes through proxies.
func startProxies(cluster *harness.Cluster, host *harness.Host) []*harness.MessageProxy {
	proxies, configPath := cluster.StartMessageProxies()
	host.Environment = append(host.Environment, "PICKET_CONFIG="+configPath)
	return proxies
}

func waitForFlag(t *testing.T, description string, isSet func() bool) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if !isSet() {
			return fmt.Errorf("expected %s", description)
		}
		return nil
	})
}

func waitForHeldRequest(t *testing.T, proxies []*harness.MessageProxy) {
	t.Helper()
	waitForFlag(t, "a held request", func() bool {
		return slices.ContainsFunc(proxies, (*harness.MessageProxy).HoldsNewRequest)
	})
}

// The patch makes the discarding of a transaction outlast several repairs of the lock table, as that of a large one does.
func TestNextWriterWaitsUntilAnEndedTransactionIsDiscarded(t *testing.T) {
	t.Parallel()
	agentPath := harness.BuildPatchedProgram(t, "./cmd/picket",
		harness.Patch{Path: enginePath + "file.go", Function: "discardTransaction", Statement: "f.delayDiscard()"},
		harness.Patch{Path: enginePath + "injected.go", Declarations: `package engine; import "time"
			func (f *file) delayDiscard() {
				if f.transaction != nil || f.wal != nil && len(f.wal.framePages) > 0 { time.Sleep(time.Second) }
			}`})
	runInJournalModes(t, func(t *testing.T, _ *harness.Cluster, host *harness.Host) {
		replaceAgent(t, host, agentPath)
		writer := host.StartClient(harness.Extension, "orders?share=host")
		startTransaction := func() *harness.Client {
			worker := host.StartClient(harness.Extension, "orders?share=host")
			worker.MustExecute("PRAGMA cache_size=5", "BEGIN", "CREATE TABLE spilled AS SELECT zeroblob(1000000)")
			return worker
		}
		writer.MustExecute(waitForLocks, selectItems)
		startTransaction().Kill()
		writer.MustExecute(insertItem(2))

		// A revoked worker that resumes releases its locks itself.
		stopped := startTransaction()
		stopped.Pause()
		waitForFlag(t, "a revocation", func() bool { return strings.Contains(host.ReadAgentLog(), "revoked the session") })
		stopped.Resume()
		_, _ = stopped.Execute("ROLLBACK")
		writer.MustExecute(insertItem(3))
		host.StartClient(harness.Extension, "orders?share=host&mode=ro").ExpectOutput(selectItems, "1,2,3")
	})
}

func TestTransactionsAndOpensWaitForAKilledWorkersCommit(t *testing.T) {
	t.Parallel()
	for _, groupCommit := range []string{"0", "1"} {
		t.Run("group_commit="+groupCommit, func(t *testing.T) {
			t.Parallel()
			runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
				proxies := startProxies(cluster, host)
				killed := host.StartClient(harness.Extension, "orders?share=host&group_commit="+groupCommit)
				var readers []*harness.Client
				for _, mode := range []string{"rw", "ro", "rw"} {
					readers = append(readers, host.StartClient(harness.Extension, "orders?share=host&mode="+mode))
					readers[len(readers)-1].MustExecute(waitForLocks, selectItems)
				}
				readers[2].MustClose()
				for _, proxy := range proxies {
					proxy.Hold(hasRecords)
				}
				startStatements(killed, insertItem(2))
				waitForHeldRequest(t, proxies)
				killed.Kill()
				var reads []func() (string, error)
				for _, reader := range readers {
					reads = append(reads, startStatements(reader, waitForLocks, selectItems))
				}
				// Another server's reader does not wait. A read above that did not either would end before this process has started.
				cluster.StartClient(harness.Extension, "orders?mode=ro").ExpectOutput(selectItems, "1")
				for _, proxy := range proxies {
					proxy.Release(t.Context())
				}
				for index, waitForResult := range reads {
					output, err := waitForResult()
					require.NoError(t, err)
					assert.Equal(t, "1,2", output, "reader %d", index)
				}
			})
		})
	}
}

func TestEndOfASessionCancelsACommitThatWaitsForItsWriteRate(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		cluster.MustRunPicket("limit", "set", "orders", "--max-write-rate", "256KiB")
		proxies := startProxies(cluster, host)
		other := host.StartClient(harness.Extension, "orders?share=host")
		other.MustExecute(waitForLocks, selectItems)
		startDelayedCommit := func() (*harness.Client, func() (string, error)) { // It would take 160 s.
			worker := host.StartClient(harness.Extension, "orders?share=host")
			worker.MustExecute("PRAGMA cache_size=-100000", "BEGIN", "CREATE TABLE large AS SELECT randomblob(40 << 20)")
			var isSeen atomic.Bool
			for _, proxy := range proxies {
				proxy.RewriteRequests(func(message wire.Message) {
					_, isChunk := message.(*wire.WriteChunk)
					isSeen.CompareAndSwap(false, isChunk)
				})
			}
			waitForResult := startStatements(worker, "COMMIT")
			waitForFlag(t, "a chunk", isSeen.Load)
			return worker, waitForResult
		}
		killed, _ := startDelayedCommit()
		killed.Kill()
		other.MustExecute(insertItem(2))

		_, waitForResult := startDelayedCommit()
		host.SignalAgent(syscall.SIGTERM)
		_, err := waitForResult()
		require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), err)
		other.MustExecute(insertItem(3))
		other.ExpectOutput("SELECT group_concat(name) FROM sqlite_schema", "item")
	})
}

func TestKilledWorkersGroupSkipsTheWriteRate(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		killed, other := host.StartClient(harness.Extension, "orders?share=host&group_commit=1"), host.StartClient(harness.Extension, "orders?share=host&group_commit=1")
		killed.MustExecute("CREATE TABLE large(content)")
		killed.MustClose()
		cluster.MustRunPicket("limit", "set", "orders", "--max-write-rate", "1KiB")
		stopAgent(host) // The next one starts with the limit.
		other.MustExecute(waitForLocks, selectItems)
		killed.MustExecute("BEGIN IMMEDIATE", "INSERT INTO large VALUES (randomblob(200000))") // It would take 195 s.
		startStatements(killed, "COMMIT")
		other.MustExecute("BEGIN IMMEDIATE") // The commit is pending.
		killed.Kill()
		startTime := time.Now()
		other.MustExecute("COMMIT")
		other.ExpectOutput("SELECT count(*) FROM large", "1")
		require.Less(t, time.Since(startTime), harness.DefaultTimeout)
	})
}

// The record is on two nodes of five, so a reader finds a majority without it. Those two are part of every majority that grants a lease.
func TestUnknownOutcomeOutlastsTheAgent(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5", "--lease", "3s")
			host := cluster.NewHost()
			proxies := startProxies(cluster, host)
			worker := host.StartClient(harness.Extension, "orders?share=host")
			worker.MustExecute("CREATE TABLE item(id)", insertItem(1), "ATTACH 'file:orders?vfs=picket&share=host&mode=ro' AS reader")
			var storedCount atomic.Int32
			for _, proxy := range proxies[:2] {
				proxy.ObserveReplies(func(message wire.Message) func(*wire.Reply) {
					isRecord := hasRecords(message)
					return func(*wire.Reply) {
						if isRecord {
							storedCount.Add(1)
						}
					}
				})
			}
			for _, proxy := range proxies[2:] {
				proxy.Hold(hasRecords)
			}
			waitForResult := startStatements(worker, "INSERT INTO main.item VALUES (2)")
			waitForFlag(t, "two copies", func() bool { return storedCount.Load() >= 2 })
			host.SignalAgent(signal)
			_, err := waitForResult()
			require.ErrorContains(t, err, "unknown")
			host.WaitForAgentExit()
			proxies[2].Hold(nil)
			for _, proxy := range proxies[3:] {
				proxy.Hold(func(message wire.Message) bool {
					_, isAcquire := message.(*wire.Acquire)
					_, isSeal := message.(*wire.Seal)
					return isAcquire || isSeal
				})
			}
			worker.ExpectOutput("SELECT group_concat(id) FROM reader.item", "1,2")
			worker.ExpectOutput("SELECT group_concat(id) FROM main.item", "1,2")
		})
	}
}

// readAfterTakeover lets a successor take over while the agent is paused during a commit, and for pauseDuration beyond that.
// The fenced agent then reads beside the successor's lapsed lease. evictionErr is the error of the successor's next write.
func readAfterTakeover(t *testing.T, journalMode string, pauseDuration time.Duration) (hasLeaseFailedFirst bool, evictionErr error) {
	t.Helper()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5", "--lease", "3s")
	host := cluster.NewHost()
	proxies := startProxies(cluster, host)
	worker := host.StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("PRAGMA journal_mode="+journalMode, "CREATE TABLE item(id)")
	for _, proxy := range proxies[2:] {
		proxy.Hold(hasRecords)
	}
	waitForResult := startStatements(worker, insertItem(1))
	waitForFlag(t, "a held record", func() bool {
		return slices.ContainsFunc(proxies[2:], func(proxy *harness.MessageProxy) bool { return len(proxy.ListHeld()) > 0 })
	})
	agentID := host.FindAgent()
	require.NoError(t, syscall.Kill(agentID, syscall.SIGSTOP))
	resumeAgent := sync.OnceFunc(func() { assert.NoError(t, syscall.Kill(agentID, syscall.SIGCONT)) })
	defer resumeAgent()
	successor := cluster.StartClient(harness.Extension, "orders?lock_timeout=60s")
	successor.MustExecute(insertItem(2))
	time.Sleep(pauseDuration)
	resumeAgent()
	_, commitErr := waitForResult()
	require.ErrorContains(t, commitErr, "unknown")

	const selectItems = "SELECT group_concat(id) FROM item"
	expectedItems := successor.MustExecute(selectItems)
	for _, proxy := range proxies[2:] {
		proxy.Hold(nil)
	}
	successor.Pause()
	time.Sleep(4 * time.Second) // The successor's lease lapses.
	host.StartClient(harness.Extension, "orders?share=host&mode=ro").ExpectOutput(selectItems, expectedItems)
	successor.Resume()
	_, evictionErr = startStatements(successor, insertItem(3))()
	if evictionErr != nil {
		require.ErrorContains(t, evictionErr, quorum.ErrTakenOver.Error())
	}
	return strings.Contains(commitErr.Error(), quorum.ErrFailed.Error()), evictionErr
}

// findEviction repeats readAfterTakeover until the lease and the commit have failed in the expected order, which a busy machine can change.
func findEviction(t *testing.T, journalMode string, pauseDuration time.Duration, expectsLeaseFailureFirst bool) error {
	t.Helper()
	const maxAttemptCount = 4
	for range maxAttemptCount {
		if hasLeaseFailedFirst, evictionErr := readAfterTakeover(t, journalMode, pauseDuration); hasLeaseFailedFirst == expectsLeaseFailureFirst {
			return evictionErr
		}
	}
	t.Fatalf("hasLeaseFailedFirst was not %t in %d attempts", expectsLeaseFailureFirst, maxAttemptCount)
	return nil
}

// The successor's open has settled the commit, so a reader of the fenced agent needs no lease.
func TestUnknownOutcomeOutlastsATakeover(t *testing.T) {
	t.Parallel()
	for _, journalMode := range []string{"delete", "wal"} {
		t.Run(journalMode, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, findEviction(t, journalMode, 0, true))
		})
	}
}

// The pause outlasts the commit's timeout, so the commit fails before its lease does.
func TestKnownBugReaderEvictsSuccessorAfterALongPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "a reader that settles a commit evicts a successor", findEviction(t, "wal", timing.OperationTimeout+2*time.Second, false))
}
