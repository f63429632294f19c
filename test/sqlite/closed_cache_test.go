package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestCachedBlocksAfterAnOpenWithoutWrite(t *testing.T) {
	t.Parallel()
	const rowCount, scanItems = 200, "SELECT count(*) FROM item WHERE value != ''"
	cluster := startCluster(t)
	runForEach(t, []string{"reader", "other-process"}, func(t *testing.T, name string) {
		owner := newDriverExecutor(t, cluster.ClientConfigPath, name)
		countFetchedBlocks := func() uint64 {
			owner.expectOutput(t, fmt.Sprint(rowCount), scanItems)
			defer owner.expectOutput(t, "")
			return owner.readStatus(t).FetchedBlockCount
		}
		owner.expectOutput(t, "", createItems, insertItems("item", rowCount, 3000))
		countFetchedBlocks()
		require.Zero(t, countFetchedBlocks(), "fetched blocks after a close and an open")

		visitor := newDriverExecutor(t, cluster.ClientConfigPath, name+"?mode=ro")
		if name == "other-process" {
			visitor = cluster.StartClient(harness.Driver, name).Execute
		}
		visitor.expectOutput(t, "1", "SELECT min(id) FROM item")
		visitor.expectOutput(t, "")
		var violation error
		if blockCount := countFetchedBlocks(); blockCount > 0 {
			violation = fmt.Errorf("the scan has fetched %d blocks, expected 0", blockCount)
		}
		if name == "reader" {
			require.NoError(t, violation)
		} else {
			knownbug.ExpectFailure(t, "another process's open that writes nothing discards the cached blocks of a closed database", violation)
		}
	})
}
