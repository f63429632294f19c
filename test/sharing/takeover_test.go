package sharing_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// ignoreLeaseFailures keeps an owner from learning of a takeover by itself, as in the moment after its pause.
var ignoreLeaseFailures = harness.Patch{Path: enginePath + "database.go", Function: "notifyLeaseFailure", Statement: "if true { return }"}

// takeFromPausedOwner adds item 2.
func takeFromPausedOwner(cluster *harness.Cluster, owner *harness.Client) {
	owner.Pause()
	cluster.StartClient(harness.Driver, "orders?lock_timeout=60s").MustExecute(insertItem(2))
	owner.Resume()
}

func TestIdleConnectionLearnsOfATakeover(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, _ *harness.Host) {
		owner := cluster.StartClient(harness.Extension, "orders")
		owner.MustExecute(selectItems)
		takeFromPausedOwner(cluster, owner)
		waitForFlag(t, "a failed check", func() bool {
			_, err := owner.Execute("PRAGMA picket_check_connection")
			return err != nil
		})
	})
}

func TestWriteWithoutChangesNeedsTheLease(t *testing.T) {
	t.Parallel()
	extensionPath := harness.BuildPatchedExtension(t, ignoreLeaseFailures)
	cluster := harness.StartCluster(t, "--lease", "2s")
	scriptPath := harness.GetRootDirectory() + "/test/sharing/testdata/unchanged_writes.py"
	harness.MustRunCommand(t, cluster.NewCommand(harness.RequirePython(t), scriptPath, extensionPath))
}

func TestReacquisitionAfterAMoveOfSchemaPages(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	pooled, job := cluster.StartClient(harness.Extension, "orders?reacquire=1"), cluster.StartClient(harness.Extension, "orders?takeover=1")
	pooled.MustExecute("PRAGMA auto_vacuum=FULL", "CREATE TABLE item(id)", "CREATE VIRTUAL TABLE search USING fts5(text)", "CREATE TABLE filler AS SELECT zeroblob(100000)",
		"CREATE VIEW long AS SELECT '"+strings.Repeat("x", 10000)+"'", "DELETE FROM filler", "INSERT INTO search(search, rank) VALUES ('automerge', 8)")
	job.MustExecute(insertItem(1))
	job.MustClose()
	pooled.ExpectOutput(selectItems, "1")
}

func TestLastErrorHasTheCauseOfAFailedReacquisition(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	pooled, job := cluster.StartClient(harness.Extension, "orders?reacquire=1"), cluster.StartClient(harness.Driver, "orders?takeover=1")
	pooled.MustExecute("CREATE TABLE item(id)")
	job.MustExecute(insertItem(1))
	job.MustClose()
	cluster.MustRunPicket("db", "delete", "orders")
	for range 2 {
		expectError(t, pooled, sqlclient.CodeIOError, "must be closed", selectItems)
		require.Contains(t, pooled.MustExecute("PRAGMA picket_last_error"), "deleted or replaced")
	}
}

// The patch makes the handover precede the open's read of the schema.
func TestOpenNamesAHandoverThatClosesItsVolume(t *testing.T) {
	t.Parallel()
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage,
		harness.Patch{Path: enginePath + "reopen.go", Function: "trackSchema", Statement: "d.waitForFailure()"},
		harness.Patch{Path: enginePath + "injected.go", Declarations: `package engine; import "time"
			func (d *Database) waitForFailure() { for d.GetFailure() == nil { time.Sleep(time.Millisecond) } }`})
	cluster := harness.StartCluster(t)
	job := cluster.StartClient(harness.Driver, "orders?takeover=1")
	job.MustExecute("CREATE TABLE item(id)")
	job.MustClose()
	waitForOpen := startStatements(cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders?reacquire=1&owner_address=opener", ProgramPath: programPath}), selectItems)
	waitForFlag(t, "the opener's lease", func() bool {
		owner, _ := picket.GetOwner(t.Context(), "orders?config="+cluster.ClientConfigPath)
		return owner != nil && owner.Address == "opener"
	})
	job.MustExecute(insertItem(1))
	_, err := waitForOpen()
	require.ErrorContains(t, err, "handed over")
}

func TestCloseAfterATakeoverCountsAsALoss(t *testing.T) {
	t.Parallel()
	programPath := harness.BuildPatchedProgram(t, harness.ClientPackage, ignoreLeaseFailures)
	cluster := harness.StartCluster(t, "--lease", "2s")
	creator := cluster.StartClient(harness.Driver, "orders")
	creator.MustExecute("CREATE TABLE item(id)")
	creator.MustClose()
	owner := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders?takeover=1", ProgramPath: programPath})
	owner.MustExecute(selectItems)
	takeFromPausedOwner(cluster, owner)
	_ = owner.Close() // It may report the takeover.
	expectError(t, owner, sqlclient.CodeBusy, "", selectItems)
}
