package sqlite_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// startGrowingCommit returns a database in WAL mode with one pending commit, which adds pages and whose record the proxies hold.
func startGrowingCommit(t *testing.T) *pendingGroups {
	t.Helper()
	g := &pendingGroups{t: t, cluster: harness.StartCluster(t, "--monitors", "1", "--lease", "30s"), database: "orders", journalMode: "wal"}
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

func TestKnownBugGroupCommitOvertakesWaitingWriter(t *testing.T) {
	t.Parallel()
	g := startGrowingCommit(t)
	earlierWrite := g.serial.startCall(incrementCold)
	time.Sleep(300 * time.Millisecond) // The queue reports no arrival. A later one gives the same result.
	var violation error
	if value, err := g.writers[1]("PRAGMA busy_timeout=5000", "BEGIN IMMEDIATE", selectCold); err != nil {
		require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
	} else if value == "0" {
		violation = errors.New("a later writer has the write lock before the writer with group_commit=0")
	}
	g.releaseRecords()
	_, _ = g.writers[1]("ROLLBACK") // It fails after SQLITE_BUSY.
	_, _ = g.commits[0].waitForResult()
	_, _ = earlierWrite.waitForResult()
	knownbug.ExpectFailure(t, "connections with group_commit=1 starve a writer without it", violation)
}

func TestKnownBugNewReaderWaitsForPendingCommit(t *testing.T) {
	t.Parallel()
	g := startGrowingCommit(t)
	g.serial.expectOutput(t, "0", countItems)
	read := newDriverExecutor(t, g.configPath, g.database).startCall(countItems)
	var violation error
	select {
	case <-read.finished:
		violation = read.err
	case <-time.After(time.Second):
		violation = errors.New("the first read of a connection without group_commit has no result after 1 s")
	}
	g.releaseRecords()
	_, _ = g.commits[0].waitForResult()
	_, _ = read.waitForResult()
	knownbug.ExpectFailure(t, "a new reader in WAL mode waits for a pending commit", violation)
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
