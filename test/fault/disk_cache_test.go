package fault

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/volatiledisk"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// enableDiskCache gives all processes with that configuration one directory of persistent caches.
func enableDiskCache(t *testing.T, configPath string) {
	t.Helper()
	clientConfig, err := config.LoadClient(configPath)
	require.NoError(t, err)
	clientConfig.CacheDirectory, clientConfig.CacheSizeMiB, clientConfig.HasPersistentCache = t.TempDir(), 64, true
	require.NoError(t, config.Save(configPath, clientConfig))
}

func requireDiskCacheHits(t *testing.T, events []*history.Event) {
	t.Helper()
	statusCount := 0
	for _, event := range events {
		if event.DiskCacheHitCount > 0 {
			statusCount++
		}
	}
	t.Logf("statuses_with_disk_cache_hits=%d", statusCount)
	require.Positive(t, statusCount, "the results of PRAGMA picket_status with hits in the disk cache")
}

// cachedRowCount rows take one block each.
const cachedRowCount = 1000

// cachedServer is an app server with a persistent cache on a disk that can lose power.
type cachedServer struct {
	t       *testing.T
	cluster *harness.Cluster
	host    *harness.Host
	disk    *volatiledisk.Disk
	path    string
	options harness.ClientOptions
}

func (s *cachedServer) startClient(uriParameters string) *harness.Client {
	options := s.options
	options.Database += uriParameters
	return s.cluster.StartClientWithOptions(options)
}

// expectSum reads each row, and returns the number of blocks that the connection's open has fetched from the nodes.
func (s *cachedServer) expectSum(client *harness.Client, expected int) (fetchedCount int) {
	s.t.Helper()
	client.ExpectOutput("SELECT sum(value) FROM item", fmt.Sprint(expected))
	var status struct {
		FetchedCount int `json:"fetched_blocks"`
	}
	require.NoError(s.t, json.Unmarshal([]byte(client.MustExecute("PRAGMA picket_status")), &status))
	return status.FetchedCount
}

// listProcesses returns client and the agent, if there is one.
func (s *cachedServer) listProcesses(client *harness.Client) []int {
	return []int{client.GetProcessID(), cmp.Or(s.host.FindAgent(), client.GetProcessID())}
}

func killProcesses(processIDs []int) {
	for _, processID := range processIDs {
		_ = syscall.Kill(processID, syscall.SIGKILL) // It may be listed twice.
	}
}

// expectWarmStart has other owners change 3 rows, and starts processes until one finds all other rows on the disk. A slow disk can delay that.
func (s *cachedServer) expectWarmStart(name, uriParameters string, sum *int, endProcess func(*harness.Client)) {
	s.t.Helper()
	harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
		client := s.startClient(uriParameters)
		client.MustExecute("PRAGMA picket_warm_cache")
		endProcess(client)
		other := s.cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name + "?lock_timeout=60s"})
		other.MustExecute("UPDATE item SET value = value + 1 WHERE id IN (1, 500, 900)")
		other.MustClose()
		*sum += 3
		client = s.startClient(uriParameters)
		defer client.MustClose()
		client.MustExecute("PRAGMA picket_warm_cache")
		if fetchedCount := s.expectSum(client, *sum); fetchedCount > cachedRowCount/20 {
			return fmt.Errorf("%d blocks were fetched after a change of 3 rows", fetchedCount)
		}
		return nil
	})
}

func TestPersistentCacheIsWarmAndNeverStale(t *testing.T) {
	t.Parallel()
	cluster := startDiskTestCluster(t, 3, "--lease", "2s")
	for _, name := range []string{"driver", "extension", "agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &cachedServer{t: t, cluster: cluster, host: cluster.NewHost(), path: t.TempDir()}
			s.disk = volatiledisk.Mount(t, s.path, 128<<20)
			clientConfig := cluster.LoadClientConfig()
			clientConfig.MemoryBudgetMiB, clientConfig.CacheDirectory, clientConfig.CacheSizeMiB, clientConfig.HasPersistentCache = 1, filepath.Join(s.path, "cache"), 64, true
			s.options = harness.ClientOptions{Interface: harness.Interface(name), Database: name + "?lock_timeout=60s", ConfigPath: cluster.SaveClientConfig(clientConfig), Environment: s.host.Environment}
			if name == "agent" {
				s.options.Interface, s.options.Database = harness.Extension, s.options.Database+"&share=host"
			}
			s.runEvents(name)
		})
	}
}

func (s *cachedServer) runEvents(name string) {
	t := s.t
	fillTable := func(value int) {
		client := s.cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name + "?lock_timeout=60s"})
		client.MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY, value, body)", fmt.Sprintf(
			"WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < %d) INSERT INTO item SELECT i, %d, zeroblob(3000) FROM series", cachedRowCount, value))
		client.MustClose()
	}
	// checkSum uses a new process, which keeps no file open afterwards.
	checkSum := func(uriParameters string, expected int) {
		client := s.startClient(uriParameters)
		s.expectSum(client, expected)
		client.MustExecute("PRAGMA picket_warm_cache")
		killProcesses(s.listProcesses(client))
	}
	runWhenFree := func(arguments ...string) {
		harness.WaitUntil(t, time.Minute, func() error {
			_, err := s.cluster.RunPicket(arguments...)
			return err
		})
	}
	fillTable(0)
	s.cluster.MustRunPicket("snapshot", "create", name, "zero")
	sum := 0
	s.expectWarmStart(name, "", &sum, (*harness.Client).MustClose)
	s.expectWarmStart(name, "", &sum, func(client *harness.Client) {
		processIDs := s.listProcesses(client)
		volatiledisk.CutPower([]*volatiledisk.Disk{s.disk}, func() { killProcesses(processIDs) })
		s.disk.RestorePower(1)
	})

	// The power fails with updated slots in flight, and later the directory returns to that state.
	client, imagePath := s.startClient(""), filepath.Join(t.TempDir(), "image")
	client.MustExecute("PRAGMA picket_warm_cache", "UPDATE item SET value = value + 1")
	sum += cachedRowCount
	s.expectSum(client, sum)
	processIDs := s.listProcesses(client)
	runCommand(t, "cp", "--archive", filepath.Join(s.path, "cache"), imagePath)
	volatiledisk.CutPower([]*volatiledisk.Disk{s.disk}, func() { killProcesses(processIDs) })
	s.disk.RestorePower(0.5)
	checkSum("", sum)
	s.expectWarmStart(name, "&mode=ro", &sum, func(client *harness.Client) { killProcesses(s.listProcesses(client)) })
	runCommand(t, "cp", "--archive", "--no-target-directory", imagePath, filepath.Join(s.path, "cache"))
	checkSum("&mode=ro", sum)

	runWhenFree("snapshot", "restore", name, "zero")
	checkSum("&mode=ro", 0)
	s.cluster.MustRunPicket("snapshot", "delete", name, "zero")
	runWhenFree("db", "delete", name)
	fillTable(7)
	checkSum("", 7*cachedRowCount)

	runWhenFree("db", "delete", name)
	s.options.Database = "other-" + s.options.Database
	client = s.startClient("")
	client.MustExecute("SELECT count(*) FROM sqlite_schema")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		paths, err := filepath.Glob(filepath.Join(s.path, "cache", "*", "*"))
		if len(paths) > 0 {
			return fmt.Errorf("%w: %v", os.ErrExist, paths)
		}
		return err
	})
	killProcesses(s.listProcesses(client))
}
