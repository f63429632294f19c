package sqlite_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// smallBudgetMiB leaves the cache almost no room for the neighbors of misses.
const smallBudgetMiB = 4

type readCounts struct {
	MissCount         int `json:"cache_misses"`
	FetchCount        int `json:"fetches"`
	FetchedBlockCount int `json:"fetched_blocks"`
}

// countColdReads runs statement in a new process, with the streaming read-ahead alone. Each miss is a round trip that it waits for.
func countColdReads(t *testing.T, cluster *harness.Cluster, budgetMiB int, database, statement, expected string) (counts readCounts) {
	t.Helper()
	clientConfig := cluster.LoadClientConfig()
	clientConfig.MemoryBudgetMiB = budgetMiB
	client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Extension, Database: database + "?run_ahead=0", ConfigPath: cluster.SaveClientConfig(clientConfig)})
	client.ExpectOutput(statement, expected)
	require.NoError(t, json.Unmarshal([]byte(client.MustExecute("PRAGMA picket_status")), &counts))
	client.MustClose()
	t.Logf("%s: %+v", statement, counts)
	return counts
}

func formatSeries(count int) string {
	return fmt.Sprintf("WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM series WHERE i < %d) ", count)
}

func fillDatabase(cluster *harness.Cluster, database string, statements ...string) {
	client := cluster.StartClient(harness.Extension, database)
	client.MustExecute(statements...)
	client.MustClose()
}

func TestScanThroughIndexPrefetchesRows(t *testing.T) {
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		fillDatabase(cluster, journalMode, "PRAGMA journal_mode="+journalMode, createItems, insertItems("item", 1000, 100),
			"CREATE TABLE event(id INTEGER PRIMARY KEY, key, value)",
			formatSeries(40000)+"INSERT INTO event SELECT i, i*7919 % 40009, zeroblob(900) FROM series", "CREATE INDEX by_key ON event(key)")
		for _, order := range []string{"ASC", "DESC"} {
			const rowCount = 2000
			scan := fmt.Sprintf("SELECT sum(length(value)) FROM (SELECT value FROM event WHERE key BETWEEN 9000 AND 30000 ORDER BY key %s LIMIT %d)", order, rowCount)
			counts := countColdReads(t, cluster, smallBudgetMiB, journalMode, scan, fmt.Sprint(rowCount*900))
			require.Less(t, counts.MissCount, rowCount/10)
			require.Less(t, counts.FetchCount, rowCount/4)
			require.Less(t, counts.FetchedBlockCount, rowCount*3/2)
		}
		counts := countColdReads(t, cluster, smallBudgetMiB, journalMode, "SELECT length(value) FROM event WHERE key = 7919", "900")
		require.Less(t, counts.FetchedBlockCount, 12)
	})
}

func TestOverflowChainIsFetchedAtOnce(t *testing.T) {
	cluster := startCluster(t)
	for valueSize, rowCount := range map[int]int{10_000: 4001, 100_000: 401} {
		const readCount = 200
		database := fmt.Sprint("blobs", valueSize)
		fillDatabase(cluster, database, createItems, formatSeries(rowCount)+fmt.Sprintf("INSERT INTO item SELECT i, randomblob(%d) FROM series", valueSize))
		query := formatSeries(readCount) + fmt.Sprintf("SELECT sum(length(hex(value))) FROM series CROSS JOIN item ON id = 1 + i*i*7919 %% %d", rowCount)
		counts := countColdReads(t, cluster, smallBudgetMiB, database, query, fmt.Sprint(2*readCount*valueSize))
		require.Less(t, counts.MissCount, readCount*12/10)
		require.Less(t, counts.FetchedBlockCount, readCount*(2*valueSize/4096+8))
	}
}

func TestFirstWideTransactionFetchesNeighbors(t *testing.T) {
	cluster := startCluster(t)
	fillDatabase(cluster, "wide", createItems, insertItems("item", 12007, 900))
	update := formatSeries(300) + "UPDATE item SET value = upper(value) WHERE id IN (SELECT i*i*7919 % 12007 FROM series)"
	require.Less(t, countColdReads(t, cluster, 0, "wide", update, "").MissCount, 60)
	query := formatSeries(300) + "SELECT count(value) FROM series CROSS JOIN item ON id = i*i*7919 % 12007"
	require.Less(t, countColdReads(t, cluster, 0, "wide", query, "300").MissCount, 75)
}

// The previous owner has closed the database, so only the replicas know the hot pages. The database has too many extents to be fetched whole.
func TestNewOwnerFetchesHotPages(t *testing.T) {
	cluster := startCluster(t)
	update := formatSeries(200) + "UPDATE item SET value = CAST(randomblob(8) || zeroblob(3000) AS BLOB) WHERE id IN (SELECT i*149 FROM series)"
	fillDatabase(cluster, "hot", createItems, formatSeries(30000)+"INSERT INTO item SELECT i, zeroblob(3008) FROM series")
	fillDatabase(cluster, "hot", update)
	counts := countColdReads(t, cluster, 0, "hot", update, "")
	require.Less(t, counts.MissCount, 30)
	require.Less(t, counts.FetchedBlockCount, 400)
}

