package backup

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func (s faultySite) mustRunBackup(subcommand string, arguments ...string) []result {
	s.t.Helper()
	results, err := s.tryBackup(s.server.intactURL, subcommand, arguments...)
	require.NoError(s.t, err)
	return results
}

// checkRestore fails unless a restore of "orders" gives the content that the cluster has.
func (s faultySite) checkRestore(endpointURL string) error {
	path := filepath.Join(s.t.TempDir(), "restored.db")
	_, err := s.tryBackup(endpointURL, "restore", "orders", "--output", path)
	if err == nil && hashFile(s.t, path) != s.hashDatabase("orders") {
		return errStaleRestore
	}
	return err
}

var errStaleRestore = errors.New("the restore has succeeded with another state")

func (s faultySite) waitForRestore() {
	s.t.Helper()
	harness.WaitUntil(s.t, harness.DefaultTimeout, func() error { return s.checkRestore(s.server.intactURL) })
}

// startLog returns a service that has stored a point of "orders", and a later commit in its log.
func (s faultySite) startLog() service {
	s.executeAndClose("orders", createTable, insertRows(10))
	running := s.startService()
	running.waitForMetric("passes", func(count float64) bool { return count > 0 })
	s.waitForAnnouncements()
	s.executeAndClose("orders", insertRows(1))
	running.waitForMetric("log_bundles", func(count float64) bool { return count > 0 })
	s.waitForRestore()
	return running
}

func (s service) stop() {
	require.NoError(s.t, s.Process.Signal(syscall.SIGTERM))
	require.NoError(s.t, s.Wait())
}

func TestUnsupportedBucketIsRefused(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	for _, subcommands := range [][][]string{{{"create"}}, {{"create"}, {"run"}, {"prune", "--retain", "0s"}}} {
		for selected, expected := range map[fault]string{unsortedListing: "not sorted", ignoredCondition: "ignores conditional writes"} {
			s.server.setFaults(func(objectRequest) fault { return selected })
			for _, arguments := range subcommands {
				_, err := s.tryBackup(s.server.faultyURL, arguments[0], arguments[1:]...)
				require.ErrorContains(t, err, expected)
			}
		}
		s.mustRunBackup("create")
	}
}

// Only the order shows that a listing is complete, and which point is the newest.
func TestKnownBugBucketWithUnsortedListingsIsRefused(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.server.setFaults(func(objectRequest) fault { return unsortedListing })
	_, err := s.tryBackup(s.server.faultyURL, "create")
	knownbug.ExpectFailure(t, "a bucket with conditional writes is refused for the order of its listings", err)
}

func TestFalseAbsenceNeitherShortensARestoreNorMisleadsAPrune(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.startLog().stop()
	s.server.setFaults(func(request objectRequest) fault {
		if strings.Contains(request.key, "/log/") {
			return plainNotFound
		}
		return noFault
	})
	require.ErrorContains(t, s.checkRestore(s.server.faultyURL), "404")
	hideDirectory := func(suffix string) {
		s.server.setFaults(func(request objectRequest) fault {
			if query := request.URL.Query(); strings.HasSuffix(query.Get("prefix"), suffix) || query.Has("start-after") {
				return emptyListing
			}
			return noFault
		})
	}
	hideDirectory("production/log/")
	require.ErrorContains(t, s.checkRestore(s.server.faultyURL), "omitted objects")

	// By its name, this layer is years old. A prune that sees no point takes it for abandoned.
	layerKey := s.server.listKeys(".part")[0]
	oldKey := regexp.MustCompile(`-[0-9a-f]{16}-`).ReplaceAllString(layerKey, "-0000000050000000-")
	s.server.editObjects(func(objects map[string][]byte) { objects[oldKey] = objects[layerKey] })
	hideDirectory("/points/")
	_, err := s.tryBackup(s.server.faultyURL, "prune", "--retain", "1h")
	require.ErrorContains(t, err, "omitted objects")
	require.NotEmpty(t, s.server.listKeys(oldKey))

	var downloadCount atomic.Int32
	s.server.setFaults(func(request objectRequest) fault {
		if strings.HasSuffix(request.key, ".part") && downloadCount.Add(1) == 1 {
			return cutBody
		}
		return unsortedListing
	})
	require.NoError(t, s.checkRestore(s.server.faultyURL))
}

func TestDelayedFirstPointHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	manifestPattern := regexp.MustCompile(`/points/[0-9a-f]{16}$`)
	var manifestCount atomic.Int32
	arrivals, releases := make(chan struct{}, 2), []chan struct{}{make(chan struct{}), make(chan struct{})}
	s.server.setFaults(func(request objectRequest) fault {
		if request.Method == http.MethodPut && manifestPattern.MatchString(request.key) {
			if index := manifestCount.Add(1) - 1; index < 2 {
				arrivals <- struct{}{}
				<-releases[index]
			}
		}
		return noFault
	})
	var commands [2]sync.WaitGroup
	for index := range commands {
		commands[index].Go(func() { _, _ = s.tryBackup(s.server.faultyURL, "create") })
		<-arrivals
	}
	close(releases[0])
	commands[0].Wait()
	s.executeAndClose("orders", insertRows(1))
	s.mustRunBackup("create")
	close(releases[1])
	commands[1].Wait()
	require.NoError(t, s.checkRestore(s.server.intactURL))
}

