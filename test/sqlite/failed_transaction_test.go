package sqlite_test

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// failedTransactionCases has the calls of programs around one failure, as testdata/failed_transaction.c reads them, and the stored values.
var failedTransactionCases = map[string]struct{ calls, stored string }{
	"rollback after commit":        {"BEGIN;1;!COMMIT;ROLLBACK;BEGIN;2;COMMIT;-ROLLBACK", "2"},
	"rollback after read":          {"BEGIN;1;!READ;ROLLBACK;2", "2"},
	"rollback after read and read": {"BEGIN;1;!READ;READ;/* A comment. */ rollback transaction;2", "2"},
	"rollback after write":         {"BEGIN;1;!READ;2;-ROLLBACK", "2"},
	"checked rollback":             {"BEGIN;1;!READ;?ROLLBACK;2", "2"},
	"begin without rollback":       {"BEGIN;1;!COMMIT;BEGIN IMMEDIATE;2;COMMIT", "2"},
	"repeated commit":              {"BEGIN;1;!COMMIT;-COMMIT;2", "2"},
	"savepoint after commit":       {"BEGIN;1;!COMMIT;SAVEPOINT a;2;RELEASE a", "2"},
	"repeated savepoint":           {"SAVEPOINT a;1;!READ;-ROLLBACK TO a;-RELEASE a;SAVEPOINT a;2;RELEASE a", "2"},
	"nested then commit":           {"BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TO a;SAVEPOINT b;-2;-BLOB;RELEASE b;-COMMIT;3", "3"},
	"nested then rollback":         {"BEGIN;1;SAVEPOINT a;!READ;-RELEASE a;-2;?ROLLBACK;3", "3"},
	"named rollback to":            {"BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TRANSACTION batch TO a;-2;ROLLBACK;3", "3"},
	"named rollback":               {"BEGIN;1;!READ;ROLLBACK TRANSACTION today;2", "2"},
	"nested then begin":            {"BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TRANSACTION TO a;BEGIN;2;COMMIT", "2"},
	"nested fails again":           {"BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TO a;!READ;-2;ROLLBACK;3", "3"},
	"write after release":          {"SAVEPOINT a;1;!RELEASE a;-BLOB;2", "2"},
	"repeated release":             {"SAVEPOINT a;1;!RELEASE a;-RELEASE a;2", "2"},
	"rollback after release":       {"SAVEPOINT a;1;!RELEASE a;ROLLBACK;BEGIN;2;COMMIT", "2"},
	"rollback to after release":    {"SAVEPOINT a;1;!RELEASE a;ROLLBACK TO a;2;RELEASE a", "2"},
	"savepoint after release":      {"SAVEPOINT a;1;!RELEASE a;SAVEPOINT a;2;RELEASE a", "2"},
	"replaced callback":            {"BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TO a;UNTRACE;ROLLBACK;2", "2"},
	"close":                        {"BEGIN;1;!READ", ""},
}

// buildOutageExtension returns an extension whose commits fail, and store nothing, while the file $OUTAGE_PATH exists.
// Its reads fail too if that file is not empty.
func buildOutageExtension(t *testing.T) string {
	t.Helper()
	buildPatches := func(path, function string, minSize int) []harness.Patch {
		directory := filepath.Dir(path)
		const source = `package %s; import "os"; func hasOutage() bool { info, err := os.Stat(os.Getenv("OUTAGE_PATH")); return err == nil && info.Size() >= %d }`
		return []harness.Patch{
			{Path: path, Function: function, Statement: "if hasOutage() { return quorum.ErrUnavailable }"},
			{Path: filepath.Join(directory, "injected_outage.go"), Declarations: fmt.Sprintf(source, filepath.Base(directory), minSize)},
		}
	}
	return harness.BuildPatchedExtension(t, slices.Concat(transientFailurePatches[:1],
		buildPatches("internal/client/volume/transaction.go", "Commit", 0), buildPatches("internal/client/engine/database.go", "CheckLease", 1))...)
}

// runWithOutages runs a program that starts and ends the outages of buildOutageExtension, and returns its output.
func runWithOutages(t *testing.T, cluster *harness.Cluster, programPath string, arguments ...string) string {
	t.Helper()
	command := cluster.NewCommand(programPath, arguments...)
	command.Env = append(command.Env, "PICKET_LOG=off", "SQLITE_USE_URI=1", "OUTAGE_PATH="+filepath.Join(t.TempDir(), "outage"))
	return strings.TrimSpace(runCommand(t, command))
}

func TestFailedTransactionStaysFailed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := buildOutageExtension(t)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/failed_transaction.c"))
	runCalls := func(t *testing.T, name, mode, setup, calls string) string {
		t.Helper()
		uri := fmt.Sprintf("file:%s?vfs=picket", url.PathEscape(name+mode+setup))
		return runWithOutages(t, cluster, programPath, extensionPath, uri, mode, setup, calls)
	}
	runForEach(t, []string{"plain", "traced", "legacy", "attached"}, func(t *testing.T, setup string) {
		for _, mode := range journalModes {
			for name, test := range failedTransactionCases {
				require.Equal(t, test.stored, runCalls(t, name, mode, setup, test.calls), "%s in mode %s", name, mode)
			}
		}
	})
	t.Run("code", func(t *testing.T) {
		var violation error
		if code := runCalls(t, "code", "delete", "plain", "BEGIN;1;SAVEPOINT a;!READ;-ROLLBACK TO a;=2"); code != "10" {
			require.Equal(t, "4", code)
			violation = errors.New("the write gives SQLITE_ABORT, expected SQLITE_IOERR")
		}
		knownbug.ExpectFailure(t, "a write after an outage and a failed ROLLBACK TO has another code", violation)
	})
	t.Run("ignored", func(t *testing.T) {
		var violation error
		if runCalls(t, "error", "delete", "plain", "BEGIN;1;!READ;2;-COMMIT") != "" {
			violation = errors.New("the second write is stored alone")
		}
		knownbug.ExpectFailure(t, "a program that ignores an error continues in autocommit mode", violation)
	})
}

// The transaction's first statement opens the database again, and finds that it is deleted.
func TestRollbackSucceedsAfterFailedReopen(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, journalModes, func(t *testing.T, mode string) {
		client := cluster.StartClient(harness.Extension, mode+"?reacquire=1")
		client.MustExecute("PRAGMA journal_mode="+mode, createItems, insertItem)
		job := openConnection(t, cluster, mode+"?takeover=1")
		job.executeStatements(insertItem)
		job.close()
		cluster.MustRunPicket("db", "delete", mode)
		_, err := client.Execute(countItems) // It notices the handover.
		require.Error(t, err)
		client.MustExecute("BEGIN")
		_, err = client.Execute(insertItem)
		require.ErrorContains(t, err, "disk I/O error")
		client.MustExecute("ROLLBACK")
	})
}
