package sqlite_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// refuseRequests makes the nodes behind proxies refuse records, or else grants and seals, by giving them an old generation.
func refuseRequests(proxies []*harness.MessageProxy, refusesRecords, refusesGrants bool) {
	for _, proxy := range proxies {
		proxy.RewriteRequests(func(message wire.Message) {
			switch request := message.(type) {
			case *wire.Append:
				for index := 0; refusesRecords && index < len(request.Records); index++ {
					request.Records[index].Generation = 0
				}
			case *wire.Acquire, *wire.Seal:
				if refusesGrants {
					request.(interface{ GetRoute() *wire.Route }).GetRoute().Generation = 0
				}
			}
		})
	}
}

const describeItems = "SELECT count(*), sum(value = 'changed'), (SELECT count(*) FROM sqlite_schema) FROM item"

// failedTransaction is a transaction whose commit gets an unknown outcome.
type failedTransaction struct {
	name              string
	setup, statements []string
	// query gives absent without the transaction, and stored with it.
	query, absent, stored string
}

var failedTransactions = []failedTransaction{
	// In WAL mode this leaves page 1 unchanged, so its rollback succeeds and SQLite keeps its page cache.
	{"update", []string{createItems, insertItems("item", 50, 500)}, []string{"UPDATE item SET value = 'changed' WHERE id = 7"}, describeItems, "50|0|1", "50|1|1"},
	{"growth", []string{createItems, insertItems("item", 50, 500)}, []string{insertItems("item", 20, 500), "CREATE INDEX item_id ON item(id)"}, describeItems, "50|0|1", "70|0|2"},
	{"shrink", []string{createItems, insertItems("item", 50, 500)}, []string{"DELETE FROM item WHERE id > 5"}, describeItems, "50|0|1", "5|0|1"},
	// SQLite truncates the file only after the point at which a rollback mode commits.
	{
		"truncation", []string{createItems, insertItems("item", 50, 500), "CREATE TABLE dropped(value)", "DROP TABLE dropped"},
		[]string{"UPDATE item SET value = 'changed' WHERE id = 7", "PRAGMA incremental_vacuum"}, describeItems, "50|0|1", "50|1|1",
	},
	// In a rollback mode the journal has no page, so the rollback writes nothing.
	{"first", nil, []string{createItems}, "SELECT count(*) FROM sqlite_schema", "0", "1"},
}

// settlementCase is one database with a writer, an idle connection with a warm page cache, and in WAL mode a reader in a transaction.
type settlementCase struct {
	failedTransaction
	database, journalMode string
	isExclusive           bool
	// settings selects the journal mode and the locking mode, in an order that decides when the exclusive lock is taken.
	settings []string
	// startsWithWriter selects the connection that settles the commit.
	startsWithWriter     bool
	writer, idle, reader executor
}

func (c *settlementCase) String() string { return c.database }

func listSettlementCases(prefix string) (cases []*settlementCase) {
	const setExclusive = "PRAGMA locking_mode=EXCLUSIVE"
	for _, journalMode := range []string{"delete", "truncate", "persist", "memory", "wal"} {
		setMode := "PRAGMA journal_mode=" + journalMode
		for index, settings := range [][]string{{setMode}, {setMode}, {setExclusive, setMode}, {setMode, "PRAGMA schema_version", setExclusive}} {
			for _, transaction := range failedTransactions {
				if journalMode == "wal" || index < 3 {
					cases = append(cases, &settlementCase{
						failedTransaction: transaction, database: fmt.Sprintf("%s-%s-%d-%s", prefix, journalMode, index, transaction.name),
						journalMode: journalMode, isExclusive: index >= 2, settings: settings, startsWithWriter: index > 0,
					})
				}
			}
		}
	}
	return cases
}

func (c *settlementCase) prepareCommit(t *testing.T) {
	vacuumSettings := map[string][]string{"shrink": {"PRAGMA auto_vacuum=FULL"}, "truncation": {"PRAGMA auto_vacuum=INCREMENTAL"}}[c.name]
	c.writer.expectOutput(t, c.absent, slices.Concat(vacuumSettings, c.settings, c.setup, []string{c.query})...)
	if !c.isExclusive {
		c.idle.expectOutput(t, c.absent, c.settings[0], c.query)
		if c.journalMode == "wal" {
			c.reader.expectOutput(t, c.absent, "BEGIN", c.query)
		}
	}
	c.writer.expectOutput(t, c.stored, slices.Concat([]string{"BEGIN"}, c.statements, []string{c.query})...)
}

func (e executor) readStatus(t *testing.T) (status volume.Status) {
	t.Helper()
	output, err := e("PRAGMA picket_status")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	return status
}

