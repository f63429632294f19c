package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// InheritedFlag is the flag of `picket agent` that sets Options.InheritsEndpoint.
const InheritedFlag = "inherit-endpoint"

// restartTimeout is how long StartDetached leaves the start to a service manager, from the end of the previous agent.
const restartTimeout = 10 * time.Second

// StartDetached returns once an agent listens in options.Directory, and starts one if necessary. Any number of processes may call it at once.
func StartDetached(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, engineabi.AgentTimeoutSeconds*time.Second)
	defer cancel()
	supervisedPath := filepath.Join(options.Directory, supervisedName)
	var endTime time.Time
	for {
		if endTime.IsZero() && !hasRunningAgent(options.Directory) {
			endTime = time.Now()
		}
		if _, err := os.Stat(supervisedPath); err != nil || !endTime.IsZero() && time.Since(endTime) > restartTimeout {
			if created, err := createEndpoint(options.Directory); err == nil {
				defer created.closeFiles()
				return errors.Join(os.RemoveAll(supervisedPath), startProcess(created, options))
			} else if !errors.Is(err, errRunning) {
				return err
			}
		}
		if socket, err := new(net.Dialer).DialContext(ctx, "unixpacket", filepath.Join(options.Directory, socketName)); err == nil {
			return socket.Close()
		}
		if clock.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w in %q, but has accepted no connection for %d s", errRunning, options.Directory, engineabi.AgentTimeoutSeconds)
		}
	}
}

func startProcess(created endpoint, options Options) error {
	// The agent outlives the worker, so it must not keep that one's listening sockets and pipes open.
	descriptors, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range descriptors {
		descriptor, _ := strconv.Atoi(entry.Name())
		syscall.CloseOnExec(descriptor)
	}
	programPath, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(options.Directory, logName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.CommandContext(context.Background(), programPath, "agent", "--"+InheritedFlag, "--dir", options.Directory, "--idle-timeout", options.IdleTimeout.String())
	command.Dir, command.Stderr, command.ExtraFiles = "/", log, []*os.File{created.lock, created.listener}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return errors.Join(command.Start(), log.Close())
}

func inheritEndpoint() endpoint {
	return endpoint{lock: os.NewFile(3, lockName), listener: os.NewFile(4, socketName)}
}

// limitLog empties the log of a detached agent when it is large, because the default directory is in memory.
func limitLog() {
	const maxLogSize = 16 << 20
	if info, err := os.Stderr.Stat(); err == nil && info.Size() > maxLogSize {
		_ = os.Stderr.Truncate(0) // The next call tries again.
	}
}
