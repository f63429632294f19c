package sharing_test

import (
	"errors"
	"flag"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const selectItems = "SELECT group_concat(id) FROM item"

var faultFactor = flag.Int("fault-factor", 1, "multiplies the number of faults that the scripts inject")

// runInJournalModes gives test a cluster with the database "orders", whose table has item 1.
func runInJournalModes(t *testing.T, test func(t *testing.T, cluster *harness.Cluster, host *harness.Host)) {
	t.Helper()
	for _, journalMode := range []string{"DELETE", "WAL"} {
		t.Run(journalMode, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--lease", "2s")
			creator := cluster.StartClient(harness.Driver, "orders")
			creator.MustExecute("PRAGMA journal_mode="+journalMode, "CREATE TABLE item(id INTEGER PRIMARY KEY)", insertItem(1))
			creator.MustClose()
			test(t, cluster, cluster.NewHost())
		})
	}
}

func insertItem(id int) string { return fmt.Sprintf("INSERT INTO item VALUES (%d)", id) }

func expectError(t *testing.T, client *harness.Client, expectedCode int, expectedText string, statements ...string) {
	t.Helper()
	_, err := client.Execute(statements...)
	require.Equal(t, expectedCode, sqlclient.GetCode(err), err)
	require.ErrorContains(t, err, expectedText)
}

// killAgent returns once client has seen the end of its session. A call with share=host sees that, whereas a cached read may not.
func killAgent(host *harness.Host, clients ...*harness.Client) {
	for _, client := range clients {
		client.MustExecute("BEGIN", selectItems)
	}
	host.SignalAgent(syscall.SIGKILL)
	host.WaitForAgentExit()
	for _, client := range clients {
		_, _ = client.Execute("PRAGMA picket_status")
		_, _ = client.Execute("ROLLBACK")
	}
}

func TestFaultsAtRandomInstants(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--lease", "2s")
	for fault, faultCount := range map[string]int{"kill-worker": 15, "stop-worker": 2, "kill-agent": 1, "terminate-agent": 3} {
		for _, journalMode := range []string{"DELETE", "WAL"} {
			t.Run(fault+"/"+journalMode, func(t *testing.T) {
				t.Parallel()
				runScript(t, cluster.NewHost(), "faults.py", fault+journalMode, journalMode, fault, fmt.Sprint(faultCount**faultFactor))
			})
		}
	}
}

func TestStoppedWorkerLosesItsTransactionAndContinues(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		slow := host.StartClient(harness.Extension, "other?share=host")
		slow.MustExecute("BEGIN", "CREATE TABLE item(id)")
		stopped, running := host.StartClient(harness.Extension, "orders?share=host"), host.StartClient(harness.Extension, "orders?share=host")
		stopped.MustExecute("PRAGMA cache_size=5", "BEGIN", insertItem(2), "CREATE TABLE spilled AS SELECT zeroblob(100000)")
		stopped.Pause()
		running.MustExecute("PRAGMA busy_timeout=60000", "BEGIN IMMEDIATE", insertItem(3))
		stopped.Resume()
		expectError(t, stopped, sqlclient.CodeIOError, "the session with the agent has ended", "COMMIT")
		stopped.ExpectOutput(selectItems, "1")
		expectError(t, stopped, sqlclient.CodeBusy, "", "PRAGMA busy_timeout=0", "BEGIN IMMEDIATE")
		running.MustExecute("COMMIT")
		stopped.MustExecute(insertItem(4))
		stopped.ExpectOutput(selectItems, "1,3,4")
		slow.MustExecute("COMMIT")

		stopped.Pause()
		running.Pause()
		successor := cluster.StartClient(harness.Driver, "orders?lock_timeout=60s")
		successor.MustExecute(insertItem(5))
		successor.MustClose()
		stopped.Resume()
		expectError(t, stopped, sqlclient.CodeIOError, "must be closed", selectItems)
	})
}