func TestRepeatedMarkerAndUnreadableBundleBlockNoRestore(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("idle", createTable)
	s.server.setFaults(func(request objectRequest) fault {
		if strings.HasSuffix(request.key, ".stored") {
			return repeatedWrite
		}
		return noFault
	})
	s.startLog().stop()
	s.mustRunBackup("create", "--full")
	s.server.setFaults(func(request objectRequest) fault {
		if strings.HasPrefix(request.key, "production/log/") {
			return cutBody
		}
		return noFault
	})
	require.NoError(t, s.checkRestore(s.server.faultyURL))

	s.mustRunBackup("prune", "--retain", "0s")
	s.server.repeatWrites()
	require.NotEmpty(t, s.server.listKeys("production/log/"))
	s.mustRunBackup("verify")
	s.mustRunBackup("prune", "--retain", "1h")
	require.Empty(t, s.server.listKeys("production/log/"))
}

func TestWriterDeletesItsManifestOnlyFromAnotherBackup(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	s.mustRunBackup("create")
	other := faultySite{new(*s.site), s.server}
	other.url = "s3://backups/other"
	other.mustRunBackup("create")
	// createWithFault injects it into the reads of the descriptor that follow the write of a manifest.
	createWithFault := func(injectFault func() fault) (manifestKey string) {
		var writtenKey atomic.Pointer[string]
		s.server.setFaults(func(request objectRequest) fault {
			if request.Method == http.MethodPut && strings.Contains(request.key, "/points/") {
				writtenKey.Store(&request.key)
			} else if writtenKey.Load() != nil && strings.HasSuffix(request.key, bucket.DescriptorKey) {
				return injectFault()
			}
			return noFault
		})
		s.executeAndClose("orders", insertRows(1))
		_, err := s.tryBackup(s.server.faultyURL, "create")
		require.ErrorContains(t, err, bucket.ErrReplaced.Error())
		return *writtenKey.Load()
	}
	// A concurrent prune can already have deleted the earlier points.
	require.NotEmpty(t, s.server.listKeys(createWithFault(func() fault { return flippedBit })))
	require.NoError(t, s.checkRestore(s.server.intactURL))
	require.Empty(t, s.server.listKeys(createWithFault(func() fault {
		s.server.editObjects(func(objects map[string][]byte) {
			objects["production/"+bucket.DescriptorKey] = objects["other/"+bucket.DescriptorKey]
		})
		return noFault
	})))
}

func TestCreateAfterAnUndoAddsAPoint(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.startLog().stop()
	flags := []string{"orders", "--overwrite", formatTimeFlag(s.mustRunBackup("list", "orders")[0].Time)}
	s.mustRunBackup("restore", flags...)
	s.mustRunBackup("create")
	require.NoError(t, s.checkRestore(s.server.intactURL))
}

func TestServiceReplacesWhatTheBucketHasLost(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"production/log/", ".part", "/points/"} {
		t.Run(strings.ReplaceAll(text, "/", ""), func(t *testing.T) {
			t.Parallel()
			s := startFaultySite(t)
			running := s.startLog()
			keys := s.server.listKeys(text)
			s.server.editObjects(func(objects map[string][]byte) {
				for _, key := range keys {
					delete(objects, key)
				}
			})
			s.waitForRestore()
			require.Positive(t, running.fetchMetric("failures"))
		})
	}
}

func TestArchivedLayerMakesTheServiceUnhealthyUntilANewBase(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	running := s.startLog()
	archivedKeys, release := s.server.listKeys(".part"), make(chan struct{})
	s.server.setFaults(func(request objectRequest) fault {
		if request.Method == http.MethodGet && slices.Contains(archivedKeys, request.key) {
			return archived
		} else if request.Method == http.MethodPut && strings.HasSuffix(request.key, ".part") {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return noFault
	})
	running.waitForMetric("healthy", func(isHealthy float64) bool { return isHealthy == 0 })
	close(release)
	running.waitForMetric("healthy", func(isHealthy float64) bool { return isHealthy == 1 })
	require.NoError(t, s.checkRestore(s.server.faultyURL))
}

func TestCreateAndPruneDoNotRelyOnADamagedLayer(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable, insertRows(100))
	s.mustRunBackup("create")
	intactFlag := formatTimeFlag(time.Now())
	s.executeAndClose("orders", insertRows(1))
	s.expectStatuses(s.mustRunBackup("create"), "orders increment")
	key := s.server.listKeys(".part")[1]
	s.server.editObjects(func(objects map[string][]byte) { objects[key][20] ^= 1 })
	_, err := s.tryBackup(s.server.intactURL, "prune", "--retain", "0s")
	require.ErrorContains(t, err, filepath.Base(key))
	s.mustRunBackup("restore", "orders", "--to", "intact", intactFlag)
	s.expectStatuses(s.mustRunBackup("create", "--prefix", "orders"), "orders base")
	s.mustRunBackup("prune", "--retain", "0s")
	s.mustRunBackup("verify")
	require.NoError(t, s.checkRestore(s.server.intactURL))
}

