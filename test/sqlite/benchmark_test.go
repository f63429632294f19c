package sqlite_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// BenchmarkCommit compares a small commit on an open connection with one that opens and closes its own.
func BenchmarkCommit(b *testing.B) {
	cluster := harness.StartCluster(b)
	for _, journalMode := range journalModes {
		for idleCount, policy := range []string{"connection-per-request", "open-connection"} {
			b.Run(journalMode+"/"+policy, func(b *testing.B) {
				pool := openPool(b, cluster, b.Name()+"?_journal_mode="+journalMode)
				pool.SetMaxIdleConns(idleCount)
				_, err := pool.Exec(createItems + ";" + insertItems("item", 40_000, 1000)) // Covers every shard.
				require.NoError(b, err)
				for b.Loop() {
					_, err := pool.Exec("INSERT INTO item(value) VALUES (hex(randomblob(50)))")
					require.NoError(b, err)
				}
			})
		}
	}
}
