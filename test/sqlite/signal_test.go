package sqlite_test

import (
	"flag"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var signalDurationFlag = flag.Duration("signal-duration", 3*time.Second, "how long each host of TestSignalsUnderLoad commits")

func expectIntactItems(cluster *harness.Cluster, database string) {
	expectStored(cluster, database, "SELECT count(*) > 0 FROM item", "1")
}

func TestSignalsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath, seconds := harness.BuildExtension(t), fmt.Sprint(signalDurationFlag.Seconds())
	runHost := func(database string, createCommand func(*testing.T) *exec.Cmd) {
		t.Run(database, func(t *testing.T) {
			t.Parallel()
			runCommand(t, createCommand(t))
			expectIntactItems(cluster, database)
		})
	}
	runHost("install_late_handlers0", func(t *testing.T) *exec.Cmd {
		return cluster.NewCommand(compileC(t, getSourcePath("test/sqlite/testdata/signals.c")), extensionPath, "install_late_handlers", seconds)
	})
	runHost("timers", func(t *testing.T) *exec.Cmd {
		return cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/timers.py"), extensionPath, "timers", seconds)
	})
	runHost("children", func(t *testing.T) *exec.Cmd {
		command := cluster.NewCommand(harness.RequireTool(t, "node"), getSourcePath("test/sqlite/testdata/children.js"), extensionPath, "children", seconds)
		command.Env = append(command.Env, "NODE_PATH="+requireNodeModules(t))
		return command
	})
}

func TestSignalHandlingIsUnchanged(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/signals.c"))
	extensionPath := harness.BuildPatchedExtension(t, harness.Patch{Path: "internal/client/engine/file.go", Function: "runPragma", Statement: `
		if name == "picket_dereference_nil" { return *(*string)(nil), nil }
		if name == "picket_write_stderr" { createLogger().Error(name) }`})
	scenarios := []string{"compare_state", "read_signalfd", "log_to_broken_pipe", "set_user", "handle_faults", "die_from_fault"}
	runForEach(t, scenarios, func(t *testing.T, scenario string) {
		command := cluster.NewCommand(programPath, extensionPath, scenario, "0")
		command.Env = append(command.Env, "PICKET_LOG=error")
		runCommand(t, command)
		expectIntactItems(cluster, scenario+"0")
	})
}

func TestAddressSpaceLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	createCommand := func(limit string) *exec.Cmd {
		return cluster.NewCommand(harness.RequireTool(t, "prlimit"), "--as="+limit, harness.RequireTool(t, "sqlite3"), "-bail", ":memory:",
			".log stderr", ".load "+harness.BuildExtension(t), "ATTACH 'file:limited?vfs=picket' AS remote", "CREATE TABLE remote.item(value)", insertItems("item", 50_000, 1000))
	}
	runCommand(t, createCommand("2000000000"))
	expectIntactItems(cluster, "limited")

	for _, limit := range []string{"1000000000", "1700000000"} { // For the runtime, and for the memory budget.
		output, err := createCommand(limit).CombinedOutput()
		require.ErrorContains(t, err, "exit status")
		require.Contains(t, string(output), "raise RLIMIT_AS")
	}
}
