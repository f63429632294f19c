package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// startGrowingCommit returns a database in WAL mode with one pending commit, which adds pages and whose record the proxies hold.
func startGrowingCommit(t *testing.T) *pendingGroups {
	t.Helper()
	return startGrowingCommitInMode(t, "wal")
}

func startGrowingCommitInMode(t *testing.T, journalMode string) *pendingGroups {
	t.Helper()
	g := &pendingGroups{t: t, cluster: harness.StartCluster(t, "--monitors", "1", "--lease", "30s"), database: "orders", journalMode: journalMode}
	g.openConnections(harness.Driver)
	g.holdRecords()
	g.writers[0].expectOutput(t, "", "BEGIN IMMEDIATE", insertItems("item", 20, 5000))
	g.commits = []*runningCall{g.writers[0].startCall("COMMIT")}
	g.waitForHeldRecord()
	return g
}

// holdLargeRecords passes the records of a small commit.
func (g *pendingGroups) holdLargeRecords() {
	for _, proxy := range g.proxies {
		proxy.Hold(func(message wire.Message) bool {
			return hasRecords(message) && len(message.(*wire.Append).Records[0].Record.Payload) > 50_000
		})
	}
}

// A wait in the read of page 1 would ignore busy_timeout, and cost the writer its position in the queue.
func TestWriterInRollbackModeQueuesBehindPendingCommit(t *testing.T) {
	t.Parallel()
	g := startGrowingCommitInMode(t, "delete")
	g.serial.expectCode(t, sqlclient.CodeBusy, "PRAGMA busy_timeout=20", incrementCold)
	write := g.serial.startCall("PRAGMA busy_timeout=60000", incrementCold, selectCold)
	g.releaseRecords()
	executor(g.commits[0].waitForResult).expectOutput(t, "")
	executor(write.waitForResult).expectOutput(t, "1")
}

func TestNewReaderDoesNotWaitForPendingCommit(t *testing.T) {
	t.Parallel()
	g := startGrowingCommit(t)
	reader := newDriverExecutor(t, g.configPath, g.database)
	reader.expectOutput(t, "0", countItems)
	reader.expectOutput(t, "4", "PRAGMA page_count")
	g.releaseRecords()
	executor(g.commits[0].waitForResult).expectOutput(t, "")
	reader.expectOutput(t, "20", countItems)
}

func TestKnownBugNewSizeLimitFailsOtherTransactions(t *testing.T) {
	t.Parallel()
	g := startGrowingCommit(t)
	g.coldReader.expectOutput(t, "0", "BEGIN", selectCold)
	g.cluster.MustRunPicket("limit", "set", g.database, "--max-size", "64KiB")
	waitForLimit(t, g.cluster)
	g.releaseRecords()
	_, err := g.commits[0].waitForResult()
	require.Error(t, err)
	_, err = g.coldReader(selectHot, "COMMIT")
	if err != nil {
		require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), err)
	}
	knownbug.ExpectFailure(t, "a group commit beyond a new size limit fails a read transaction", err)
}

func TestKnownBugDataVersionReflectsPendingCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	proxies, configPath := cluster.StartMessageProxies()
	(&pendingGroups{proxies: proxies}).holdLargeRecords()
	command := cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/pending_data_version.c")), harness.BuildExtension(t))
	command.Env = append(command.Env, "PICKET_CONFIG="+configPath)
	var violation error
	if difference := harness.MustRunCommand(t, command); difference != "0" {
		violation = fmt.Errorf("SQLITE_FCNTL_DATA_VERSION has grown by %s without a stored commit", difference)
	}
	require.Equal(t, "0", cluster.StartClient(harness.Driver, "orders?mode=ro").MustExecute(countItems))
	knownbug.ExpectFailure(t, "SQLITE_FCNTL_DATA_VERSION reflects a pending commit", violation)
}
