package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestUncachedReadsWithResizedReadCache(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	runBench(t, cluster, "--prefix kept --keep --databases 1 --rows 20000")
	for _, node := range cluster.ListNodes() {
		node.ChangeNodeConfig(func(changed *config.Node) { changed.ReadCacheMiB = 0.25 })
	}
	for _, node := range cluster.ListNodes() {
		harness.WaitUntil(t, time.Minute, func() error {
			if size := node.FetchCounter("shard_read_cache_bytes"); size != 256<<10 {
				return fmt.Errorf("shard_read_cache_bytes is %d, expected 256 KiB", size)
			}
			return nil
		})
	}
	for _, path := range cluster.ListShardFiles("kept-0") {
		// A fold may have removed the file.
		if file, err := os.Open(path); err == nil {
			require.NoError(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
	report := runBench(t, cluster, "--prefix kept --reuse --databases 1 --rows 20000 --workload cold")
	require.Positive(t, report.NodeCounters["shard_file_reads"])
}
