package sqlite_test

import (
	"errors"
	"fmt"
	"strings"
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

// A writer keeps its turn for 10 ms between two sleeps, so a late thread can be overtaken in a round. If its attempt
// took the lock and passed it on, it would be overtaken in each.
func TestGroupCommitDoesNotOvertakeWriterInWALMode(t *testing.T) {
	t.Parallel()
	const maxRoundCount = 5
	for range maxRoundCount {
		g := startGrowingCommit(t)
		g.serial.expectOutput(t, "0", "PRAGMA busy_timeout=60000", selectCold)
		earlierWrite := g.serial.startCall(incrementCold)
		time.Sleep(300 * time.Millisecond) // The queue reports no arrival.
		_, err := g.writers[1]("PRAGMA busy_timeout=500", "BEGIN IMMEDIATE")
		g.releaseRecords()
		if err == nil {
			g.writers[1].expectOutput(t, "", "ROLLBACK")
		}
		executor(g.commits[0].waitForResult).expectOutput(t, "")
		executor(earlierWrite.waitForResult).expectOutput(t, "")
		if sqlclient.GetCode(err) == sqlclient.CodeBusy {
			return
		}
	}
	t.Fatalf("a later writer has overtaken the one with group_commit=0 in all %d rounds", maxRoundCount)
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

func TestKnownBugNewSizeLimitFailsReadsBesideCursor(t *testing.T) {
	t.Parallel()
	g := &pendingGroups{t: t, cluster: harness.StartCluster(t, "--monitors", "1", "--lease", "30s")}
	g.proxies, g.configPath = g.cluster.StartMessageProxies()
	g.holdLargeRecords()
	command := g.cluster.NewCommand(harness.RequirePython(t), "-c", refusedWriteScript, harness.BuildExtension(t), "delete")
	var output strings.Builder
	command.Env, command.Stdout = append(command.Env, "PICKET_CONFIG="+g.configPath), &output
	require.NoError(t, command.Start())
	g.waitForHeldRecord()
	g.cluster.MustRunPicket("limit", "set", "orders", "--max-size", "200KiB")
	waitForLimit(t, g.cluster)
	g.releaseRecords()
	err := command.Wait()
	require.Regexp(t, "^INSERT SQLITE_FULL;", output.String())
	knownbug.ExpectFailure(t, "a write beyond a new size limit fails the reads beside an open cursor", err)
}

func TestKnownBugReacquiringOpenWaitsForCommit(t *testing.T) {
	t.Parallel()
	g := startGrowingCommit(t)
	read := newDriverExecutor(t, g.configPath, g.database+"?reacquire=1").startCall(countItems)
	var violation error
	select {
	case <-read.finished:
	case <-time.After(time.Second):
		violation = errors.New("the open has no result after 1 s")
	}
	g.releaseRecords()
	executor(g.commits[0].waitForResult).expectOutput(t, "")
	_, err := read.waitForResult()
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "the first open with reacquire=1 waits for a running commit", violation)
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
