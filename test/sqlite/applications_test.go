package sqlite_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// listCodeBlocks returns the lines of each code block in a section of docs/applications.md.
func listCodeBlocks(t *testing.T, heading string) (blocks [][]string) {
	page, err := os.ReadFile(getSourcePath("docs/applications.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, strings.Split(match[1], "\n"))
	}
	return blocks
}

// startWebServer passes a free address as the last argument of command, and returns once the server listens there.
func startWebServer(t *testing.T, command *exec.Cmd) (address string) {
	address = harness.ChooseListenAddress()
	command.Args, command.Stderr = append(command.Args, address), t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGINT) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context interrupts it.
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

// fetchPage returns the body of a successful response, and otherwise its status.
func fetchPage(t *testing.T, method, address, path string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, nil)
	require.NoError(t, err)
	request.Host, request.Close = "localhost", true
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	if response.StatusCode != http.StatusOK {
		return response.Status
	}
	return string(body)
}

func TestRoutingExample(t *testing.T) {
	t.Parallel()
	cluster, programPath := startCluster(t), harness.BuildProgram(t, "./examples/routing")
	addresses := []string{startWebServer(t, cluster.NewCommand(programPath)), startWebServer(t, cluster.NewCommand(programPath))}
	for index := range 4 {
		require.Equal(t, fmt.Sprint(index+1), fetchPage(t, http.MethodPost, addresses[index%2], "/first"))
		require.Equal(t, fmt.Sprint(index+1), fetchPage(t, http.MethodPost, addresses[1-index%2], "/second"))
	}
	require.Contains(t, string(cluster.MustRunPicket("db", "info", "tenants/second")), addresses[1])
}

func TestRollingDeployOfPreloadedDjango(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	newCommand := prepareDjango(t, cluster, "django, gunicorn")
	runCommand(t, newCommand("django", "migrate"))
	startGunicorn := func() string {
		command := newCommand(append(strings.Fields(listCodeBlocks(t, "Workers and fork")[0][0]), "--bind")...)
		command.Env = append(command.Env, "DATABASE_URI=file:site?vfs=picket&takeover=1")
		return startWebServer(t, command)
	}
	const requestCount = 20
	addresses := []string{startGunicorn(), startGunicorn()}
	for index := range 2 * requestCount {
		require.Equal(t, fmt.Sprint(index+1), fetchPage(t, http.MethodPost, addresses[index/requestCount], "/users"))
	}
	require.Equal(t, "500 Internal Server Error", fetchPage(t, http.MethodPost, addresses[0], "/users"))
	require.Equal(t, fmt.Sprint(2*requestCount+1), fetchPage(t, http.MethodPost, addresses[1], "/users"))
	require.Equal(t, fmt.Sprint(2*requestCount+1), fetchPage(t, http.MethodGet, addresses[0], "/users"))
}

func TestBackupAndRestoreExamples(t *testing.T) {
	t.Parallel()
	cluster, directory, blocks := startCluster(t), t.TempDir(), listCodeBlocks(t, "Backup and restore")
	require.Len(t, blocks, 3)
	runLine := func(line string) {
		command := cluster.NewCommand(harness.BuildPicket(t), strings.Fields(line)[1:]...)
		command.Dir = directory
		runCommand(t, command)
	}
	owner, reader := cluster.StartClient(harness.Extension, "site"), cluster.StartClient(harness.Extension, "site?mode=ro")
	owner.MustExecute(createItems, insertItems("item", 100, 100))
	for _, line := range blocks[0] {
		runLine(line)
	}
	takeConnection(t, openLocalPool(t, filepath.Join(directory, "site.db"))).expectOutput(countItems, "100")
	owner.MustExecute(append([]string{"DELETE FROM item WHERE id > 10"}, blocks[1]...)...)
	reader.ExpectOutput(countItems, "100")
	for _, line := range blocks[2] {
		owner.MustExecute("DELETE FROM item")
		_, err := owner.Execute()
		require.NoError(t, err, "close the connection")
		reader.ExpectOutput(countItems, "0")
		runLine(line)
		reader.ExpectOutput(countItems, "100")
	}
}
