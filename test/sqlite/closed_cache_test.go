package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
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
		require.Zero(t, countFetchedBlocks(), "fetched blocks after the other open")

		writer := cluster.StartClient(harness.Driver, name)
		writer.MustExecute("UPDATE item SET value = upper(value) || 'changed'")
		writer.MustClose()
		owner.expectOutput(t, fmt.Sprint(rowCount), "SELECT count(*) FROM item WHERE value LIKE '%changed'")
	})
}
