package adoption

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestSkipExistingSkipsOnlyCompletedImports(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	directory := t.TempDir()
	for _, name := range []string{"imported", "outdated", "opened", "new"} {
		createCrashedSource(t, filepath.Join(directory, name), []string{"", "-wal"}, []string{"PRAGMA journal_mode=WAL", createTable, insertRows(1, 10000)})
	}
	cluster.MustRunPicket("db", "import", directory, "--pattern", "*ted")
	runSQLite(t, filepath.Join(directory, "outdated"), "UPDATE item SET text = printf('%0200d', 0) WHERE id = 9000")
	client := cluster.StartClient(harness.Driver, "opened")
	client.ExpectOutput("PRAGMA journal_mode=WAL", "wal")
	client.MustClose()

	_, err := cluster.RunPicket("db", "import", directory, "--skip-existing")
	for _, expected := range []string{"exit status 1", "Imported 1, skipped 1, failed 2", `differs from the file: "opened"`, `differs from the file: "outdated"`} {
		expectError(t, err, expected)
	}
	cluster.StartClient(harness.Driver, "outdated").ExpectOutput(selectRows, formatRows(10000))
}

func isCommitOfContent(request wire.Message) bool {
	appendRequest, isAppend := request.(*wire.Append)
	return isAppend && len(appendRequest.Records[0].Record.Payload) > 0 && appendRequest.Records[0].Record.Size > 0
}

func TestClusterFreesTheSpaceOfAKilledImport(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--nodes", "3", "--monitors", "1", "--groups", "8", "--lease", "1s")
	path := filepath.Join(t.TempDir(), "source")
	runSQLite(t, path, createTable, insertRows(1, 6000))
	cluster.KillImport(path, "committed", harness.IsCheckpointOfContent)
	cluster.KillImport(path, "abandoned", isCommitOfContent)
	require.NotEmpty(t, cluster.ListShardFiles("abandoned"))

	waitForNoShardFiles(t, cluster, "abandoned")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		output, err := cluster.NewCommand(harness.BuildPicket(t), "db", "list").CombinedOutput()
		if strings.Contains(string(output), "abandoned") {
			return fmt.Errorf("the list is %q, expected no note about the abandoned import", output)
		}
		return err
	})
	expectPicketError(t, cluster, "does not exist", "db", "info", "abandoned")
	cluster.StartClient(harness.Driver, "committed").ExpectOutput(selectRows, formatRows(6000))
}
