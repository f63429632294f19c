package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

type service struct {
	*exec.Cmd
	t              *testing.T
	metricsAddress string
}

func (s *site) startService(flags ...string) service {
	host, _, err := net.SplitHostPort(s.GetNode(0).LoadNodeConfig().ListenAddress)
	require.NoError(s.t, err)
	address := harness.ChooseListenAddress()
	command := s.NewCommand(harness.BuildPicket(s.t), s.listArguments("run", append(flags, "--metrics-address", address, "--listen-address", host+":0")...)...)
	var output bytes.Buffer
	command.Env, command.Stderr = append(command.Env, s.variables...), &output
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		if _ = command.Wait(); s.t.Failed() {
			s.t.Log(output.String())
		}
		require.NotContains(s.t, output.String(), "DATA RACE")
	})
	return service{command, s.t, address}
}

// fetchMetric returns -1 if the service does not export name.
func (s service) fetchMetric(name string) float64 {
	response, err := http.Get("http://" + s.metricsAddress + "/metrics")
	if err != nil {
		return -1
	}
	defer func() { _ = response.Body.Close() }()
	page, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	match := regexp.MustCompile(`\npicket_backup_` + name + ` (\S+)`).FindSubmatch(page)
	if match == nil {
		return -1
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(s.t, err)
	return value
}

func (s service) waitForMetric(name string, isExpected func(float64) bool) {
	s.t.Helper()
	harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
		if value := s.fetchMetric(name); value < 0 || !isExpected(value) {
			return fmt.Errorf("%s is %v", name, value)
		}
		return nil
	})
}

// waitUntilCurrent waits until the lag says that the backup has every earlier commit.
func (s service) waitUntilCurrent() {
	s.t.Helper()
	startTime := time.Now()
	harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
		if maxLag, lag := time.Since(startTime).Seconds(), s.fetchMetric("lag_seconds"); lag < 0 || lag > maxLag {
			return fmt.Errorf("the lag is %v s, expected at most %v s", lag, maxLag)
		}
		return nil
	})
}

func TestServiceThatStartsInAnOutageOutlastsIt(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(10))
	s.runBackup("create")
	s.executeAndClose("orders", insertRows(10))
	s.Stop()
	started := s.startService()
	// Failed rounds are at least 1 s apart, so each periodic task has run by then.
	started.waitForMetric("failures", func(count float64) bool { return count >= 7 })
	require.Zero(t, started.fetchMetric("healthy"))
	s.Start()
	started.waitUntilCurrent()
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
}

