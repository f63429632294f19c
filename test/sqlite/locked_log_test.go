package sqlite_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// Python's exception says only that the database is locked.
func TestLockedOpenLogsOwner(t *testing.T) {
	t.Parallel()
	const program = `
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
sqlite3.connect("file:orders?vfs=picket&lock_timeout=0", uri=True).execute("PRAGMA user_version")
`
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Extension, "orders")
	owner.MustExecute(createItems)
	output, err := cluster.NewCommand(harness.RequirePython(t), "-c", program, harness.BuildExtension(t)).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, fmt.Sprintf("level=WARN.*locked by another owner: process %d ", owner.GetProcessID()), string(output))
}
