package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// Host stands for one app server. Its processes share an agent, which the first open with share=host starts.
type Host struct {
	cluster *Cluster
	// AgentDirectory is the value of PICKET_AGENT_DIRECTORY.
	AgentDirectory string
	// Environment has that variable, and a PATH with picket.
	Environment []string
}

// NewHost returns a host without processes.
func (c *Cluster) NewHost() *Host {
	c.t.Helper()
	directory, err := os.MkdirTemp("", "agent") // The path of a socket has at most 107 bytes.
	require.NoError(c.t, err)
	require.NoError(c.t, os.Symlink(BuildPicket(c.t), filepath.Join(directory, "picket")))
	h := &Host{c, directory, []string{"PICKET_AGENT_DIRECTORY=" + directory, "PATH=" + directory + ":" + os.Getenv("PATH")}}
	c.t.Cleanup(func() {
		if processID := h.FindAgent(); processID != 0 {
			_ = syscall.Kill(processID, syscall.SIGKILL) // It may have exited meanwhile.
		}
		log := h.ReadAgentLog()
		if assert.NotRegexp(c.t, "DATA RACE|panic|fatal error", log) && c.t.Failed() {
			c.t.Log(log)
		}
		links, _ := filepath.Glob(directory + ".claims-*") // The pattern is valid.
		for _, path := range append(links, directory) {
			assert.NoError(c.t, os.RemoveAll(path))
		}
	})
	return h
}

// StartClient starts a client process on h. database must have share=host to use the agent.
func (h *Host) StartClient(clientInterface Interface, database string) *Client {
	h.cluster.t.Helper()
	return h.cluster.StartClientWithOptions(ClientOptions{Interface: clientInterface, Database: database, Environment: h.Environment})
}

// NewCommand is Cluster.NewCommand for a process on h.
func (h *Host) NewCommand(path string, arguments ...string) *exec.Cmd {
	command := h.cluster.NewCommand(path, arguments...)
	command.Env = append(command.Env, h.Environment...)
	return command
}

// FindAgent returns the process ID of the running agent, or 0.
func (h *Host) FindAgent() (processID int) {
	lock, err := os.Open(filepath.Join(h.AgentDirectory, "agent.pid"))
	if err != nil {
		return 0
	}
	defer func() { _ = lock.Close() }()
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil {
		_, _ = fmt.Fscan(lock, &processID) // The file is empty during the start.
	}
	return processID
}

// SignalAgent sends signal to the running agent.
func (h *Host) SignalAgent(signal syscall.Signal) {
	h.cluster.t.Helper()
	processID := h.FindAgent()
	require.NotZero(h.cluster.t, processID, "the process ID of the agent")
	require.NoError(h.cluster.t, syscall.Kill(processID, signal))
}

// WaitForAgentExit requires that no process starts another agent.
func (h *Host) WaitForAgentExit() {
	h.cluster.t.Helper()
	WaitUntil(h.cluster.t, DefaultTimeout, func() error {
		if processID := h.FindAgent(); processID != 0 {
			return fmt.Errorf("the agent is running as process %d", processID)
		}
		return nil
	})
}

// ReadAgentLog returns the log of all agents that opens have started.
func (h *Host) ReadAgentLog() string {
	log, _ := os.ReadFile(filepath.Join(h.AgentDirectory, "agent.log"))
	return string(log)
}

// CreateSharedConfig returns the path of a copy of the client configuration with "share": "host".
func (c *Cluster) CreateSharedConfig() string {
	c.t.Helper()
	clientConfig, err := config.LoadClient(c.ClientConfigPath)
	require.NoError(c.t, err)
	clientConfig.Share = config.ShareHost
	path := filepath.Join(c.Directory, "shared.json")
	require.NoError(c.t, config.Save(path, clientConfig))
	return path
}
