package main

import (
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/client/agent"
	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
)

func newAgentCommand() *cobra.Command {
	return &cobra.Command{
		Use: "agent SOCKET", Short: "Serve the processes that have PICKET_AGENT_SOCKET (prototype)", Hidden: true, Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			heapgoal.Follow(engine.GetHeapGoal)
			failure := make(chan error, 1)
			go func() { failure <- agent.ServeWorkers(arguments[0]) }()
			select {
			case err := <-failure:
				return err
			case <-command.Context().Done():
				return nil
			}
		},
	}
}
