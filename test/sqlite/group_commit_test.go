package sqlite_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const (
	selectHot, incrementHot   = "SELECT value FROM hot", "UPDATE hot SET value = value + 1"
	selectCold, incrementCold = "SELECT value FROM cold", "UPDATE cold SET value = value + 1"
	// agentInterface gives each connection its own process, with share=host.
	agentInterface harness.Interface = "agent"
)

// runningCall is a call of an executor that runs beside the test.
type runningCall struct {
	finished chan struct{}
	output   string
	err      error
}

func (e executor) startCall(statements ...string) *runningCall {
	call := &runningCall{finished: make(chan struct{})}
	go func() {
		defer close(call.finished)
		call.output, call.err = e(statements...)
	}()
	return call
}

func (c *runningCall) waitForResult(...string) (string, error) {
	<-c.finished
	return c.output, c.err
}

// pendingGroups is a database whose first group is held by the proxies, while a second one waits for it.
type pendingGroups struct {
	t                     *testing.T
	cluster               *harness.Cluster
	proxies               []*harness.MessageProxy
	database, journalMode string
	configPath            string
	// Only serial lacks group_commit=1.
	writers                       []executor
	hotReader, coldReader, serial executor
	// commits has the COMMIT of each writer. The last one has changed nothing.
	commits, reads []*runningCall
}

// changingWriterCount writers give one commit to the first group, and two to the second.
const changingWriterCount = 3

func (g *pendingGroups) openConnections(clientInterface harness.Interface) {
	g.proxies, g.configPath = g.cluster.StartMessageProxies()
	databases := append([]string{g.database + "?group_commit=0"}, slices.Repeat([]string{g.database + "?group_commit=1"}, changingWriterCount+3)...)
	var executors []executor
	if clientInterface == agentInterface {
		host := g.cluster.NewHost()
		for _, database := range databases {
			options := harness.ClientOptions{Interface: harness.Extension, Database: database + "&share=host", ConfigPath: g.configPath, Environment: host.Environment}
			executors = append(executors, g.cluster.StartClientWithOptions(options).Execute)
		}
	} else {
		executors, _ = startExecutors(g.t, g.cluster, clientInterface, g.configPath, databases)
	}
	g.serial, g.hotReader, g.coldReader, g.writers = executors[0], executors[1], executors[2], executors[3:]
	g.serial.expectOutput(g.t, "", "PRAGMA journal_mode="+g.journalMode, "CREATE TABLE hot AS SELECT 0 AS value", "CREATE TABLE cold AS SELECT 0 AS value", createItems)
	for _, connection := range executors {
		connection.expectOutput(g.t, "0", "PRAGMA busy_timeout=60000", selectCold, selectHot)
	}
}

func hasRecords(message wire.Message) bool {
	request, isAppend := message.(*wire.Append)
	return isAppend && len(request.Records) > 0
}

func (g *pendingGroups) holdRecords() {
	for _, proxy := range g.proxies {
		proxy.Hold(hasRecords)
	}
}

func (g *pendingGroups) waitForHeldRecord() {
	harness.WaitUntil(g.t, harness.DefaultTimeout, func() error {
		if !slices.ContainsFunc(g.proxies, (*harness.MessageProxy).HoldsNewRequest) {
			return fmt.Errorf("no proxy holds a record of %s", g.database)
		}
		return nil
	})
}

// startCommits resets the tables, and leaves a pending commit for each writer. It returns the number of earlier records.
func (g *pendingGroups) startCommits() (recordCount uint64) {
	t := g.t
	g.serial.expectOutput(t, "", "UPDATE hot SET value = 0", "UPDATE cold SET value = 0")
	recordCount = g.serial.readStatus(t).CommitCount
	g.holdRecords()
	g.commits = nil
	for index, writer := range g.writers {
		writer.expectOutput(t, fmt.Sprint(index), "BEGIN IMMEDIATE", selectHot)
		if index < changingWriterCount {
			writer.expectOutput(t, "", incrementHot, insertItems("item", 2, 5000))
		}
		g.commits = append(g.commits, writer.startCall("COMMIT"))
		g.waitForHeldRecord()
	}
	// In a rollback mode, the waiting reads may keep the last COMMIT from its exclusive lock, which would block this one.
	g.coldReader.expectOutput(t, "0", selectCold)
	g.reads = []*runningCall{g.hotReader.startCall(selectHot)}
	if g.journalMode == "wal" {
		g.serial.expectOutput(t, "0", selectHot)
		g.serial.expectCode(t, sqlclient.CodeBusy, "PRAGMA busy_timeout=20", "BEGIN IMMEDIATE")
	}
	g.reads = append(g.reads, g.serial.startCall("PRAGMA busy_timeout=60000", "UPDATE hot SET value = value RETURNING value"))
	for index, call := range slices.Concat(g.commits, g.reads) {
		select {
		case <-call.finished:
			t.Fatalf("call %d returned %q and %v before any record was stored", index, call.output, call.err)
		default:
		}
	}
	return recordCount
}

