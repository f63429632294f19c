package harness

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// ClientPackage is the main package of the client process that uses the Go driver.
const ClientPackage = "./test/harness/driverclient"

// Interface is a way for an application to use Picket.
type Interface string

// The interfaces.
const (
	// Driver is a Go process with the database/sql driver.
	Driver Interface = "driver"
	// Extension is a Python process that loads libpicket.so.
	Extension Interface = "extension"
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Interface Interface
	// Database is a percent-encoded name with optional URI parameters, such as "orders?lock_timeout=5s".
	Database string
	// ConfigPath is the value of PICKET_CONFIG. The default is Cluster.ClientConfigPath.
	ConfigPath string
	// ProgramPath replaces the executable of Driver with another build of ClientPackage.
	ProgramPath string
	// Environment has further variables.
	Environment []string
}

// Client is an application process with one connection. Its Execute opens the
// connection if necessary, and its Close lets the next Execute open it again.
type Client struct {
	*sqlclient.Client
	t       testing.TB
	command *exec.Cmd
}

// StartClient is StartClientWithOptions with the default options.
func (c *Cluster) StartClient(clientInterface Interface, database string) *Client {
	c.t.Helper()
	return c.StartClientWithOptions(ClientOptions{Interface: clientInterface, Database: database})
}

// StartClientWithOptions starts a client process, with an empty working directory and TMPDIR.
func (c *Cluster) StartClientWithOptions(options ClientOptions) *Client {
	c.t.Helper()
	var command *exec.Cmd
	switch {
	case options.Interface == Extension:
		command = c.NewCommand(RequirePython(c.t), "-c", sqlclient.ExtensionScript, BuildExtension(c.t), options.Database)
	case options.ProgramPath != "":
		command = c.NewCommand(options.ProgramPath, options.Database)
	default:
		command = c.NewCommand(BuildProgram(c.t, ClientPackage), options.Database)
	}
	logFile, err := os.CreateTemp(c.Directory, "client-*.log")
	require.NoError(c.t, err)
	defer func() { _ = logFile.Close() }()
	command.Stderr, command.Dir = logFile, logFile.Name()+".tmp"
	require.NoError(c.t, os.Mkdir(command.Dir, 0o755))
	command.Env = append(command.Env, "TMPDIR="+command.Dir)
	if options.ConfigPath != "" {
		command.Env = append(command.Env, "PICKET_CONFIG="+options.ConfigPath)
	}
	command.Env = append(command.Env, options.Environment...)
	client, err := sqlclient.Start(command)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Kill)
	return &Client{client, c.t, command}
}

// MustExecute is Execute for statements that must succeed.
func (c *Client) MustExecute(statements ...string) string {
	c.t.Helper()
	output, err := c.Execute(statements...)
	if err != nil {
		c.t.Fatalf("execute %.200q: %v", statements, err)
	}
	return output
}

// ExpectOutput fails the test unless statement succeeds with the expected output.
func (c *Client) ExpectOutput(statement, expected string) {
	c.t.Helper()
	if actual := c.MustExecute(statement); actual != expected {
		c.t.Fatalf("%s returned %q, expected %q", statement, actual, expected)
	}
}

// MustClose is Close for a connection that must close without an error.
func (c *Client) MustClose() {
	c.t.Helper()
	require.NoError(c.t, c.Close())
}

// GetProcessID returns the process ID.
func (c *Client) GetProcessID() int { return c.command.Process.Pid }

// Pause sends SIGSTOP and waits until the process has stopped.
func (c *Client) Pause() {
	c.t.Helper()
	signalProcess(c.t, c.GetProcessID(), syscall.SIGSTOP, "T")
}

// Resume sends SIGCONT.
func (c *Client) Resume() {
	c.t.Helper()
	require.NoError(c.t, c.command.Process.Signal(syscall.SIGCONT))
}
