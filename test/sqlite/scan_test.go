package sqlite_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// Keys in random order scatter the leaves over the file.
func TestScanOfFragmentedTreeReadsAhead(t *testing.T) {
	cluster := startCluster(t)
	runForEach(t, []string{"item(id INTEGER PRIMARY KEY, value)", "item(id PRIMARY KEY, value) WITHOUT ROWID"}, func(t *testing.T, table string) {
		connection := openConnection(t, cluster, "fragmented")
		connection.executeStatements("PRAGMA cache_size = 10", "DROP TABLE IF EXISTS item", "CREATE TABLE "+table,
			`WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM series WHERE i < 100000)
			INSERT INTO item SELECT i*i*7919 % 200003, zeroblob(60) FROM series`)
		getStatus := func() (status volume.Status) {
			require.NoError(t, json.Unmarshal([]byte(connection.executeStatements("PRAGMA picket_status")), &status))
			return status
		}
		for _, scan := range []string{"SELECT sum(length(value)) FROM item", "PRAGMA integrity_check"} {
			connection.executeStatements("PRAGMA picket_drop_cache")
			initialMissCount := getStatus().CacheMissCount
			connection.executeStatements(scan)
			status := getStatus()
			missCount, pageCount := status.CacheMissCount-initialMissCount, uint64(status.Size/4096)
			t.Logf("%s: %d misses in %d pages", scan, missCount, pageCount)
			require.Less(t, missCount, pageCount/5)
		}
	})
}
