package harness

import (
	"bytes"
	_ "embed" // For watchdogScript.
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed watchdog.sh
var watchdogScript string

// logTailLineCount is the number of lines of each log that a failed test prints.
const logTailLineCount = 40

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// Cluster is a local cluster in a temporary directory.
type Cluster struct {
	// Directory is the argument of `picket cluster up --dir`.
	Directory string
	// ClientConfigPath and AdminConfigPath are values for PICKET_CONFIG.
	ClientConfigPath, AdminConfigPath string

	t          testing.TB
	picketPath string
}

// StartCluster runs `picket cluster up --detach` with the extra flags. At the end
// of the test it fails the test if a server panicked or reported a data race,
// prints the logs if the test failed, and removes the cluster.
func StartCluster(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartClusterWithProgram(t, BuildPicket(t), flags...)
}

// StartClusterWithProgram is StartCluster with another build of the picket command.
func StartClusterWithProgram(t testing.TB, picketPath string, flags ...string) *Cluster {
	t.Helper()
	directory, err := os.MkdirTemp("", "picket-test-") //nolint:usetesting // The watchdog removes it, also if the test binary is killed.
	require.NoError(t, err)
	cluster := &Cluster{
		Directory:        directory,
		ClientConfigPath: filepath.Join(directory, "client.json"),
		AdminConfigPath:  filepath.Join(directory, "admin.json"),
		t:                t,
		picketPath:       picketPath,
	}
	startWatchdog(t, directory)
	t.Cleanup(cluster.checkLogs)
	cluster.Start(flags...)
	return cluster
}

func startWatchdog(t testing.TB, directory string) {
	watchdog := exec.Command("sh", "-c", watchdogScript, "watchdog", directory)
	// Its own session keeps the watchdog from receiving the signal that ends the test binary.
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := watchdog.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, watchdog.Start())
	t.Cleanup(func() {
		_ = input.Close()
		if err := watchdog.Wait(); err != nil {
			t.Errorf("remove the cluster in %s: %v", directory, err)
		}
	})
}

func (c *Cluster) checkLogs() {
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "*.log")) // The pattern is well-formed.
	tails := make([]string, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			c.t.Error(err)
		}
		if match := crashPattern.FindIndex(content); match != nil {
			c.t.Errorf("%s:\n%.8000s", path, content[match[0]:])
		}
		lines := strings.SplitAfter(string(content), "\n")
		tails[index] = strings.Join(lines[max(0, len(lines)-logTailLineCount):], "")
	}
	for index, tail := range tails {
		if c.t.Failed() && tail != "" {
			c.t.Logf("end of %s:\n%s", filepath.Base(paths[index]), tail)
		}
	}
}

// Start starts every server that is not running, and waits until the cluster is ready.
func (c *Cluster) Start(flags ...string) {
	c.t.Helper()
	c.MustRunPicket(append([]string{"cluster", "up", "--detach", "--dir", c.Directory}, flags...)...)
}

// SetProgram selects the build of the picket command for later commands, and so for the servers that Start starts.
func (c *Cluster) SetProgram(picketPath string) { c.picketPath = picketPath }

// Stop runs `picket cluster down`.
func (c *Cluster) Stop() {
	c.t.Helper()
	c.MustRunPicket("cluster", "down", "--dir", c.Directory)
}

// NewCommand is the package's NewCommand with PICKET_CONFIG set to ClientConfigPath.
func (c *Cluster) NewCommand(path string, arguments ...string) *exec.Cmd {
	command := NewCommand(c.t, path, arguments...)
	command.Env = append(os.Environ(), "PICKET_CONFIG="+c.ClientConfigPath)
	return command
}

// RunPicket runs the picket command with PICKET_CONFIG set to AdminConfigPath and
// returns its standard output. The error includes its standard error.
func (c *Cluster) RunPicket(arguments ...string) ([]byte, error) {
	command := c.NewCommand(c.picketPath, arguments...)
	command.Env = append(command.Env, "PICKET_CONFIG="+c.AdminConfigPath)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("picket %s: %w\n%s%s", strings.Join(arguments, " "), err, output, &standardError)
	}
	return output, nil
}

// MustRunPicket is RunPicket for a command that must succeed.
func (c *Cluster) MustRunPicket(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.RunPicket(arguments...)
	require.NoError(c.t, err)
	return output
}

// ReadStatus decodes the output of `picket status --json` into status. The exit
// code, which is not 0 for an unhealthy cluster, is ignored if there is output.
func (c *Cluster) ReadStatus(status any) error {
	output, err := c.RunPicket("status", "--json")
	if len(output) == 0 && err != nil {
		return err
	}
	return json.Unmarshal(output, status)
}

// GetNode returns node index, whose ID is index+1.
func (c *Cluster) GetNode(index int) *Server { return &Server{c, fmt.Sprintf("node-%d", index)} }

// GetMonitor returns monitor index.
func (c *Cluster) GetMonitor(index int) *Server { return &Server{c, fmt.Sprintf("monitor-%d", index)} }

// ListNodes returns the nodes in index order.
func (c *Cluster) ListNodes() []*Server { return listServers(c.GetNode) }

// ListMonitors returns the monitors in index order.
func (c *Cluster) ListMonitors() []*Server { return listServers(c.GetMonitor) }

func listServers(getServer func(index int) *Server) []*Server {
	var servers []*Server
	for {
		server := getServer(len(servers))
		if _, err := os.Stat(server.GetPath(".json")); err != nil {
			return servers
		}
		servers = append(servers, server)
	}
}