func TestConnectionsOutlastTheAgent(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		active, idle := host.StartClient(harness.Extension, "orders?share=host"), host.StartClient(harness.Extension, "orders?share=host")
		reader := host.StartClient(harness.Extension, "orders?share=host&mode=ro")
		active.MustExecute(insertItem(2))
		killAgent(host, active, idle, reader)
		active.MustExecute(insertItem(3), "CREATE TABLE added AS SELECT 7 AS id")
		host.SignalAgent(syscall.SIGTERM)
		host.WaitForAgentExit()
		active.MustExecute(insertItem(4))
		for _, client := range []*harness.Client{idle, reader} {
			client.ExpectOutput(selectItems, "1,2,3,4")
			client.ExpectOutput("SELECT id FROM added", "7")
		}

		killAgent(host, active)
		other := cluster.StartClient(harness.Driver, "orders")
		other.MustExecute(selectItems)
		other.Kill()
		expectError(t, active, sqlclient.CodeIOError, "must be closed", selectItems)
		active.MustClose()
		active.ExpectOutput(selectItems, "1,2,3,4")
	})
}

func TestReacquisition(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		for _, share := range []string{"process", "host"} {
			cluster.MustRunPicket("db", "export", "orders", cluster.Directory+"/"+share)
			cluster.MustRunPicket("db", "import", cluster.Directory+"/"+share, share)
			pooled, job := host.StartClient(harness.Extension, share+"?reacquire=1&takeover=1&share="+share), cluster.StartClient(harness.Extension, share+"?takeover=1")
			pooled.MustExecute("PRAGMA busy_timeout=0", insertItem(2), selectItems)
			job.MustExecute(insertItem(3), "CREATE TABLE added AS SELECT 7 AS id")
			expectError(t, pooled, sqlclient.CodeBusy, "", selectItems)
			job.MustClose()
			pooled.MustExecute("PRAGMA busy_timeout=60000")
			pooled.ExpectOutput(selectItems, "1,2,3")
			pooled.MustExecute("INSERT INTO item SELECT id FROM added")

			job.ExpectOutput(selectItems, "1,2,3,7")
			journalMode := job.MustExecute("PRAGMA journal_mode")
			job.MustClose()
			cluster.MustRunPicket("db", "delete", share)
			job.MustExecute("PRAGMA journal_mode="+journalMode, "CREATE TABLE added(id)", "CREATE TABLE item(id)")
			job.MustClose()
			expectError(t, pooled, sqlclient.CodeIOError, "must be closed", selectItems)
		}
	})
}

func TestWorkerThatOverwritesItsMemoryFailsAlone(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, _ *harness.Cluster, host *harness.Host) {
		runScript(t, host, "garbage.py", fmt.Sprint(20**faultFactor))
	})
}

func runScript(t *testing.T, host *harness.Host, name string, arguments ...string) {
	t.Helper()
	arguments = append([]string{harness.GetRootDirectory() + "/test/sharing/testdata/" + name, harness.BuildExtension(t)}, arguments...)
	t.Log(harness.MustRunCommand(t, host.NewCommand(harness.RequirePython(t), arguments...)))
}

func TestReacquisitionAfterAnOverwrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	pooled, source := cluster.StartClient(harness.Extension, "orders?reacquire=1"), cluster.StartClient(harness.Driver, "source")
	overwriteDatabase := func(sourceName string) {
		job, path := cluster.StartClient(harness.Driver, "orders?takeover=1"), t.TempDir()+"/copy.db"
		job.MustExecute(selectItems)
		job.MustClose()
		cluster.MustRunPicket("db", "export", sourceName, path)
		cluster.MustRunPicket("db", "import", "--overwrite", path, "orders")
	}
	pooled.MustExecute("CREATE TABLE item AS SELECT 1 AS id, 2 AS price")
	source.MustExecute("CREATE TABLE item AS SELECT 2 AS price, 1 AS id")
	overwriteDatabase("source")
	expectError(t, pooled, sqlclient.CodeIOError, "deleted or replaced", selectItems)

	pooled.MustClose()
	pooled.ExpectOutput(selectItems, "1")
	overwriteDatabase("orders")
	var violation error
	if output, err := pooled.Execute(selectItems); err == nil {
		require.Equal(t, "1", output)
		violation = errors.New("the connection has continued")
	}
	knownbug.ExpectFailure(t, "reacquire=1 can miss a replacement", violation)
}