func TestJoinPrefetchesInnerRows(t *testing.T) {
	const rowCount = 1500
	cluster := startCluster(t)
	fillDatabase(cluster, "joined", createItems, insertItems("item", 20011, 900),
		"CREATE TABLE other(id INTEGER PRIMARY KEY, value)", "INSERT INTO other SELECT * FROM item",
		"CREATE TABLE purchase(id INTEGER PRIMARY KEY, note, item_id, other_id)",
		formatSeries(rowCount)+"INSERT INTO purchase SELECT i, zeroblob(60), 1 + i*7919 % 20011, 1 + i*6007 % 20011 FROM series",
		"CREATE TABLE link(item_id, rank, note, PRIMARY KEY(rank, item_id)) WITHOUT ROWID", "INSERT INTO link SELECT item_id, id, note FROM purchase",
		"CREATE VIRTUAL TABLE bounds USING rtree(id, min_x, max_x, min_y, max_y)", "INSERT INTO bounds SELECT item_id, id % 40, id % 40, id / 40, id / 40 FROM purchase")
	for join, lookupCount := range map[string]int{
		"purchase CROSS JOIN item ON item.id = item_id": rowCount,
		"link CROSS JOIN item ON item.id = item_id":     rowCount,
		"bounds CROSS JOIN item USING (id)":             rowCount,
		"purchase CROSS JOIN item ON item.id = item_id CROSS JOIN other ON other.id = other_id AND other.value IS NOT NULL": 2 * rowCount,
	} {
		counts := countColdReads(t, cluster, smallBudgetMiB, "joined", "SELECT count(item.value) FROM "+join, fmt.Sprint(rowCount))
		require.Less(t, counts.MissCount, lookupCount/2)
		require.Less(t, counts.FetchedBlockCount, lookupCount*5/2)
	}
	const queryCount = 300
	lookups := formatSeries(queryCount) + fmt.Sprintf("SELECT count(value) FROM series CROSS JOIN purchase ON purchase.id = 1 + i*i*577 %% %d CROSS JOIN item ON item.id = item_id", rowCount)
	counts := countColdReads(t, cluster, smallBudgetMiB, "joined", lookups, fmt.Sprint(queryCount))
	require.Less(t, counts.FetchCount-counts.MissCount, queryCount/20, "prefetches for joins of single rows")
}

func TestScanFetchesOnlyItsOwnTable(t *testing.T) {
	const pageCount = 1000
	cluster := startCluster(t)
	fillDatabase(cluster, "interleaved", createItems, "CREATE TABLE summary(id INTEGER PRIMARY KEY, value)",
		"CREATE TRIGGER add_summary AFTER INSERT ON item BEGIN INSERT INTO summary VALUES (new.id, zeroblob(500)); END",
		formatSeries(8*pageCount)+"INSERT INTO item SELECT i, zeroblob(3900) FROM series")
	for _, order := range []string{"ASC", "DESC"} {
		scan := fmt.Sprintf("SELECT count(value) FROM (SELECT value FROM summary ORDER BY id %s LIMIT -1 OFFSET 1)", order)
		counts := countColdReads(t, cluster, 0, "interleaved", scan, fmt.Sprint(8*pageCount-1))
		require.Less(t, counts.MissCount, pageCount/20)
		require.Less(t, counts.FetchedBlockCount, pageCount*3/2)
	}
}

// In each case a table leaf has the rows of several entries of one index leaf: of the same key, or of other keys.
func TestScanThroughIndexFollowsEntriesThatShareLeaves(t *testing.T) {
	const pageSize = 16384
	cluster := startCluster(t)
	for _, table := range []struct {
		database, key           string
		valueSize, maxMissCount int
	}{
		{"runs", "iif(i % 600 < 40, 7, 8 + i / 40)", 800, 70},
		{"cycles", "i % 300", 400, 25},
	} {
		fillDatabase(cluster, table.database, fmt.Sprint("PRAGMA page_size=", pageSize), "CREATE TABLE event(id INTEGER PRIMARY KEY, key, value)",
			formatSeries(60000)+fmt.Sprintf("INSERT INTO event SELECT i, %s, zeroblob(%d) FROM series", table.key, table.valueSize), "CREATE INDEX by_key ON event(key)")
		for _, order := range []string{"ASC", "DESC"} {
			query := fmt.Sprintf("SELECT max(length(value)) FROM (SELECT value FROM event WHERE key = 7 ORDER BY id %s LIMIT -1 OFFSET 1)", order)
			counts := countColdReads(t, cluster, 16, table.database, query, fmt.Sprint(table.valueSize))
			assert.Less(t, counts.MissCount/(pageSize/4096), table.maxMissCount, "%s, %s", table.database, order)
		}
	}
}