func TestServicesDivideTheDatabasesAndTakeOver(t *testing.T) {
	t.Parallel()
	const databaseCount = 24
	s := startSite(t)
	sourceDirectory := t.TempDir()
	for index := range databaseCount {
		require.NoError(t, os.WriteFile(filepath.Join(sourceDirectory, strconv.Itoa(index)), nil, 0o600))
	}
	s.MustRunPicket("db", "import", sourceDirectory)
	first, second := s.startService(), s.startService()
	first.waitForMetric("assigned_databases", func(count float64) bool {
		return count > 0 && count < databaseCount && count+second.fetchMetric("assigned_databases") == databaseCount
	})
	require.NoError(t, first.Process.Kill())
	second.waitForMetric("assigned_databases", func(count float64) bool { return count == databaseCount })
	second.waitUntilCurrent()
	require.Len(t, s.runBackup("verify"), databaseCount)
	require.NotContains(t, harness.MustRunCommand(t, s.NewCommand("sh", "-c", `"$0" db list 2>&1`, harness.BuildPicket(t))), "picket-backup")

	rules, err := os.ReadFile(filepath.Join(harness.GetRootDirectory(), "deploy", "backup-alerts.yml"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`picket_backup_(\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.GreaterOrEqual(t, second.fetchMetric(match[1]), 0.0, match[0])
	}
	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.Wait())
}

func TestServiceOutlastsAnAbsentBucketAndErasesADeletedDatabase(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("deleted", createTable)
	s.executeAndClose("orders", createTable, insertRows(100))
	running := s.startService("--retain", "1ms")
	running.waitForMetric("passes", func(count float64) bool { return count >= 2 })
	require.NoError(t, os.Rename(s.directory, s.directory+".absent"))
	running.waitForMetric("healthy", func(isHealthy float64) bool { return isHealthy == 0 })
	s.executeAndClose("orders", insertRows(1))
	s.MustRunPicket("db", "delete", "deleted")
	require.NoError(t, os.Rename(s.directory+".absent", s.directory))
	running.waitUntilCurrent()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if entries, err := os.ReadDir(filepath.Join(s.directory, "series")); len(entries) != 1 {
			return fmt.Errorf("the backup has %d series, expected 1: %w", len(entries), err)
		}
		return nil
	})
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
}

// Commit number N sets one row to N, so N determines every row. The rows of consecutive commits are in different stripes.
func TestPointsBesideCommitsAndFaultsAreExactStates(t *testing.T) {
	t.Parallel()
	const rowCount, stride = 9000, 4001
	s := startSite(t, "--nodes", "5")
	s.executeAndClose("orders", "PRAGMA journal_mode=WAL", createTable, "ALTER TABLE item ADD version DEFAULT 0", insertRows(rowCount))
	running := s.startService()
	// startTimes has the start of each commit's first attempt, and an element for the initial state.
	startTimes := []time.Time{{}}
	var acknowledgedCount atomic.Int64
	// minVersions has the commits that each completed command must cover, by its end.
	minVersions := map[time.Time]int64{}
	for _, injectFault := range []func(){s.GetNode(1).Kill, func() { s.Start() }, func() { require.NoError(t, running.Process.Kill()) }} {
		owner := s.StartClient(harness.Driver, "orders?lock_timeout=60s")
		owner.MustExecute("SELECT count(*) FROM sqlite_schema")
		var commits, commands errgroup.Group
		commits.Go(func() error {
			for version := acknowledgedCount.Load() + 1; ; version = acknowledgedCount.Add(1) + 1 {
				if len(startTimes) == int(version) {
					startTimes = append(startTimes, time.Now())
				}
				if _, err := owner.Execute(fmt.Sprintf("UPDATE item SET version = %d, value = randomblob(990) WHERE id = %d", version, version*stride%rowCount+1)); err != nil {
					return err
				}
			}
		})
		commands.Go(func() error {
			for range 3 {
				minVersion := acknowledgedCount.Load()
				if _, err := s.RunPicket(s.listArguments("create")...); err != nil {
					return err
				}
				minVersions[time.Now()] = minVersion
			}
			return nil
		})
		injectFault()
		require.NoError(t, commands.Wait())
		owner.Kill()
		_ = commits.Wait() // The next owner repeats the commit that has failed.
	}
	var versions []int64
	for limit, minVersion := range minVersions {
		output := harness.MustRunCommand(t, harness.NewCommand(t, harness.RequireTool(t, "sqlite3"), s.restoreFile(formatTimeFlag(limit)),
			"PRAGMA integrity_check", "SELECT max(version), sum(version) FROM item"))
		var version, sum int64
		_, err := fmt.Sscanf(output, "ok\n%d|%d", &version, &sum)
		require.NoError(t, err, output)
		overwritten := max(version-rowCount, 0)
		require.Equal(t, version*(version+1)/2-overwritten*(overwritten+1)/2, sum, "version %d lacks an earlier commit", version)
		require.GreaterOrEqual(t, version, minVersion)
		require.True(t, startTimes[version].Before(limit), "version %d is later than the requested time", version)
		versions = append(versions, version)
	}
	slices.Sort(versions)
	require.GreaterOrEqual(t, len(slices.Compact(versions)), 3, "too few commits")
	s.runBackup("verify")
}

func TestServiceRecordsTheDeletionOfASnapshotWithoutAListing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	proxies, configPath := s.StartMessageProxies()
	s.startService("--config", configPath).waitUntilCurrent()
	s.waitForAnnouncements()
	for _, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			_, isListing := request.(*wire.ListLocks)
			return isListing
		})
	}
	// Unlike the command, this process outlasts the delivery of its report.
	require.NoError(t, s.connectCatalog().DeleteSnapshot(t.Context(), "orders", "nightly"))
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if !slices.ContainsFunc(s.runBackup("list"), func(listed result) bool { return listed.Label == "nightly" && listed.Deleted }) {
			return errors.New("the backup has not recorded the deletion")
		}
		return nil
	})
	for _, proxy := range proxies {
		proxy.Hold(func(wire.Message) bool { return false })
	}
	s.executeAndClose("orders", insertRows(1))
	s.waitUntilRestorable()
	s.MustRunPicket("db", "delete", "orders")
	s.runBackup("create")
	s.expectStatuses(s.runBackup("restore", "orders"), "orders restored")
}

func TestServiceRecordsTheDeletionOfADatabaseThatItHasNeverListed(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	addPointAndDelete := func() {
		s.executeAndClose("orders", createTable)
		s.runBackup("create")
		s.MustRunPicket("db", "delete", "orders")
	}
	addPointAndDelete()
	running := s.startService()
	running.waitForMetric("passes", func(count float64) bool { return count > 0 })
	require.NoError(t, running.Process.Signal(syscall.SIGSTOP))
	addPointAndDelete()
	require.NoError(t, running.Process.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if intervals := s.listIntervals(); !intervals[len(intervals)-1].Deleted {
			return errors.New("the backup has not recorded the second deletion")
		}
		return nil
	})
}

func TestServiceOutlastsTheServersOfItsConfiguration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runBackup("create")
	configuration, err := config.LoadClient(s.ClientConfigPath)
	require.NoError(t, err)
	first := s.GetNode(0)
	configuration.Nodes, configuration.Monitors = []string{first.LoadNodeConfig().ListenAddress}, nil
	configPath := s.SaveClientConfig(configuration)
	first.Kill()
	running := s.startService("--config", configPath)
	running.waitForMetric("failures", func(count float64) bool { return count > 0 })
	// Only the changed file names a running node.
	configuration.Nodes = []string{s.GetNode(1).LoadNodeConfig().ListenAddress}
	require.NoError(t, config.Save(configPath, configuration))
	running.waitUntilCurrent()
	// Only the map does.
	configuration.Nodes = []string{first.LoadNodeConfig().ListenAddress}
	require.NoError(t, config.Save(configPath, configuration))
	s.executeAndClose("orders", createTable)
	s.waitUntilRestorable()
}