func (c *settlementCase) checkConnections(t *testing.T, isStored bool) {
	expected, connections := c.absent, []executor{c.idle, c.writer}
	if isStored {
		expected = c.stored
	}
	if c.startsWithWriter {
		slices.Reverse(connections)
	}
	if c.isExclusive {
		connections = connections[:1]
	}
	for _, connection := range connections {
		connection.expectOutput(t, expected, c.query)
		connection.expectOutput(t, "ok", "PRAGMA picket_check_connection")
	}
	// A truncation has the outcome of its transaction.
	c.writer.expectOutput(t, fmt.Sprint(c.writer.readStatus(t).Size), "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
	if c.journalMode == "wal" && !c.isExclusive {
		c.reader.expectCode(t, sqlclient.CodeIOError, "PRAGMA shrink_memory", c.query, "CREATE TABLE stale(value)")
		c.reader.expectOutput(t, expected, "SAVEPOINT cleanup", "ROLLBACK", c.query)
		connections = append(connections, c.reader)
	}
	for index, connection := range connections {
		connection.expectOutput(t, fmt.Sprint(index+1), "CREATE TABLE IF NOT EXISTS later(value)", "INSERT INTO later VALUES (zeroblob(9000))", "SELECT count(*) FROM later")
	}
	for _, connection := range connections {
		connection.expectOutput(t, "ok", "PRAGMA wal_checkpoint", "PRAGMA integrity_check")
		connection.expectOutput(t, "")
	}
	c.writer.expectOutput(t, "ok", "PRAGMA picket_drop_cache", "PRAGMA integrity_check")
	c.writer.expectOutput(t, expected, "DROP TABLE later", c.query)
	c.writer.expectOutput(t, "")
}

// A subtest's 80 settlements have 10 s for all their round trips through this process's proxies, so no other test or subtest settles beside them.
func TestNextTransactionSettlesUnknownOutcome(t *testing.T) {
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5")
	// Each subtest waits 10 s for its commits to fail, so they all run at once, whatever -parallel says.
	var subtests sync.WaitGroup
	defer subtests.Wait()
	var settlementMutex sync.Mutex
	for _, clientInterface := range interfaces {
		for _, isStored := range []bool{false, true} {
			name := fmt.Sprintf("%s-stored-%t", clientInterface, isStored)
			proxies, configPath := cluster.StartMessageProxies()
			cases := listSettlementCases(name)
			superseded := *cases[0]
			superseded.database += "-superseded"
			cases = append(cases, &superseded)
			var databases []string
			for _, c := range cases {
				databases = append(databases, c.database, c.database, c.database)
			}
			executors, logPath := startExecutors(t, cluster, clientInterface, configPath, databases)
			for index, c := range cases {
				c.writer, c.idle, c.reader = executors[3*index], executors[3*index+1], executors[3*index+2]
			}
			subtests.Go(func() {
				t.Run(name, func(t *testing.T) {
					failCommits(t, cases, proxies, isStored)
					if logPath != "" {
						checkFailureLog(t, logPath, len(cases))
					}
					settlementMutex.Lock()
					runConcurrently(t, cases[:len(cases)-1], func(t *testing.T, c *settlementCase) { c.checkConnections(t, isStored) })
					settlementMutex.Unlock()
					checkSuccessorEndsOwner(t, cluster, &superseded)
				})
			})
		}
	}
}

// failCommits leaves each case's record on no node, or with isStored on two nodes that are part of every later majority.
func failCommits(t *testing.T, cases []*settlementCase, proxies []*harness.MessageProxy, isStored bool) {
	runConcurrently(t, cases, func(t *testing.T, c *settlementCase) { c.prepareCommit(t) })
	// A failed commit's last attempt can reach a proxy after COMMIT has returned, so its epoch stays refused.
	type databaseEpoch struct {
		name  string
		epoch uint64
	}
	var refusedEpochs sync.Map
	var haveCommitsFailed atomic.Bool
	for proxyIndex, proxy := range proxies {
		proxy.RewriteRequests(func(message wire.Message) {
			switch request := message.(type) {
			case *wire.Append:
				for index := 0; (proxyIndex >= 2 || !isStored) && index < len(request.Records); index++ {
					record := &request.Records[index]
					key := databaseEpoch{record.Name, record.Epoch}
					if !haveCommitsFailed.Load() {
						refusedEpochs.Store(key, true)
					}
					if _, isRefused := refusedEpochs.Load(key); isRefused {
						record.Generation = 0
					}
				}
			case *wire.Acquire, *wire.Seal:
				if proxyIndex >= 3 && haveCommitsFailed.Load() {
					request.(interface{ GetRoute() *wire.Route }).GetRoute().Generation = 0
				}
			}
		})
	}
	runConcurrently(t, cases, func(t *testing.T, c *settlementCase) {
		c.writer.expectCode(t, sqlclient.CodeIOError, "COMMIT")
		cause, _ := c.writer("PRAGMA picket_last_error")
		assert.Contains(t, cause, "is unknown")
	})
	haveCommitsFailed.Store(true)
}

func checkFailureLog(t *testing.T, path string, failureCount int) {
	log, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(log), wire.StatusStaleGeneration.Error())
	assert.Less(t, strings.Count(string(log), "\n"), failureCount/2)
}

// An owner with an unknown outcome does not renew its lease, so the successor needs no handover.
func checkSuccessorEndsOwner(t *testing.T, cluster *harness.Cluster, c *settlementCase) {
	successor := openConnection(t, cluster, c.database+"?lock_timeout=1m")
	successor.close()
	for _, connection := range []executor{c.idle, c.writer, c.idle} {
		connection.expectCode(t, sqlclient.CodeIOError, c.query)
		connection.expectCode(t, sqlclient.CodeIOError, "PRAGMA picket_check_connection")
	}
}