// The test exchanges the directory at the URL, as a mount does.
func TestServiceWritesOnlyToItsOwnDirectory(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	running := s.startService()
	running.waitForMetric("passes", func(count float64) bool { return count > 0 })
	s.waitForAnnouncements()
	require.NoError(t, errors.Join(os.Rename(s.directory, s.directory+".mounted"), os.Mkdir(s.directory, 0o700)))
	for range 2 {
		objects, failureCount := s.listObjects(), running.fetchMetric("failures")
		s.executeAndClose("orders", insertRows(1))
		running.waitForMetric("failures", func(count float64) bool { return count >= failureCount+2 })
		require.Equal(t, objects, s.listObjects())
		s.runBackup("create") // Another backup replaces the empty directory.
	}
	require.NoError(t, errors.Join(os.Rename(s.directory, s.directory+".other"), os.Rename(s.directory+".mounted", s.directory)))
	running.waitUntilCurrent()
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
}

func TestServicesOfABackupAndItsCopyEachTakeAllDatabases(t *testing.T) {
	t.Parallel()
	const databaseCount = 16
	s, sourceDirectory := startSite(t), t.TempDir()
	for index := range databaseCount {
		require.NoError(t, os.WriteFile(filepath.Join(sourceDirectory, fmt.Sprint(index)), nil, 0o600))
	}
	s.MustRunPicket("db", "import", sourceDirectory)
	s.runBackup("create")
	require.NoError(t, os.CopyFS(s.directory+".copy", os.DirFS(s.directory)))
	s.startService().waitUntilCurrent()
	s.url += ".copy"
	second := s.startService()
	second.waitForMetric("passes", func(count float64) bool { return count > 0 })
	require.InDelta(t, databaseCount, second.fetchMetric("assigned_databases"), 0)
}

func TestServiceOfAnEmptiedClusterStoresNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.runBackup("create")
	objects := s.listObjects()
	for _, server := range slices.Concat(s.ListNodes(), s.ListMonitors()) {
		server.Kill()
		server.Wipe()
	}
	s.Start()
	running := s.startService()
	running.waitForMetric("failures", func(count float64) bool { return count > 0 })
	s.executeAndClose("orders", createTable, insertRows(1))
	running.stop()
	require.Equal(t, objects, s.listObjects())
}

func TestLagIsUnknownUntilEachDatabaseIsCompared(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	s.mustRunBackup("create")
	s.executeAndClose("orders", insertRows(1))
	release := make(chan struct{})
	s.server.setFaults(func(request objectRequest) fault {
		if strings.Contains(request.key, "/points/") {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return noFault
	})
	running := s.startService()
	running.waitForMetric("assigned_databases", func(count float64) bool { return count == 1 })
	require.True(t, math.IsInf(running.fetchMetric("lag_seconds"), 1))
	close(release)
	running.waitUntilCurrent()
	require.NoError(t, s.checkRestore(s.server.intactURL))
}

func TestSuperuserGivesNewFilesToTheOwnerOfTheBackup(t *testing.T) {
	t.Parallel()
	const ownerID = 65534
	directory := t.TempDir()
	objects, err := bucket.Open("file://" + directory)
	require.NoError(t, err)
	require.NoError(t, objects.CreateObject(t.Context(), "picket-backup", nil))
	if err := os.Chown(filepath.Join(directory, "picket-backup"), ownerID, ownerID); err != nil {
		harness.SkipTest(t, "only the superuser can change an owner: %v", err)
	}
	require.NoError(t, objects.CreateObject(t.Context(), "a/b/c", nil))
	for _, key := range []string{"a", "a/b", "a/b/c"} {
		info, err := os.Stat(filepath.Join(directory, key))
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, key)
	}
}

func TestCreateAdvisesNoDeletionOfAnUnreadableSeries(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("deleted", createTable)
	s.mustRunBackup("create")
	s.MustRunPicket("db", "delete", "deleted")
	s.server.setFaults(func(request objectRequest) fault {
		if request.Method == http.MethodGet && strings.Contains(request.key, "/points/") {
			return cutBody
		}
		return noFault
	})
	_, err := s.tryBackup(s.server.faultyURL, "create")
	require.ErrorContains(t, err, "cannot read the object")
	require.NotContains(t, err.Error(), "delete the objects")
}