func (g *pendingGroups) releaseRecords() {
	for _, proxy := range g.proxies {
		proxy.Release(g.t.Context())
	}
}

func (g *pendingGroups) expectSuccess() {
	for _, commit := range g.commits {
		executor(commit.waitForResult).expectOutput(g.t, "")
	}
	for _, read := range g.reads {
		executor(read.waitForResult).expectOutput(g.t, fmt.Sprint(changingWriterCount))
	}
}

// expectFailure lets a read that has started late return storedValue.
func (g *pendingGroups) expectFailure(storedValue string) {
	for index, commit := range g.commits {
		_, err := commit.waitForResult()
		assert.Contains(g.t, []int{sqlclient.CodeIOError, sqlclient.CodeFull}, sqlclient.GetCode(err), "commit %d returned %v", index, err)
	}
	for _, read := range g.reads {
		if output, err := read.waitForResult(); sqlclient.GetCode(err) != sqlclient.CodeIOError {
			assert.Equal(g.t, storedValue, output, "the error is %v", err)
		}
	}
}

func (g *pendingGroups) checkSharedRecord() {
	previousCount := g.startCommits()
	g.releaseRecords()
	g.expectSuccess()
	require.EqualValues(g.t, 2, g.coldReader.readStatus(g.t).CommitCount-previousCount, "the number of records")
}

// failHeldRecords applies fault to the commits of the database, until the caller deletes it from the result.
func (g *pendingGroups) failHeldRecords(fault commitFault) *commitFaults {
	faults := &commitFaults{}
	faults.faults.Store(g.database, fault)
	faults.refuseCommits(g.proxies)
	for _, proxy := range g.proxies {
		for _, request := range proxy.ListHeld() {
			request.(*wire.Append).Records[0].Generation = 0 // The client sends the record again, and then meets the fault.
		}
	}
	g.releaseRecords()
	return faults
}

func (g *pendingGroups) checkFailure(fault commitFault) {
	t := g.t
	g.startCommits()
	faults := g.failHeldRecords(fault)
	<-g.commits[0].finished
	faults.faults.Delete(g.database)
	validValues := []string{"0", "1"} // The record may still be in flight.
	switch sent, isSent := faults.faultedRecords.Load(g.database); {
	case sqlclient.GetCode(g.commits[0].err) == sqlclient.CodeFull, isSent && fault == absentCommit: // The proxies refuse late copies too.
		validValues = []string{"0"}
	case isSent && sent.(*sentRecord).isAcknowledged.Load():
		validValues = []string{"1"}
	}
	var storedValue string
	harness.WaitUntil(t, harness.DefaultTimeout, func() (err error) { // A waiting read may have started a settlement during the fault.
		storedValue, err = g.writers[0](selectHot)
		return err
	})
	require.Contains(t, validValues, storedValue)
	g.expectFailure(storedValue)

	// The change counter and the page count get the values that coldReader has seen in a discarded commit.
	discardedCount := changingWriterCount - slices.Index([]string{"0", "1"}, storedValue)
	g.writers[0].expectOutput(t, "", slices.Repeat([]string{"BEGIN", incrementCold, insertItems("item", 2, 5000), "COMMIT"}, discardedCount)...)
	for _, connection := range append([]executor{g.coldReader, g.hotReader, g.serial}, g.writers...) {
		connection.expectOutput(t, fmt.Sprint(storedValue, "|", discardedCount), "SELECT * FROM hot, cold")
		connection.expectOutput(t, "ok", "PRAGMA integrity_check")
	}
	for _, proxy := range g.proxies {
		proxy.RefuseRequests(nil)
	}
}

