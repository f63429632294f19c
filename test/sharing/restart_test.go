package sharing_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func stopAgent(host *harness.Host) {
	host.SignalAgent(syscall.SIGTERM)
	host.WaitForAgentExit()
}

func TestDrainLetsATransactionUseFurtherDatabases(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, _ *harness.Cluster, host *harness.Host) {
		runScript(t, host, "drain.py")
	})
}

func TestDrainLetsATransactionWaitForAnotherThread(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY)", insertItem(1))
	runScript(t, host, "drain.py", "thread")
}

func TestConnectionThatIsIdleDuringAWholeAgentContinues(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"drain", "other-server", "crash", "delete-directory"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--lease", "2s")
			host := cluster.NewHost()
			idle := host.StartClient(harness.Extension, "orders?share=host")
			idle.MustExecute("CREATE TABLE item(id)")
			stopAgent(host)
			if event == "other-server" {
				other := cluster.StartClient(harness.Driver, "orders")
				other.MustExecute(selectItems)
				other.MustClose()
			}
			host.StartClient(harness.Extension, "orders?share=host").MustExecute(insertItem(1))
			switch event {
			case "crash":
				killAgent(host)
			case "delete-directory":
				deleteAgentDirectory(t, host)
			default:
				stopAgent(host)
			}
			switch event {
			case "drain", "crash":
				idle.ExpectOutput(selectItems, "1")
			case "other-server":
				expectError(t, idle, sqlclient.CodeIOError, "must be closed", selectItems)
			default:
				_, err := idle.Execute(selectItems)
				knownbug.ExpectFailure(t, "a connection that is idle during the whole life of an agent whose directory is deleted stays failed", err)
			}
		})
	}
}

func TestOpenOutlastsRepeatedDrains(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host, owner := cluster.NewHost(), cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute("CREATE TABLE item(id)", insertItem(1))
	waitForItems := startStatements(host.StartClient(harness.Extension, "orders?share=host&lock_timeout=60s"), selectItems)
	var drainedID int
	for range 3 {
		waitForFlag(t, "the open in the next agent", func() bool {
			processID := host.FindAgent()
			mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", processID))
			return processID != drainedID && strings.Contains(string(mappings), "picket-database")
		})
		drainedID = host.FindAgent()
		host.SignalAgent(syscall.SIGTERM)
	}
	waitForFlag(t, "the end of the last drain", func() bool { return host.FindAgent() != drainedID })
	owner.MustClose()
	output, err := waitForItems()
	require.NoError(t, err)
	require.Equal(t, "1", output)
}

func TestConnectionWaitsForAnAgentWhoseDirectoryIsDeleted(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, _ *harness.Cluster, host *harness.Host) {
		busy, idle := host.StartClient(harness.Extension, "orders?share=host"), host.StartClient(harness.Extension, "orders?share=host")
		idle.MustExecute(waitForLocks, selectItems)
		busy.MustExecute(waitForLocks, "BEGIN", insertItem(2))
		firstID := host.FindAgent()
		require.NoError(t, os.Remove(filepath.Join(host.AgentDirectory, "agent.pid")))
		waitForChange := sync.OnceValues(func() (output string, err error) {
			for output = "1"; output == "1" && err == nil; {
				output, err = idle.Execute(selectItems)
			}
			return output, err
		})
		go func() { _, _ = waitForChange() }()
		waitForFlag(t, "a second agent", func() bool { return host.FindAgent() != 0 })
		// This open fails once the next agent has seen the lease renewed, unless a slow machine has reached the end of the drain.
		_, _ = host.StartClient(harness.Extension, "orders?share=host&lock_timeout=1500ms").Execute(selectItems)
		if _, err := busy.Execute("COMMIT"); err != nil {
			_, _ = busy.Execute("ROLLBACK") // SQLite may have ended the transaction.
			busy.MustExecute("INSERT OR IGNORE INTO item VALUES (2)")
		}
		output, err := waitForChange()
		require.NoError(t, err)
		require.Equal(t, "1,2", output)
		require.NotEqual(t, firstID, host.FindAgent())
	})
}

func TestKilledOpenLeavesOtherConnectionsUsable(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		proxies := startProxies(cluster, host)
		idle := host.StartClient(harness.Extension, "orders?share=host")
		idle.MustExecute(selectItems)
		stopAgent(host)
		isFence := func(message wire.Message) bool { // The open stores its barrier meanwhile.
			_, matches := message.(*wire.FenceShard)
			return matches
		}
		for _, proxy := range proxies {
			proxy.Hold(isFence)
		}
		killed := host.StartClient(harness.Extension, "orders?share=host")
		startStatements(killed, selectItems)
		waitForHeldRequest(t, proxies)
		killed.Kill()
		expectError(t, host.StartClient(harness.Extension, "missing?share=host&mode=rw"), sqlclient.CodeCantOpen, "", selectItems)
		for _, proxy := range proxies {
			proxy.Release(t.Context())
		}
		idle.ExpectOutput(selectItems, "1")
	})
}

func TestConnectionLeavesWALModeAfterARestartOfTheAgent(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	worker := host.StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("PRAGMA journal_mode=WAL", "CREATE TABLE item(id)")
	stopAgent(host)
	waitForFlag(t, "the end of the session", func() bool {
		_, err := worker.Execute("PRAGMA picket_check_connection")
		return err != nil
	})
	worker.ExpectOutput("PRAGMA journal_mode=DELETE", "delete")
}

