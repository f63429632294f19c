package fault

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// Random faults leave another copy of each record within the next majority, so they do not show a missing catch-up.
func TestTakeoverFindsCommitOnCaughtUpNode(t *testing.T) {
	t.Parallel()
	withoutCatchUp := harness.BuildPatchedProgram(t, "./cmd/picket", harness.Patch{
		Path: "internal/node/logcopy.go", Function: "copyDatabase", Statement: "return nil",
	})
	for name, test := range map[string]struct {
		picketPath string
		wipesDisk  bool
		expected   string
	}{
		"wiped disk": {harness.BuildPicket(t), true, "2"},
		"old disk":   {harness.BuildPicket(t), false, "2"},
		// These two show that the result depends on the catch-up.
		"wiped disk without the catch-up": {withoutCatchUp, true, "1"},
		"old disk without the catch-up":   {withoutCatchUp, false, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartClusterWithProgram(t, test.picketPath, "--nodes", "5", "--groups", "1", "--monitors", "1", "--lease", "2s")
			successor := takeOverAfterDiskLoss(t, cluster, test.wipesDisk, test.picketPath != withoutCatchUp)
			successor.ExpectOutput("SELECT count(*) FROM item", test.expected)
		})
	}
}

// takeOverAfterDiskLoss commits the second of two rows on one replica and both standbys, and replaces that
// replica's disk. It returns a client that cannot reach the standbys, so only the catch-up can give it the row.
func takeOverAfterDiskLoss(t *testing.T, cluster *harness.Cluster, wipesDisk, hasCatchUp bool) *harness.Client {
	data := createDataset(t, cluster, "orders", 1)
	var nodeIndexes []int // The three replicas, and then the standbys.
	for _, member := range cluster.GetNode(0).FetchMap().Groups[0].Members {
		nodeIndexes = append(nodeIndexes, int(member.Node)-1)
	}
	startClient := func(unreachableIndexes []int, isHeld func(wire.Message) bool) *harness.Client {
		proxies, configPath := cluster.StartMessageProxies()
		for index, proxy := range proxies {
			proxy.Hold(func(message wire.Message) bool {
				_, isShardWrite := message.(*wire.WriteShard) // A checkpoint would make the record unnecessary.
				return isShardWrite || slices.Contains(unreachableIndexes, index) && isHeld(message)
			})
		}
		return cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Extension, Database: data.name, ConfigPath: configPath})
	}
	node := cluster.GetNode(nodeIndexes[0])
	replaceDisk := node.Wipe
	if !wipesDisk {
		replaceDisk = copyDisk(t, node)
	}

	writer := startClient(nodeIndexes[1:3], func(message wire.Message) bool {
		_, isAppend := message.(*wire.Append)
		return isAppend
	})
	require.NoError(t, data.appendRows(writer, 1))
	writer.Kill()
	node.Kill()
	replaceDisk()
	cluster.Start() // It returns when every node votes.
	// Without the catch-up the record keeps two copies, and the cluster stays degraded.
	if hasCatchUp {
		waitUntilHealthy(t, cluster)
	}
	return startClient(nodeIndexes[3:], func(wire.Message) bool { return true })
}
