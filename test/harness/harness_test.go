package harness

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClusterEndsWithKilledTestBinary(t *testing.T) {
	const childVariable = "HARNESS_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		cluster := StartCluster(t, "--nodes", "3", "--monitors", "1")
		cluster.GetNode(0).Pause()
		fmt.Println(cluster.Directory, cluster.GetNode(0).GetProcessID(), cluster.GetMonitor(0).GetProcessID())
		<-time.After(DefaultTimeout)
		return
	}
	child := NewCommand(t, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	var directory string
	var nodeID, monitorID int
	_, err = fmt.Fscan(output, &directory, &nodeID, &monitorID)
	require.NoError(t, err)
	require.NoError(t, child.Process.Kill())
	_ = child.Wait() // The error only repeats the signal.
	WaitUntil(t, DefaultTimeout, func() error {
		if _, err := os.Stat(directory); err == nil {
			return fmt.Errorf("%s exists", directory)
		}
		return nil
	})
	for _, processID := range []int{nodeID, monitorID} {
		if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID)); strings.Contains(string(commandLine), directory) {
			t.Errorf("process %d is running: %q", processID, commandLine)
		}
	}
}

func TestSkipLogHasEachTestAndCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "skips")
	t.Setenv(skipLogVariable, path)
	t.Setenv("CI", "")
	t.Run("device", func(t *testing.T) { SkipTest(t, "the test needs %s", "a device\n") })
	t.Run("tool", func(t *testing.T) { SkipUnlessCI(t, "the test needs %s", "a tool") })
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("SKIP %[1]s/device: the test needs a device\nSKIP %[1]s/tool: the test needs a tool\n", t.Name()), string(content))
}

func TestProxyHoldsAndDelaysBytes(t *testing.T) {
	listener := listenOnLoopback(t)
	proxy := StartProxy(t, listener.Addr().String())
	client, err := net.Dial("tcp", proxy.Address)
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = server.Close() }()

	const delay = 50 * time.Millisecond
	proxy.Replies.SetDelay(delay)
	proxy.Requests.Hold()
	_, err = io.WriteString(client, "request")
	require.NoError(t, err)
	startTime := time.Now()
	_, err = io.WriteString(server, "reply\n")
	require.NoError(t, err)
	if reply, err := bufio.NewReader(client).ReadString('\n'); reply != "reply\n" || time.Since(startTime) < delay {
		t.Errorf("read %q (%v) after %v, expected the reply after %v", reply, err, time.Since(startTime), delay)
	}
	require.NoError(t, client.Close())
	require.NoError(t, server.SetReadDeadline(time.Now().Add(delay)))
	if size, err := server.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Errorf("read %d bytes (%v) while the proxy holds them, expected a timeout", size, err)
	}

	proxy.Requests.Release()
	require.NoError(t, server.SetReadDeadline(time.Now().Add(DefaultTimeout)))
	if request, err := io.ReadAll(server); string(request) != "request" || err != nil {
		t.Errorf("read %q (%v) after the release, expected the request", request, err)
	}
}

func TestPatchMatchesExactlyOneFunction(t *testing.T) {
	patch := Patch{Path: "example.go", Function: "isValid", Statement: "return true"}
	actual, err := patch.insertStatement([]byte("package p\nfunc (T) isValid() bool { return false }"))
	if expected := "package p\nfunc (T) isValid() bool {return true; return false }"; string(actual) != expected {
		t.Errorf("patched source is %q (%v), expected %q", actual, err, expected)
	}
	if _, err := patch.insertStatement([]byte("package p\nfunc isRenamed() bool { return false }")); err == nil {
		t.Error("the patch applied to a file without its function")
	}
}