// startAttachedCommit leaves one pending commit, and the COMMIT of a transaction that has read it and then written only to local files.
// That COMMIT has a super-journal, so SQLite ignores the errors of its second phase.
func (g *pendingGroups) startAttachedCommit() {
	t, first, second := g.t, g.writers[0], g.writers[1]
	var attachStatements []string
	for _, schema := range []string{"unchanged", "changed"} {
		statement := fmt.Sprintf("ATTACH 'file:%s?vfs=unix' AS %s", filepath.Join(t.TempDir(), schema), schema)
		second.expectOutput(t, "", statement, "CREATE TABLE "+schema+".copy(value)", "DETACH "+schema)
		attachStatements = append(attachStatements, statement)
	}
	g.holdRecords()
	first.expectOutput(t, "", "BEGIN IMMEDIATE", incrementHot)
	g.commits = []*runningCall{first.startCall("COMMIT")}
	second.expectOutput(t, "1", "BEGIN IMMEDIATE", selectHot)
	second.expectOutput(t, "", attachStatements...)
	second.expectOutput(t, "", "DELETE FROM unchanged.copy WHERE 0", "INSERT INTO changed.copy VALUES (1)") // A read of hot would wait.
	g.commits = append(g.commits, second.startCall("COMMIT"))
}

// prepareCounterRead returns a call that runs query in a read transaction, where SQLite does not prepare it again.
func (g *pendingGroups) prepareCounterRead(query string) executor {
	ctx := g.t.Context()
	pinned, err := openPoolWithConfig(g.t, g.configPath, g.database+"?group_commit=1").Conn(ctx)
	require.NoError(g.t, err)
	statement, err := pinned.PrepareContext(ctx, query)
	require.NoError(g.t, err)
	return func(...string) (output string, err error) {
		defer func() { _, _ = statement.Close(), pinned.Close() }()
		if _, err = pinned.ExecContext(ctx, "BEGIN; "+selectCold); err == nil {
			err = statement.QueryRowContext(ctx).Scan(&output)
		}
		if err != nil {
			return "", &sqlclient.Error{Code: int(getCode(err)), Message: err.Error()}
		}
		return output, nil
	}
}

// startCounterReads leaves one pending commit that changes each counter of page 1, and queries of those counters.
func (g *pendingGroups) startCounterReads(clientInterface harness.Interface) {
	t, writer := g.t, g.writers[0]
	var preparedReads []executor
	if clientInterface == harness.Driver {
		preparedReads = []executor{g.prepareCounterRead("PRAGMA freelist_count"), g.prepareCounterRead("PRAGMA data_version")}
	}
	g.holdRecords()
	writer.expectOutput(t, "", "BEGIN IMMEDIATE", incrementHot, insertItems("item", 2, 5000), "DELETE FROM item")
	g.commits = []*runningCall{writer.startCall("COMMIT")}
	g.waitForHeldRecord()
	g.coldReader.expectOutput(t, "0", "BEGIN", selectCold)
	g.reads = []*runningCall{
		g.coldReader.startCall("PRAGMA main.FREELIST_COUNT"),
		g.hotReader.startCall("PRAGMA page_count"),
		g.writers[1].startCall("PRAGMA data_version"),
		g.writers[2].startCall("PRAGMA max_page_count=1"),
		g.writers[3].startCall("SELECT 0 + page_count FROM pragma_page_count"),
	}
	for _, read := range preparedReads {
		g.reads = append(g.reads, read.startCall())
	}
}

// checkLapsedLease lets another owner open the database before the held records arrive.
func (g *pendingGroups) checkLapsedLease() {
	for _, proxy := range g.proxies {
		proxy.Hold(func(wire.Message) bool { return true })
	}
	successor := openConnection(g.t, g.cluster, g.database+"?lock_timeout=1m")
	g.releaseRecords()
	g.expectFailure("SQLITE_IOERR")
	successor.expectOutput(selectHot, "0")
	successor.expectOutput("PRAGMA integrity_check", "ok")
}

func TestPendingCommitsShareTheirOutcome(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5", "--lease", "3s")
	runConcurrently(t, append([]harness.Interface{agentInterface}, interfaces...), func(t *testing.T, clientInterface harness.Interface) {
		runConcurrently(t, journalModes, func(t *testing.T, journalMode string) {
			runConcurrently(t, []string{"single", "attached", "counters"}, func(t *testing.T, scenario string) {
				g := &pendingGroups{t: t, cluster: cluster, database: fmt.Sprint(clientInterface, "-", journalMode, "-", scenario), journalMode: journalMode}
				g.openConnections(clientInterface)
				switch scenario {
				case "attached":
					g.startAttachedCommit()
				case "counters":
					g.startCounterReads(clientInterface)
				default:
					g.checkSharedRecord()
					g.checkFailure(absentCommit)
					g.checkFailure(storedCommit)
					g.startCommits()
				}
				g.checkLapsedLease()
			})
		})
	})
}

func TestGroupCommitRefusesOtherValues(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, openPoolWithConfig(t, "client.json", "orders?group_commit=on").Ping(), `group_commit is "on", expected 0 or 1`)
}
