package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// DirectoryVariable names the environment variable that overrides the default directory.
	DirectoryVariable = "PICKET_AGENT_DIRECTORY"
	socketName        = "agent.socket"
	// lockName is the file that the running agent has locked. It contains the process ID.
	lockName = "agent.pid"
	// supervisedName exists if the last agent ran in the foreground, so that a service manager probably restarts it.
	supervisedName = "agent.supervised"
	// lineagesName is the file of engine.BecomeAgent.
	lineagesName = "agent.lineages"
	logName      = "agent.log"
)

var errRunning = errors.New("another agent is running")

// GetDefaultDirectory returns the directory that sqlitevfs/agent_start.c uses too. It depends on no variable
// of a login session and avoids /tmp, so that a cron job and a service with PrivateTmp find the same agent.
func GetDefaultDirectory() string {
	return cmp.Or(os.Getenv(DirectoryVariable), fmt.Sprintf("/dev/shm/picket-%d", os.Geteuid()))
}

func checkDirectory(directory string) error {
	info, err := os.Lstat(directory)
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); !info.IsDir() || owner != os.Geteuid() || info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("the agent's directory %q is unsafe: it has mode %v and owner %d, expected drwx------ and %d", directory, info.Mode(), owner, os.Geteuid())
	}
	return nil
}

// endpoint has the files that make a process the agent of a directory.
type endpoint struct{ lock, listener *os.File }

func (e endpoint) closeFiles() { _, _ = e.listener.Close(), e.lock.Close() }

// createEndpoint wraps errRunning if another process has the lock.
func createEndpoint(directory string) (e endpoint, err error) {
	if err := cmp.Or(os.MkdirAll(directory, 0o700), checkDirectory(directory)); err != nil {
		return e, err
	}
	if e.lock, err = os.OpenFile(filepath.Join(directory, lockName), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return e, err
	}
	if err = unix.Flock(int(e.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("%w in %q", errRunning, directory)
	} else if err == nil {
		e.listener, err = createListener(filepath.Join(directory, socketName))
	}
	if err != nil {
		e.closeFiles()
	}
	return e, err
}

// hasRunningAgent reports whether a process has the lock. If none has, a concurrent createEndpoint can fail, so callers stop at the first false.
func hasRunningAgent(directory string) bool {
	lock, err := os.Open(filepath.Join(directory, lockName))
	if err != nil {
		return false
	}
	defer func() { _ = lock.Close() }()
	return errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func createListener(path string) (*os.File, error) {
	_ = os.Remove(path) // An earlier agent leaves it. The bind reports any other problem.
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	file, err := listener.File()
	return file, errors.Join(err, listener.Close())
}