func TestLastErrorOutlastsTheAgent(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t, "--lease", "2s").NewHost()
	worker := host.StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("CREATE TABLE item(id)", "BEGIN", insertItem(1))
	host.SignalAgent(syscall.SIGKILL)
	host.WaitForAgentExit()
	expectError(t, worker, sqlclient.CodeIOError, "", "COMMIT")
	require.Contains(t, worker.MustExecute("PRAGMA picket_last_error"), "the session with the agent has ended")
	require.Zero(t, host.FindAgent(), "the PRAGMA has started an agent")
	require.Contains(t, worker.MustExecute(selectItems, "PRAGMA picket_last_error"), "the session with the agent has ended")
}

func TestWarningDoesNotFailTheStartOfTheAgent(t *testing.T) {
	t.Parallel()
	host, scriptPath := harness.StartCluster(t).NewHost(), filepath.Join(t.TempDir(), "picket")
	// A shell writes the script: a descriptor of this process could reach another test's child, and make the file busy.
	script := fmt.Sprintf("#!/bin/sh\necho warning >&2\nexec %q \"$@\"\n", harness.BuildPicket(t))
	harness.MustRunCommand(t, host.NewCommand("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, scriptPath, script))
	replaceAgent(t, host, scriptPath)
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("CREATE TABLE item(id)")
}

// If each of the busy handler's 100 attempts waited 2 s for a renewal of the owner, the statement would take 200 s.
func TestReacquisitionAfterARestartOfTheAgentWaitsForOneRenewal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	pooled := host.StartClient(harness.Extension, "orders?share=host&reacquire=1")
	pooled.MustExecute("CREATE TABLE item(id)", "PRAGMA busy_timeout=9000")
	stopAgent(host)
	cluster.StartClient(harness.Driver, "orders").MustExecute(insertItem(1))
	startTime := time.Now()
	expectError(t, pooled, sqlclient.CodeBusy, "", selectItems)
	require.Less(t, time.Since(startTime), harness.DefaultTimeout)
}

// The other owner's lease outlasts the busy timeout.
func TestKnownBugReacquisitionAfterARestartOfTheAgentOutlastsBusyTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	pooled, other := host.StartClient(harness.Extension, "orders?share=host&reacquire=1"), cluster.StartClient(harness.Driver, "orders")
	pooled.MustExecute("CREATE TABLE item(id)", "PRAGMA busy_timeout=1")
	stopAgent(host)
	other.MustExecute(insertItem(1))
	other.Kill()
	var violation error
	if output, err := pooled.Execute(selectItems); err == nil {
		require.Equal(t, "1", output)
		violation = errors.New("the statement has waited for the end of the lease, expected SQLITE_BUSY")
	}
	knownbug.ExpectFailure(t, "reacquire=1 ignores busy_timeout after a restart of the agent", violation)
}

func TestLostTakeoverLastsAsLongAsItsWorker(t *testing.T) {
	t.Parallel()
	const uri = "orders?share=host&takeover=1"
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--lease", "2s")
			host := cluster.NewHost()
			loser, successor := host.StartClient(harness.Extension, uri), cluster.StartClient(harness.Driver, "orders?takeover=1")
			loser.MustExecute("CREATE TABLE item(id)")
			if signal == syscall.SIGKILL { // The loss follows the crash.
				killAgent(host, loser)
				successor.MustExecute(insertItem(1))
				expectError(t, loser, sqlclient.CodeIOError, "must be closed", selectItems)
			} else {
				successor.MustExecute(insertItem(1))
			}
			loser.MustClose()
			stopAgent(host)
			other := host.StartClient(harness.Extension, uri+"&lock_timeout=1s")
			expectError(t, other, sqlclient.CodeBusy, "", selectItems)
			other.Kill()
			loser.Kill()
			stopAgent(host)
			host.StartClient(harness.Extension, uri).ExpectOutput(selectItems, "1")
		})
	}
}

func TestTakeoverIgnoresALossAfterTheEndOfItsWorkers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("CREATE TABLE item(id)")
	job := host.StartClient(harness.Extension, "orders?share=host&takeover=1")
	job.MustExecute(insertItem(1))
	job.Kill()
	waitForFlag(t, "the end of the job's claim", func() bool { return !hasClaims(t, host) })
	cluster.StartClient(harness.Driver, "orders?takeover=1").MustExecute(insertItem(2))
	host.StartClient(harness.Extension, "orders?share=host&takeover=1").ExpectOutput(selectItems, "1,2")
}

func TestRefusedReopenLeavesPendingCommitsIntact(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	proxies := startProxies(cluster, host)
	old, writer := host.StartClient(harness.Extension, "orders?share=host"), host.StartClient(harness.Extension, "orders?share=host&group_commit=1")
	old.MustExecute("PRAGMA journal_mode=WAL", "CREATE TABLE item(id, padding)", selectItems)
	stopAgent(host)
	writer.ExpectOutput("PRAGMA journal_mode=DELETE", "delete")
	for _, proxy := range proxies {
		proxy.Hold(hasRecords)
	}
	waitForCommit := startStatements(writer, "INSERT INTO item VALUES (1, zeroblob(60000))")
	waitForHeldRequest(t, proxies)
	waitForFailure(t, old)
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	_, err := waitForCommit()
	require.NoError(t, err)
	host.StartClient(harness.Extension, "orders?share=host").ExpectOutput(selectItems, "1")
	writer.ExpectOutput("PRAGMA integrity_check", "ok")
}
