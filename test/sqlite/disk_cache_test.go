package sqlite_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func saveDiskCacheConfig(cluster *harness.Cluster, directory string) (configPath string) {
	clientConfig := cluster.LoadClientConfig()
	clientConfig.MemoryBudgetMiB, clientConfig.CacheDirectory, clientConfig.CacheSizeMiB = 1, directory, 64
	return cluster.SaveClientConfig(clientConfig)
}

// findUnlinkedFile returns the path in /proc of the file that a process has open in directory.
func findUnlinkedFile(t *testing.T, processID int, directory string) string {
	t.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	require.NoError(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, directory) && strings.HasSuffix(target, " (deleted)") {
			return path
		}
	}
	t.Fatalf("process %d has no unlinked file in %s", processID, directory)
	return ""
}

func TestDiskCacheGivesOnlyCurrentRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"driver", "extension", "agent"}, func(t *testing.T, name string) {
		t.Parallel()
		const rowCount = 601
		directory, host := t.TempDir(), cluster.NewHost()
		options := harness.ClientOptions{Interface: harness.Interface(name), Database: name, ConfigPath: saveDiskCacheConfig(cluster, directory), Environment: host.Environment}
		if name == "agent" {
			options.Interface, options.Database = harness.Extension, name+"?share=host"
		}
		client := cluster.StartClientWithOptions(options)
		// The query reads one page for each row. It is repeated until the disk cache has served some, which a slow disk delays.
		expectVersion := func(version int) {
			t.Helper()
			var before, after struct {
				HitCount int `json:"disk_cache_hits"`
			}
			require.NoError(t, json.Unmarshal([]byte(client.MustExecute("PRAGMA cache_size=10", "PRAGMA picket_status")), &before))
			harness.WaitUntil(t, time.Minute, func() error {
				client.ExpectOutput(formatSeries(rowCount)+fmt.Sprintf("SELECT count(*) FROM series CROSS JOIN item ON id = 1 + i*257 %% %d WHERE version = %d", rowCount, version), fmt.Sprint(rowCount))
				require.NoError(t, json.Unmarshal([]byte(client.MustExecute("PRAGMA picket_status")), &after))
				if hitCount := after.HitCount - before.HitCount; hitCount < rowCount/2 {
					return fmt.Errorf("%d hits, expected %d", hitCount, rowCount/2)
				}
				return nil
			})
		}
		insertRows := formatSeries(rowCount) + "INSERT INTO item SELECT i, %d, randomblob(3000) FROM series"
		client.MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY, version, body)", fmt.Sprintf(insertRows, 1))
		expectVersion(1)
		cluster.MustRunPicket("db", "clone", name, name+"-clone")
		client.MustExecute("UPDATE item SET version = 2")
		expectVersion(2)

		cacheFile, err := os.OpenFile(findUnlinkedFile(t, cmp.Or(host.FindAgent(), client.GetProcessID()), directory), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = cacheFile.Write(make([]byte, 8<<20))
		require.NoError(t, cmp.Or(err, cacheFile.Close()))
		expectVersion(2)

		client.MustExecute("DELETE FROM item", "VACUUM", fmt.Sprintf(insertRows, 3))
		expectVersion(3)

		client.Pause()
		fillDatabase(cluster, name+"?lock_timeout=60s", "UPDATE item SET version = 4")
		client.Resume()
		_, err = client.Execute(countItems)
		require.Error(t, err)
		client.MustClose()
		expectVersion(4)

		client.MustClose()
		harness.WaitUntil(t, time.Minute, func() error { // The agent keeps an unused lease for a while.
			_, err := cluster.RunPicket("db", "delete", name)
			return err
		})
		cluster.MustRunPicket("db", "clone", name+"-clone", name)
		expectVersion(1)
		client.ExpectOutput("PRAGMA integrity_check", "ok")
	})
}

func TestDiskCacheInForkedChildAndInWrongDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/host.py"), harness.BuildExtension(t), "fork_with_disk_cache", "parent")
	command.Env = append(command.Env, "PICKET_CONFIG="+saveDiskCacheConfig(cluster, t.TempDir()))
	require.Empty(t, runCommand(t, command))

	err := openPoolWithConfig(t, saveDiskCacheConfig(cluster, cluster.ClientConfigPath), "parent").PingContext(t.Context())
	require.ErrorContains(t, err, "cache_directory")
}
