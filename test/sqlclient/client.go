// Package sqlclient executes SQL in a child process, which a test can pause or kill.
//
// The protocol is one line of JSON for each request and each response. A request
// is an array of statements; the empty array closes the connection. The child
// opens the connection when it has a statement and no connection.
package sqlclient

import (
	_ "embed" // For ExtensionScript.
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// ExtensionScript serves the protocol with the loadable extension:
// python3 -c SCRIPT EXTENSION_PATH DATABASE [DATABASE...].
//
//go:embed extension_client.py
var ExtensionScript string

// The primary SQLite result codes that callers distinguish.
const (
	CodeBusy     = 5
	CodeIOError  = 10
	CodeFull     = 13
	CodeCantOpen = 14
)

// Error is the failure of an open or a statement.
type Error struct {
	// Code is the primary SQLite result code, or 0 for an error without one.
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("result code %d: %s", e.Code, e.Message) }

// GetCode returns the Code of the Error that err wraps, or 0.
func GetCode(err error) int {
	if sqlError, isSQLError := errors.AsType[*Error](err); isSQLError {
		return sqlError.Code
	}
	return 0
}

// Response answers one request.
type Response struct {
	// Output holds the rows of the last statement, as the sqlite3 shell prints them.
	Output string `json:"output"`
	Error  *Error `json:"error"`
}

// Client is the parent's side. Only Kill may be called concurrently with another method.
type Client struct {
	requests  *json.Encoder
	responses *json.Decoder
	kill      func()
}

// Start starts a command that serves the protocol on its standard input and output.
func Start(command *exec.Cmd) (*Client, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &Client{json.NewEncoder(input), json.NewDecoder(output), sync.OnceFunc(func() {
		_ = command.Process.Kill() // The process may have exited already.
		_ = command.Wait()         // The error only repeats the signal.
	})}, nil
}

// StartClients is Start for a command that serves clientCount connections at the same time: the first on its
// standard input and output, and the others on sockets from descriptor 3 on. Kill of any client ends all.
func StartClients(command *exec.Cmd, clientCount int) ([]*Client, error) {
	var sockets []*os.File
	defer func() { closeFiles(command.ExtraFiles) }()
	for range clientCount - 1 {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			closeFiles(sockets)
			return nil, fmt.Errorf("create a socket pair: %w", err)
		}
		sockets = append(sockets, os.NewFile(uintptr(pair[0]), "parent socket"))
		command.ExtraFiles = append(command.ExtraFiles, os.NewFile(uintptr(pair[1]), "child socket"))
	}
	first, err := Start(command)
	if err != nil {
		closeFiles(sockets)
		return nil, err
	}
	killProcess := first.kill
	first.kill = sync.OnceFunc(func() {
		killProcess()
		closeFiles(sockets)
	})
	clients := []*Client{first}
	for _, socket := range sockets {
		clients = append(clients, &Client{json.NewEncoder(socket), json.NewDecoder(socket), first.kill})
	}
	return clients, nil
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close() // A socket has no buffered data to lose.
	}
}

// Execute executes statements until one fails, and returns the rows of the last,
// with "|" between columns and "\n" between rows. An error that is not an
// *Error means that the process has ended, so the outcome is unknown.
func (c *Client) Execute(statements ...string) (string, error) {
	if err := c.requests.Encode(append([]string{}, statements...)); err != nil {
		return "", fmt.Errorf("write to the client process: %w", err)
	}
	var response Response
	if err := c.responses.Decode(&response); err != nil {
		return "", fmt.Errorf("read from the client process: %w", err)
	}
	if response.Error != nil {
		return "", response.Error
	}
	return response.Output, nil
}

// Close closes the connection. The process keeps running.
func (c *Client) Close() error {
	_, err := c.Execute()
	return err
}

// Kill sends SIGKILL and waits for the process.
func (c *Client) Kill() { c.kill() }
