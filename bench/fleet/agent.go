package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/client/agent"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// startAgent makes all client processes of runner share one agent, which ends with ctx.
func (b *build) startAgent(ctx context.Context, c *cluster, runner *bench.Runner) error {
	directory := c.directory.GetPath("agent")
	if err := errors.Join(os.Setenv(agent.DirectoryVariable, directory), setConfigField(c.getClientConfigPath(), "share", config.ShareHost)); err != nil {
		return err
	}
	command := newChildCommand(ctx, b.getPath("picket"), "agent")
	if err := command.Start(); err != nil {
		return err
	}
	runner.ReadAgentCPUTime = func() (time.Duration, error) {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			return 0, err
		}
		status, err := process.Stat()
		return time.Duration(status.CPUTime() * float64(time.Second)), err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	waitUntil(ctx, 10*time.Millisecond, func() bool {
		_, err := os.Stat(directory + "/agent.socket")
		return err == nil
	})
	return ctx.Err()
}
