package harness

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// Server is a node or a monitor of a Cluster. Cluster.Start restarts it.
type Server struct {
	cluster *Cluster
	// Name is the prefix of the server's files, such as "node-0".
	Name string
}

// GetPath returns the path of the server's file with the extension ".json",
// ".pid" or ".log", or that of its data directory for "".
func (s *Server) GetPath(extension string) string {
	return filepath.Join(s.cluster.Directory, s.Name+extension)
}

// FindProcess returns the server's process ID, or an error if it is not running.
func (s *Server) FindProcess() (int, error) {
	content, err := os.ReadFile(s.GetPath(".pid"))
	if err != nil {
		return 0, err
	}
	processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil {
		return 0, err
	}
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID)) // Empty if the process has exited.
	if !bytes.Contains(commandLine, []byte(s.GetPath(".json"))) {
		return 0, fmt.Errorf("%s with process ID %d is not running", s.Name, processID)
	}
	return processID, nil
}

// GetProcessID returns the process ID of a server that must be running.
func (s *Server) GetProcessID() int {
	s.cluster.t.Helper()
	processID, err := s.FindProcess()
	require.NoError(s.cluster.t, err)
	return processID
}

// Kill sends SIGKILL and waits until the process has closed its files.
func (s *Server) Kill() {
	s.cluster.t.Helper()
	signalProcess(s.cluster.t, s.GetProcessID(), syscall.SIGKILL, "ZX")
}

// Terminate sends SIGTERM and waits until the process has closed its files.
func (s *Server) Terminate() {
	s.cluster.t.Helper()
	signalProcess(s.cluster.t, s.GetProcessID(), syscall.SIGTERM, "ZX")
}

// Pause sends SIGSTOP and waits until the process has stopped.
func (s *Server) Pause() {
	s.cluster.t.Helper()
	signalProcess(s.cluster.t, s.GetProcessID(), syscall.SIGSTOP, "T")
}

// Resume sends SIGCONT.
func (s *Server) Resume() {
	s.cluster.t.Helper()
	require.NoError(s.cluster.t, syscall.Kill(s.GetProcessID(), syscall.SIGCONT))
}

// Wipe removes the data directory of a server that is not running.
func (s *Server) Wipe() {
	s.cluster.t.Helper()
	require.NoError(s.cluster.t, os.RemoveAll(s.GetPath("")))
}

// RemoveWatermark deletes the shared memory of a server that is not running, as a boot of its machine does.
func (s *Server) RemoveWatermark() {
	s.cluster.t.Helper()
	paths, _ := filepath.Glob("/dev/shm/picket-watermark-*") // The pattern is well-formed.
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && bytes.HasSuffix(content, []byte(s.GetPath(""))) {
			require.NoError(s.cluster.t, os.Remove(path))
		}
	}
}

// GetDiskUsage returns the bytes that the server's data directory has allocated.
func (s *Server) GetDiskUsage() int64 {
	s.cluster.t.Helper()
	var usedBytes int64
	require.NoError(s.cluster.t, filepath.WalkDir(s.GetPath(""), func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil { // The server deletes files concurrently.
			usedBytes += status.Blocks * 512
		}
		return nil
	}))
	return usedBytes
}

// GetResidentMemory returns the resident set size of a process in bytes.
func GetResidentMemory(t testing.TB, processID int) int64 {
	t.Helper()
	process, err := procfs.NewProc(processID)
	require.NoError(t, err)
	status, err := process.Stat()
	require.NoError(t, err)
	return int64(status.ResidentMemory())
}

// signalProcess sends signal and waits until each remaining thread is in one of the states of proc_pid_stat(5).
func signalProcess(t testing.TB, processID int, signal syscall.Signal, states string) {
	t.Helper()
	require.NoError(t, syscall.Kill(processID, signal))
	WaitUntil(t, DefaultTimeout, func() error {
		threads, _ := procfs.AllThreads(processID) // A process that has been reaped has no threads.
		for _, thread := range threads {
			status, err := thread.Stat()
			if err != nil {
				return err
			}
			// A listing can end early while threads exit.
			if status.NumThreads != len(threads) {
				return fmt.Errorf("%d of %d threads are listed after signal %q", len(threads), status.NumThreads, signal)
			}
			if !strings.Contains(states, status.State) {
				return fmt.Errorf("thread %d has state %s after signal %q, expected one of %s", thread.PID, status.State, signal, states)
			}
		}
		return nil
	})
}
