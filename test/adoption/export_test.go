package adoption

import (
	"database/sql"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestExportDestination(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	client := cluster.StartClient(harness.Driver, "orders")
	client.MustExecute(createTable)
	client.MustClose()

	t.Run("a new file is private and a replaced one keeps its mode", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "export")
		expectMode := func(expected fs.FileMode, arguments ...string) {
			cluster.MustRunPicket(append([]string{"db", "export", "orders"}, arguments...)...)
			info, err := os.Stat(arguments[0])
			require.NoError(t, err)
			expectEqual(t, "mode of the export", info.Mode(), expected)
		}
		expectMode(0o600, path)
		expectMode(0o600, path+".new", "--overwrite")
		require.NoError(t, os.Chmod(path, 0o664))
		expectMode(0o664, path, "--overwrite")
	})

	t.Run("a file with an idle connection is refused", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "export")
		pool, err := sql.Open("sqlite3", path)
		require.NoError(t, err)
		require.NoError(t, pool.Ping())
		expectPicketError(t, cluster, fmt.Sprintf("process %d has", os.Getpid()), "db", "export", "orders", path, "--overwrite")
		require.NoError(t, pool.Close())
	})

	t.Run("a killed export leaves no file", func(t *testing.T) {
		directory := t.TempDir()
		proxies, configPath := cluster.StartMessageProxies()
		matchesAll := func(wire.Message) bool { return true }
		for _, proxy := range proxies[1:] {
			proxy.Hold(matchesAll)
		}
		export := cluster.NewCommand(harness.BuildPicket(t), "db", "export", "orders", filepath.Join(directory, "export"), "--config", configPath)
		require.NoError(t, export.Start())
		proxies[1].WaitUntilHeld(t, matchesAll)
		require.NoError(t, export.Process.Kill())
		require.ErrorContains(t, export.Wait(), "killed")
		expectEqual(t, "count of the files and the directory", len(describeDirectory(t, directory)), 1)
	})
}
