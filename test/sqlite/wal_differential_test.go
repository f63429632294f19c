package sqlite_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var walSeedCount = flag.Int("wal-differential.seeds", 8, "the number of seeds of TestWALMatchesLocalFile")

// Each connection has a private WAL index. This compares what SQLite otherwise derives from the shared one: snapshots, also of cursors that
// outlast a commit, SQLITE_BUSY_SNAPSHOT, data_version, each invalidation of the page cache, and the frame counts of checkpoints and of the WAL hook.
func TestWALMatchesLocalFile(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), compileC(t, getSourcePath("test/sqlite/testdata/wal_differential.c"))
	host := cluster.NewHost()
	for seed := range *walSeedCount * 3 / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			localPath, uri := filepath.Join(t.TempDir(), "local.db"), fmt.Sprintf("file:seed-%d?vfs=picket", seed)
			if seed >= *walSeedCount {
				uri += "&share=host"
			}
			t.Log(runCommand(t, host.NewCommand(programPath, harness.BuildExtension(t), localPath, uri, fmt.Sprint(seed), "6000")))
		})
	}
}
