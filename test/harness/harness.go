// Package harness runs tests against real Picket processes on the loopback interface.
//
//	cluster := harness.StartCluster(t, "--lease", "2s")
//	writer := cluster.StartClient(harness.Extension, "orders")
//	writer.MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY)")
//	writer.Kill()
//	cluster.GetNode(0).Kill()
//
// Everything that a test starts ends with the test, also if the test binary is
// killed. A function that returns no error fails the test instead, so it must
// run on the test's goroutine.
package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// DefaultTimeout bounds a wait for which the product promises no time limit.
const DefaultTimeout = 2 * time.Minute

const pollInterval = 20 * time.Millisecond

// WaitUntil polls condition until it returns nil, and fails the test with its last error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, condition func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := condition(); err != nil; err = condition() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// skipLogVariable names the file that the Makefile prints after the tests, because go test shows a skip only with -v.
const skipLogVariable = "PICKET_TEST_SKIP_LOG"

// SkipTest skips a test whose prerequisite is missing, and appends its name and the cause to the file of skipLogVariable.
func SkipTest(t testing.TB, format string, arguments ...any) {
	t.Helper()
	cause := strings.TrimSpace(fmt.Sprintf(format, arguments...))
	if path := os.Getenv(skipLogVariable); path != "" {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		require.NoError(t, err)
		_, err = fmt.Fprintf(file, "SKIP %s: %s\n", t.Name(), cause)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	t.Skip(cause)
}

// SkipUnlessCI is SkipTest, except that it fails the test with CI=true.
func SkipUnlessCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, arguments...)
	}
	SkipTest(t, format, arguments...)
}

// RequireTool returns the path of an executable, or calls SkipUnlessCI.
func RequireTool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipUnlessCI(t, "the test needs %s: %v", name, err)
	}
	return path
}

// RequirePython returns the path of a Python whose sqlite3 module loads
// extensions and reports result codes, or calls SkipUnlessCI.
func RequirePython(t testing.TB) string {
	t.Helper()
	const probe = "import sqlite3; sqlite3.Connection.enable_load_extension; sqlite3.SQLITE_BUSY"
	for _, path := range []string{"/usr/bin/python3", "python3"} {
		if NewCommand(t, path, "-c", probe).Run() == nil {
			return path
		}
	}
	SkipUnlessCI(t, "the test needs Python 3.11 or later with loadable SQLite extensions")
	return ""
}

// NewCommand returns a command that is killed when the test or the test binary ends.
func NewCommand(t testing.TB, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// MustRunCommand returns the trimmed output of a command that must succeed.
func MustRunCommand(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", command, err, output, &standardError)
	}
	return strings.TrimSpace(string(output))
}
