package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortIndexScanDoesNotFetchEveryRoot(t *testing.T) {
	t.Parallel()
	const tableCount, rowCount = 2000, 100
	cluster := startCluster(t)
	statements := []string{"BEGIN"}
	for index := range tableCount {
		statements = append(statements, fmt.Sprintf("CREATE TABLE table%d(value)", index))
	}
	fillDatabase(cluster, "tables", append(statements, "CREATE TABLE event(id INTEGER PRIMARY KEY, key, value)",
		formatSeries(10000)+"INSERT INTO event SELECT i, i*7919 % 10007, zeroblob(900) FROM series", "CREATE INDEX by_key ON event(key)", "COMMIT")...)
	// The first subquery evicts the schema's pages from the block cache.
	const evict = "SELECT (SELECT count(value) FROM event NOT INDEXED)"
	scan := fmt.Sprintf(", (SELECT count(value) FROM (SELECT value FROM event WHERE key > 0 ORDER BY key LIMIT %d))", rowCount)
	baseline := countColdReads(t, cluster, smallBudgetMiB, "tables", evict, "10000")
	counts := countColdReads(t, cluster, smallBudgetMiB, "tables", evict+scan, fmt.Sprint("10000|", rowCount))
	require.Less(t, counts.FetchedBlockCount-baseline.FetchedBlockCount, tableCount/2)
}
