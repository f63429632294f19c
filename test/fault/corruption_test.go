package fault

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The tests in this file use three nodes, so that each node is a replica of everything.

// foldedMegabytes is a size at which a database's first checkpoint writes the stripe files directly.
const foldedMegabytes = 4

func listStripeFiles(t *testing.T, node *harness.Server, database string) []string {
	t.Helper()
	hash := sha256.Sum256([]byte(database))
	paths, _ := filepath.Glob(fmt.Sprintf("%s/shards/files/%x-*", node.GetPath(""), hash[:16])) // The pattern is well-formed.
	if len(paths) < len(damageKinds) {
		t.Fatalf("%s has %d stripe files of %q, expected at least %d", node.Name, len(paths), database, len(damageKinds))
	}
	return paths
}

func waitForCounter(t *testing.T, node *harness.Server, name string, minimum uint64) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if value := node.FetchCounter(name); value < minimum {
			return fmt.Errorf("%s has %s = %d, expected at least %d", node.Name, name, value, minimum)
		}
		return nil
	})
}

// verifyWithEachPeerPaused makes node 0 a part of every majority, and one of two candidates for every read.
func verifyWithEachPeerPaused(cluster *harness.Cluster, data *dataset) {
	for _, peer := range cluster.ListNodes()[1:] {
		peer.Pause()
		data.verifyRows()
		peer.Resume()
	}
}

// removePeerShards leaves node 0 with the only copy of every stripe.
func removePeerShards(t *testing.T, cluster *harness.Cluster) {
	for _, peer := range cluster.ListNodes()[1:] {
		peer.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(peer.GetPath(""), "shards")))
	}
	cluster.Start()
}

func TestDamagedStripeFilesAreRepairedOnReadAndByScrubber(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 3, "--lease", "2s")
	node := cluster.GetNode(0)
	readData := createDataset(t, cluster, "read", foldedMegabytes*rowsPerMegabyte)
	scrubbedData := createDataset(t, cluster, "scrubbed", foldedMegabytes*rowsPerMegabyte)
	waitUntilHealthy(t, cluster)
	kinds := slices.Sorted(maps.Keys(damageKinds))
	for _, data := range []*dataset{readData, scrubbedData} {
		for index, path := range listStripeFiles(t, node, data.name) {
			require.NoError(t, damageKinds[kinds[index%len(kinds)]](path))
		}
	}
	initialScrubbedBytes := node.FetchCounter("scrubbed_bytes")

	verifyWithEachPeerPaused(cluster, readData)
	if node.FetchCounter("shard_lost_blocks", "shard_lowered_versions") == 0 {
		t.Error("no read reached a damaged block")
	}
	waitForCounter(t, node, "repair_pulled_bytes", 1)

	// One pass verifies at least the content of both databases.
	waitForCounter(t, node, "scrubbed_bytes", initialScrubbedBytes+2*foldedMegabytes*rowsPerMegabyte*4096)
	waitUntilHealthy(t, cluster)
	removePeerShards(t, cluster)
	readData.verifyRows()
	scrubbedData.verifyRows()
}

func TestDamagedLogIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 3, "--lease", "1s")
	node := cluster.GetNode(0)
	for _, directory := range []string{"locks/commits", "shards/log"} {
		for _, kind := range slices.Sorted(maps.Keys(damageKinds)) {
			t.Logf("%s: %s", directory, kind)
			// The first rows are in the shard log, and the last only in the commit log.
			data := createDataset(t, cluster, strings.ReplaceAll(directory+"/"+kind, " ", "-"), 50)
			writer := data.startClient()
			for range 20 {
				require.NoError(t, data.appendRows(writer, 1))
			}
			writer.Kill()
			node.Kill()
			for _, path := range listFiles(t, filepath.Join(node.GetPath(""), directory)) {
				if strings.HasSuffix(path, ".segment") {
					require.NoError(t, damageKinds[kind](path))
				}
			}
			cluster.Start()
			verifyWithEachPeerPaused(cluster, data)
			waitUntilHealthy(t, cluster)
			removePeerShards(t, cluster)
			data.verifyRows()
			waitUntilHealthy(t, cluster)
		}
	}
}

func TestBadBlockOnEveryReplicaGivesErrorThatNamesStripe(t *testing.T) {
	t.Parallel()
	const damagedRow = 500
	cluster := startDiskTestCluster(t, 3)
	data := createDataset(t, cluster, "orders", foldedMegabytes*rowsPerMegabyte)
	waitUntilHealthy(t, cluster)
	marker := fmt.Appendf(nil, "row-%07d-", damagedRow)
	for _, node := range cluster.ListNodes() {
		for _, path := range listStripeFiles(t, node, data.name) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.Replace(content, marker, bytes.ToUpper(marker), 1), 0o600))
		}
	}
	reader := data.startClient()
	// Each row has its own page. They follow the schema, the root and one interior page, in stripes of 16 pages.
	expected := fmt.Sprintf("stripe %d", (damagedRow+2)/16)
	output, err := reader.Execute(fmt.Sprintf("SELECT content FROM item WHERE id = %d", damagedRow))
	if sqlclient.GetCode(err) != sqlclient.CodeIOError || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the read returned %.20q and error %v, expected SQLITE_IOERR with %q", output, err, expected)
	}
	reader.ExpectOutput("SELECT count(*) FROM item WHERE id < 400 AND content = "+contentExpression, "399")
}
