package main

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/client/agent"
	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
)

const detachedAgentIdleTimeout = 10 * time.Second

func newAgentCommand() *cobra.Command {
	var options agent.Options
	var detaches bool
	command := &cobra.Command{
		Use:   "agent",
		Short: "Own the databases that this user's processes open with share=host",
		Long: "Own the databases that this user's processes open with share=host.\n" +
			"The first such open starts an agent, so this command is needed only to run it as a service.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.IdleTimeout < 0 {
				return fmt.Errorf("--idle-timeout is %v, expected 0 or more", options.IdleTimeout)
			}
			if options.Directory, err = filepath.Abs(options.Directory); err != nil {
				return err
			}
			if !detaches {
				// agent.pid names a draining agent too, so a repeated SIGTERM must not end its transactions.
				signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
				heapgoal.Follow(engine.GetHeapGoal)
				return agent.Run(command.Context(), options)
			}
			if !command.Flags().Changed("idle-timeout") {
				options.IdleTimeout = detachedAgentIdleTimeout
			}
			return agent.StartDetached(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", agent.GetDefaultDirectory(), "private `directory` of the socket; $"+agent.DirectoryVariable+" sets the default")
	flags.BoolVar(&detaches, "detach", false, "start an agent in the background, unless one is running")
	flags.DurationVar(&options.IdleTimeout, "idle-timeout", 0, "exit after this `duration` without a worker (default never, or 10s with --detach)")
	flags.BoolVar(&options.InheritsEndpoint, agent.InheritedFlag, false, "take the lock and the socket from descriptors 3 and 4")
	flags.Lookup(agent.InheritedFlag).Hidden = true
	return command
}
