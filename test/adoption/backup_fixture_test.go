package adoption

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	// fixtureBackupsName is the directory of a fixture that has one subdirectory for each of fixtureBackupSecrets.
	fixtureBackupsName  = "backups"
	fixtureBackupPrefix = "saved/"
)

// fixtureBackupSecrets maps each backup to the content of its --key-file, if it has one.
var fixtureBackupSecrets = map[string]string{"plain": "", "encrypted": strings.Repeat("fixture ", 4)}

// backupState is a state that each backup of a fixture can restore.
type backupState struct {
	Name string `json:"name"`
	// Flags select the state in `picket backup restore`.
	Flags    []string `json:"flags,omitempty"`
	RowCount int      `json:"row_count"`
}

// fixtureBackup is the URL and the flags of one backup.
type fixtureBackup []string

func listFixtureBackups(t *testing.T, cluster *harness.Cluster) (backups []fixtureBackup) {
	t.Helper()
	for name, secret := range fixtureBackupSecrets {
		directory := filepath.Join(cluster.Directory, fixtureBackupsName, name)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		backup := fixtureBackup{"file://" + directory}
		if secret != "" {
			keyPath := filepath.Join(t.TempDir(), "key")
			writeFile(t, keyPath, secret)
			backup = append(backup, "--key-file", keyPath)
		}
		backups = append(backups, backup)
	}
	return backups
}

func (b fixtureBackup) listArguments(subcommand string, arguments ...string) []string {
	return append(append([]string{"backup", subcommand}, b...), arguments...)
}

func (b fixtureBackup) checkState(t *testing.T, cluster *harness.Cluster, state backupState) error {
	t.Helper()
	path := filepath.Join(t.TempDir(), "restored")
	if _, err := cluster.RunPicket(append(b.listArguments("restore", state.Name, "--output", path), state.Flags...)...); err != nil {
		return err
	}
	if rows := strings.TrimSpace(runSQLite(t, path, selectRows)); rows != formatRows(state.RowCount) {
		return fmt.Errorf("%s restores %d rows for %+v, or other content", b[0], strings.Count(rows, "\n")+1, state)
	}
	return nil
}

// checkFixtureBackups restores every state, before and after it continues each backup with the databases of manifest.
func checkFixtureBackups(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	t.Helper()
	for _, backup := range listFixtureBackups(t, cluster) {
		cluster.MustRunPicket(backup.listArguments("verify")...)
		for _, state := range manifest.BackupStates {
			require.NoError(t, backup.checkState(t, cluster, state))
		}
		cluster.MustRunPicket(backup.listArguments("create", "--prefix", fixtureBackupPrefix)...)
		cluster.MustRunPicket(backup.listArguments("verify")...)
		for _, state := range manifest.BackupStates {
			if rowCount, exists := manifest.RowCounts[state.Name]; exists && len(state.Flags) == 0 {
				state.RowCount = rowCount
			}
			require.NoError(t, backup.checkState(t, cluster, state))
		}
	}
}

// writeBackups leaves full and incremental points, a snapshot, a deleted database, and commits that are only in the log.
func writeBackups(t *testing.T, cluster *harness.Cluster, manifest *fixtureManifest) {
	t.Helper()
	const name, deletedName = fixtureBackupPrefix + "orders", fixtureBackupPrefix + "deleted"
	backups := listFixtureBackups(t, cluster)
	createPoints := func() {
		for _, backup := range backups {
			cluster.MustRunPicket(backup.listArguments("create", "--prefix", fixtureBackupPrefix)...)
		}
	}
	// addState returns once the backups have the current state, so that its time precedes the present.
	addState := func(rowCount int) {
		for _, backup := range backups {
			harness.WaitUntil(t, harness.DefaultTimeout, func() error { return backup.checkState(t, cluster, backupState{Name: name, RowCount: rowCount}) })
		}
		manifest.BackupStates = append(manifest.BackupStates, backupState{name, []string{"--at", time.Now().UTC().Format(time.RFC3339Nano)}, rowCount})
	}
	executeOnce(cluster, name, createTable, insertRows(1, 300))
	executeOnce(cluster, deletedName, createTable, insertRows(1, 40))
	cluster.MustRunPicket("snapshot", "create", name, "first")
	createPoints()
	addState(300)
	executeOnce(cluster, name, insertRows(301, 350))
	cluster.MustRunPicket("db", "delete", deletedName)
	createPoints()
	addState(350)

	stopServices := startFixtureServices(t, cluster, backups)
	const lastRowCount = 355
	client := cluster.StartClient(harness.Driver, name)
	for id := 351; id <= lastRowCount; id++ {
		client.MustExecute(insertRows(id, id))
		addState(id)
	}
	client.MustClose()
	stopServices()
	for _, backup := range backups {
		var intervals []struct {
			Time    time.Time
			EndTime time.Time `json:"end_time"`
		}
		require.NoError(t, json.Unmarshal(cluster.MustRunPicket(backup.listArguments("list", name, "--json")...), &intervals))
		last := intervals[len(intervals)-1]
		require.True(t, last.EndTime.After(last.Time), "%s has no log after its last point", backup[0])
	}

	manifest.RowCounts[name], manifest.SnapshotRowCounts[name+"?snapshot=first"] = lastRowCount, 300
	manifest.BackupStates = append(manifest.BackupStates,
		backupState{name, nil, lastRowCount}, backupState{name, []string{"--snapshot", "first"}, 300}, backupState{deletedName, nil, 40})
}

func startFixtureServices(t *testing.T, cluster *harness.Cluster, backups []fixtureBackup) (stopServices func()) {
	t.Helper()
	host, _, err := net.SplitHostPort(cluster.GetNode(0).LoadNodeConfig().ListenAddress)
	require.NoError(t, err)
	var stops []func()
	for _, backup := range backups {
		service := cluster.NewCommand(harness.BuildPicket(t), backup.listArguments("run", "--prefix", fixtureBackupPrefix, "--listen-address", host+":0")...)
		require.NoError(t, service.Start())
		stops = append(stops, func() {
			require.NoError(t, service.Process.Signal(syscall.SIGTERM))
			require.NoError(t, service.Wait())
		})
	}
	for _, node := range cluster.ListNodes() {
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if count := len(harness.Fetch[*wire.BackupServiceList](node, &wire.ListBackupServices{}).Services); count < len(backups) {
				return fmt.Errorf("%s lists %d backup services, expected %d", node.Name, count, len(backups))
			}
			return nil
		})
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}
