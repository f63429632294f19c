package adoption

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The nodes stand for an older release: they decode a block read as a request of an unknown type.
func TestNewClientOnOldNodesNamesTheUpgrade(t *testing.T) {
	t.Parallel()
	const expected = "upgrade every monitor and node before any client"
	picketPath := harness.BuildPatchedProgram(t, "./cmd/picket", harness.Patch{
		Path: "internal/transport/server_connection.go", Function: "handleFrame",
		Statement: "if wire.Type(received.payload[0]) == new(wire.ReadBlocks).GetType() { received.payload[0] = 120 }",
	})
	cluster := harness.StartClusterWithProgram(t, picketPath, "--nodes", "3", "--monitors", "1", "--groups", "8")
	writer := cluster.StartClient(harness.Driver, "orders")
	writer.MustExecute(createTable)
	writer.MustClose()

	for _, clientInterface := range []harness.Interface{harness.Driver, harness.Extension} {
		_, err := cluster.StartClient(clientInterface, "orders").Execute(selectRows)
		expectError(t, err, expected)
	}
	shell := cluster.NewCommand(harness.RequireTool(t, "sqlite3"), ":memory:",
		".log stdout", ".load "+harness.BuildExtension(t), ".open file:orders?vfs=picket", "SELECT 1")
	log, err := shell.Output()
	require.ErrorContains(t, err, "exit status")
	require.Contains(t, strings.ReplaceAll(string(log), "\n(266) picket: ", ""), expected)
}
