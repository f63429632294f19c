package main

import (
	"errors"
	"math"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func newNodeAcceptCommand(flags *globalFlags) *cobra.Command {
	var request wire.AcceptOldDisks
	command := &cobra.Command{
		Use:   "accept-old-disk NODE...",
		Short: "Continue from disks that were restored to an earlier state (can lose commits)",
		Long: `Let other nodes catch up from the disks of these nodes, although they are older than what the nodes have reported.
Acknowledged commits that no running node holds are LOST. Use it only if groups wait, and no node with a
current disk can be brought back. Without --force the command changes nothing.`,
		Example: "  picket node accept-old-disk node-0 node-1 node-2 --force --config admin.json",
		Args:    requireArguments(1, math.MaxInt),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Nodes, err = parseNodeIDs(arguments); err != nil {
				return err
			}
			return runWithAdminClient(flags, func(client *adminClient) error {
				if _, err := client.callLeader(command.Context(), &request); err != nil {
					return err
				}
				if !request.IsForced {
					return errors.New("continuing from these disks can LOSE ACKNOWLEDGED COMMITS. " +
						"If every node that may have a current disk is running and groups still wait, add --force")
				}
				command.Printf("Accepted the disks of %s. Their databases may have lost commits.\n"+
					"Once no group waits, `picket db check` lists those that are damaged.\n", placement.JoinNodeNames(request.Nodes))
				return nil
			})
		},
	}
	command.Flags().BoolVar(&request.IsForced, "force", false, "accept the loss of data")
	return command
}
