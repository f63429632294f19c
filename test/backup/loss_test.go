package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// loseAllNodes empties them, and accepts the loss.
func (s *site) loseAllNodes() {
	for _, node := range s.ListNodes() {
		node.Kill()
		node.Wipe()
	}
	_, err := s.RunPicket("cluster", "up", "--detach", "--dir", s.Directory, "--timeout", "1s")
	require.ErrorContains(s.t, err, "not ready")
	for _, arguments := range [][]string{{"node", "abandon", "node-0", "node-1", "node-2", "--force"}, {"status"}} {
		harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
			_, err := s.RunPicket(append(arguments, "--config", s.AdminConfigPath)...)
			return err
		})
	}
}

func TestAcceptedLossIsNotRecordedAsADeletion(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(10))
	s.runBackup("create")
	expected := s.hashDatabase("orders")
	s.loseAllNodes()
	s.expectError("the cluster may have lost it", "create")
	s.runBackup("prune", "--retain", "0s")
	s.expectStatuses(s.runBackup("restore", "--all"), "orders restored")
	require.Equal(t, expected, s.hashDatabase("orders"))

	s.runBackup("create")
	s.MustRunPicket("db", "delete", "orders")
	s.expectStatuses(s.runBackup("create"), "orders deleted")
}

func TestRestoreOfDisksIsALossOnlyForChangedDatabases(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("opened", createTable)
	s.executeAndClose("orders", createTable)
	s.runBackup("create")
	s.copyDisks("", ".saved")
	running := s.startService()
	running.waitUntilCurrent()
	s.executeAndClose("opened", "SELECT count(*) FROM item")
	s.executeAndClose("orders", insertRows(1))
	lostHash := s.waitUntilRestorable()
	// The monitors have had an election since the copy, so each position that the service stores is lost.
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := os.Stat(filepath.Join(s.directory, "history"))
		return err
	})
	running.stop()
	lostFlag := formatTimeFlag(time.Now())
	s.copyDisks(".saved", "")
	s.executeAndClose("orders", slices.Repeat([]string{insertRows(1)}, 10)...)
	s.runBackup("create")
	_, err := s.RunPicket(s.listArguments("prune", "--retain", "0s")...)
	require.ErrorContains(t, err, `"orders": the cluster may have lost commits`)
	require.NotContains(t, err.Error(), `"opened"`)
	require.Equal(t, lostHash, hashFile(t, s.restoreFile(lostFlag)))
}

func TestEmptiedClusterCannotWriteToItsBackup(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(10))
	s.executeAndClose("reopened", createTable, insertRows(10))
	s.runBackup("create")
	expected, objects := s.hashDatabase("reopened"), s.listObjects()
	for _, server := range slices.Concat(s.ListNodes(), s.ListMonitors()) {
		server.Kill()
		server.Wipe()
	}
	s.Start()
	s.executeAndClose("reopened", createTable)
	s.expectError("another cluster with the same certificates", "create")
	s.runBackup("prune", "--retain", "0s")
	require.Equal(t, objects, s.listObjects())
	s.expectStatuses(s.runBackup("restore", "--all", "--overwrite"), "orders restored", "reopened restored")
	require.Equal(t, expected, s.hashDatabase("reopened"))
}

// startSiteAfterALoss gives "orders" no point after the loss, as a damaged database gets none, but its snapshot does.
func startSiteAfterALoss(t *testing.T) *site {
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(10))
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	s.copyDisks("", ".saved")
	s.runBackup("create")
	s.copyDisks(".saved", "")
	s.expectStatuses(s.runBackup("create", "--prefix", catalog.Reference{Name: "orders", Label: "nightly"}.GetLockName()), "orders@nightly increment")
	return s
}

func TestDatabaseThatDoesNotCountAsDeletedKeepsItsSnapshots(t *testing.T) {
	t.Parallel()
	s := startSiteAfterALoss(t)
	s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
	s.expectError("the cluster may have lost it", "create")
	s.runBackup("prune", "--retain", "0s")
	s.expectStatuses(s.runBackup("restore", "orders"), "orders restored", "orders@nightly restored")
}

// The prefix stands for a service that has the snapshot in its share, and not the database.
func TestDeletionOfADatabaseIsRecordedBeforeThoseOfItsSnapshots(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	s.runBackup("create")
	s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
	s.expectStatuses(s.runBackup("create", "--prefix", catalog.Reference{Name: "orders", Label: "nightly"}.GetLockName()), "orders@nightly deleted")
	s.expectStatuses(s.runBackup("restore", "orders"), "orders restored", "orders@nightly restored")
}

// An application creates the name again between the deletion of a damaged database and its restore.
func TestReusedNameOfALostDatabaseKeepsItsSnapshotsForTheRetention(t *testing.T) {
	t.Parallel()
	s := startSiteAfterALoss(t)
	flag := formatTimeFlag(time.Now())
	s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
	s.executeAndClose("orders", createTable)
	s.runBackup("create")
	s.runBackup("prune", "--retain", "1h")
	s.expectStatuses(s.runBackup("restore", "orders", "--overwrite", flag), "orders restored", "orders@nightly restored")
	s.expectError("may have lost commits", "prune", "--retain", "0s")
	s.expectError("has erased snapshots", "restore", "orders", "--overwrite", flag)
}
