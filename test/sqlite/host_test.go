package sqlite_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// runCommand returns the standard output of a command that must succeed. It runs in an empty directory by default.
func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var standardError bytes.Buffer
	command.Stderr = &standardError
	if command.Dir == "" {
		command.Dir = t.TempDir()
	}
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command, err, output, &standardError)
	}
	return string(output)
}

func getSourcePath(path string) string { return filepath.Join(harness.GetRootDirectory(), path) }

// runHostScript runs one scenario of host.py, which must print nothing.
func runHostScript(t *testing.T, cluster *harness.Cluster, scenario, database string) {
	t.Helper()
	command := cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/host.py"), harness.BuildExtension(t), scenario, database)
	if output := runCommand(t, command); output != "" {
		t.Errorf("scenario %s printed %q, expected nothing", scenario, output)
	}
}

// Every scenario leaves 100 rows and exits without closing its database, which must release the lease.
func TestHostProcess(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	scenarios := []string{"fork_after_load", "fork_repeatedly", "load_after_fork", "load_twice", "receive_signals", "use_threads", "write_blob", "copy_with_backup", "explain_failed_open", "reject_empty_name", "set_environment",
		"request_shared_cache", "explain_failure_of_each_thread", "close_standard_streams"}
	runForEach(t, scenarios, func(t *testing.T, scenario string) {
		runHostScript(t, cluster, scenario, scenario)
		expectStored(cluster, scenario+"?lock_timeout=0s", countItems, "100")
	})
}

func TestCHostWithSignalHandlersAndExitHandler(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/host.c")), harness.BuildExtension(t)))
	expectStored(cluster, "host?lock_timeout=0s", countItems, "301")
}

func TestCHostExitsFromSignalHandler(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/exit.c")), harness.BuildExtension(t)))
	expectStored(cluster, "exit?lock_timeout=0s", "SELECT count(*) > 0 FROM item", "1")
}

func TestCHostExitsDuringOpen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/exit_during_open.c"))
	exitAfter := func(microseconds int) (name string) {
		name = strconv.Itoa(microseconds)
		runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), name, name))
		return name
	}
	exitAfter(0)
	for delay := 4000; delay < 500_000; delay += delay / 3 {
		expectStored(cluster, exitAfter(delay)+"?lock_timeout=0s", "SELECT count(*) FROM sqlite_schema", "0")
	}
}

func TestThreadLimitFailsTheFirstOpen(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/thread_limit.c")), harness.BuildExtension(t), "3")
	require.Equal(t, "10", harness.MustRunCommand(t, command))
}

// The 16 threads of the check at the first open succeed, as if another process then took them.
func TestKnownBugThreadLimitAbortsTheHost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	command := cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/thread_limit.c")), harness.BuildExtension(t), "19")
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	if !bytes.HasPrefix(output, []byte("loaded\n")) || err != nil && !bytes.Contains(output, []byte("pthread_create failed")) {
		t.Fatalf("the host failed for another reason than its limit: %v\n%s", err, output)
	}
	knownbug.ExpectFailure(t, "a limit on threads aborts the host", err)
}

// With too few descriptors for the extension's own start the open fails, so the test tries each count up to the abort.
func TestKnownBugLossOfDescriptorsInFirstOpenAbortsTheHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/descriptor_race.c"))
	var output []byte
	var err error
	for freeCount := 0; freeCount < 6 && err == nil; freeCount++ {
		command := cluster.NewCommand(programPath, harness.BuildExtension(t), strconv.Itoa(freeCount))
		command.Dir = t.TempDir()
		output, err = command.CombinedOutput()
	}
	if err != nil {
		require.Regexp(t, "runtime: (epollcreate|eventfd) failed with 24", string(output))
	}
	knownbug.ExpectFailure(t, "the host aborts if its last descriptors are taken during the first open", err)
}

func TestFailureInExclusiveModeLeavesWholeTransactions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// SQLite 3.40 keeps the journal open at a change to journal_mode=MEMORY, so this links the driver's.
	programPath := compileCWithDriverSQLite(t, getSourcePath("test/sqlite/testdata/failure.c"))
	// A transaction is absent if its journal fails, or if it runs out of memory after its commit frame.
	for scenario, expected := range map[string]string{
		"journal-write": "100|1", "journal-write-and-read": "100|1",
		"private-index-read": "100|0", "private-index-write": "100|1",
		"shared-index-read": "100|0", "shared-index-write": "100|1",
	} {
		t.Run(scenario, func(t *testing.T) {
			runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), scenario))
			reader := openConnection(t, cluster, scenario)
			reader.expectOutput("PRAGMA integrity_check", "ok")
			reader.expectOutput("SELECT count(*), (SELECT count(*) FROM marker) FROM item WHERE typeof(value) = 'text'", expected)
		})
	}
}

func TestWALUnderWrapperVFSIsDeclined(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/wrapper.c")), harness.BuildExtension(t), "wrap"))
}

func TestWALRestartDuringCheckpointLosesNoUpdate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/wrapper.c")), harness.BuildExtension(t), "restart"))
	expectStored(cluster, "restart", "SELECT value FROM item", "8")
}

// compileC links a C program with the system's SQLite.
func requireSQLiteHeader(t *testing.T) {
	t.Helper()
	if err := harness.NewCommand(t, "cc", "-E", "-include", "sqlite3.h", "-xc", "/dev/null").Run(); err != nil {
		harness.SkipUnlessCI(t, "the test needs sqlite3.h (libsqlite3-dev): %v", err)
	}
}

func compileC(t *testing.T, sourcePath string) string {
	t.Helper()
	requireSQLiteHeader(t)
	programPath := filepath.Join(t.TempDir(), "program")
	runCommand(t, harness.NewCommand(t, "cc", "-O2", "-Wall", "-Werror", "-o", programPath, sourcePath, "-lsqlite3"))
	return programPath
}

// compileCWithDriverSQLite links a C program with the SQLite of mattn/go-sqlite3.
func compileCWithDriverSQLite(t *testing.T, sourcePath string, flags ...string) string {
	t.Helper()
	return compileCWithSQLite(t, sourcePath, findDriverSQLite(t), flags...)
}

// findDriverSQLite returns the path of the Go driver's amalgamation.
func findDriverSQLite(t *testing.T) string {
	t.Helper()
	listCommand := harness.NewCommand(t, "go", "list", "-f", "{{.Dir}}", "github.com/mattn/go-sqlite3")
	listCommand.Dir = harness.GetRootDirectory()
	return filepath.Join(harness.MustRunCommand(t, listCommand), "sqlite3-binding.c")
}

func compileCWithSQLite(t *testing.T, sourcePath, sqlitePath string, flags ...string) string {
	t.Helper()
	programPath := filepath.Join(t.TempDir(), "program")
	runCommand(t, harness.NewCommand(t, "cc", append(flags, "-I", filepath.Dir(findDriverSQLite(t)), "-o", programPath, sourcePath, sqlitePath, "-lm")...))
	return programPath
}
