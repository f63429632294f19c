package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// stopTimeout is the time from SIGTERM to SIGKILL, and from SIGKILL to giving up.
	stopTimeout = 10 * time.Second
	// logTailLineCount is how much of its log explains why a server has exited.
	logTailLineCount = 5
)

// server is one node or monitor of the directory.
type server struct {
	directory deployment.Directory
	role      transport.Role
	index     int
	// exited is nil unless this process has started the server.
	exited    chan struct{}
	startTime time.Time
}

func (s *server) getName() string { return deployment.GetServerName(s.role, s.index) }

func (s *server) getPath(extension string) string {
	return s.directory.GetPath(s.getName() + extension)
}

// findProcess returns the process in the pid file if it still runs this server, or nil.
func (s *server) findProcess() *os.Process {
	content, err := os.ReadFile(s.getPath(".pid"))
	if err != nil {
		return nil
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil || pid <= 0 {
		return nil
	}
	// The handle is a pidfd. It is taken before the check, so a later signal cannot reach a successor.
	process, err := os.FindProcess(pid)
	if err != nil || !s.isRunBy(pid) {
		return nil
	}
	return process
}

// isRunBy reports whether the command line of pid is that of this server.
func (s *server) isRunBy(pid int) bool {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	arguments := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
	flagIndex := slices.Index(arguments, "--config")
	if err != nil || flagIndex < 0 || flagIndex == len(arguments)-1 || !slices.Contains(arguments, string(s.role)) {
		return false
	}
	configPath := arguments[flagIndex+1]
	if !filepath.IsAbs(configPath) {
		configPath = fmt.Sprintf("/proc/%d/cwd/%s", pid, configPath)
	}
	// After a move of the directory, only the open log still leads to it.
	return isSameFile(configPath, s.getPath(".json")) || isSameFile(fmt.Sprintf("/proc/%d/fd/2", pid), s.getPath(".log"))
}

func isSameFile(leftPath, rightPath string) bool {
	left, leftErr := os.Stat(leftPath)
	right, rightErr := os.Stat(rightPath)
	return leftErr == nil && rightErr == nil && os.SameFile(left, right)
}

func (s *server) startProcess(executable string, isDetached bool) error {
	log, err := os.OpenFile(s.getPath(".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	command := exec.Command(executable, string(s.role), "--config", s.getPath(".json"))
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: isDetached}
	if !isDetached {
		command.SysProcAttr.Pdeathsig = syscall.SIGTERM
	}
	s.startTime = time.Now()
	if err := errors.Join(command.Start(), log.Close()); err != nil {
		return fmt.Errorf("start %s: %w", s.getName(), err)
	}
	exited := make(chan struct{})
	s.exited = exited
	go func() {
		reapProcess(command.Process.Pid)
		close(exited)
	}()
	if err := os.WriteFile(s.getPath(".pid"), fmt.Appendf(nil, "%d\n", command.Process.Pid), 0o644); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// reapProcess returns once the child pid has exited. It polls, because each blocking wait keeps one of the Go runtime's
// processors until sysmon takes it, and sysmon can sleep for 60 s in a program without timers.
func reapProcess(pid int) {
	for {
		if exitedPID, err := syscall.Wait4(pid, nil, syscall.WNOHANG, nil); exitedPID != 0 || err != nil {
			return
		}
		time.Sleep(pollInterval)
	}
}

// isRunning also counts a process that has been started and has no command line yet.
func (s *server) isRunning() bool {
	if s.exited != nil {
		select {
		case <-s.exited:
		default:
			return true
		}
	}
	return s.findProcess() != nil
}

func (s *server) describeExit() error {
	content, _ := os.ReadFile(s.getPath(".log"))
	lines := bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	tail := bytes.Join(lines[max(0, len(lines)-logTailLineCount):], []byte("\n"))
	return fmt.Errorf("%s has exited; %s ends with:\n%s", s.getName(), s.getPath(".log"), tail)
}

// stopProcess ends the server's process, if there is one, and removes the pid file.
func (s *server) stopProcess() error {
	if process := s.findProcess(); process != nil {
		if !signalAndWait(process, syscall.SIGTERM) && !signalAndWait(process, syscall.SIGKILL) {
			return fmt.Errorf("%s (pid %d) is still running %v after SIGKILL", s.getName(), process.Pid, stopTimeout)
		}
	}
	if err := os.Remove(s.getPath(".pid")); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// signalAndWait reports whether process exits within stopTimeout.
func signalAndWait(process *os.Process, signal syscall.Signal) bool {
	// A failure shows as a process that has exited or does not. SIGCONT lets a paused process handle the signal.
	_ = process.Signal(signal)
	_ = process.Signal(syscall.SIGCONT)
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(pollInterval / 5) {
		// An exited process stays a zombie with one thread until its parent reaps it, which in a container may be never.
		state, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
		if err != nil || bytes.Contains(state, []byte("\nState:\tZ")) && bytes.Contains(state, []byte("\nThreads:\t1\n")) {
			return true
		}
	}
	return false
}
