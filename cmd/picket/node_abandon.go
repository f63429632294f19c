package main

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func newNodeAbandonCommand(flags *globalFlags) *cobra.Command {
	var request wire.AbandonDisks
	command := &cobra.Command{
		Use:   "abandon NODE...",
		Short: "Stop waiting for disks that are gone for good (can lose commits)",
		Long: `Let the groups that wait for the disks of these nodes continue without them.
Acknowledged commits that only those disks held are LOST. Use it only if the disks cannot be
brought back. Without --force the command changes nothing, and counts the groups.`,
		Example: "  picket node abandon node-1 node-2 --force --config admin.json",
		Args:    requireArguments(1, math.MaxInt),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Nodes, err = parseNodeIDs(arguments); err != nil {
				return err
			}
			return runWithAdminClient(flags, func(client *adminClient) error {
				reply, err := client.callLeader(command.Context(), &request)
				if err != nil {
					return err
				}
				list, err := wire.GetBody[*wire.GroupList](reply)
				switch {
				case err != nil:
					return err
				case len(list.Groups) == 0:
					return errors.New("giving up these disks would let no group continue. Name every node for which `picket status` says that groups wait, " +
						"and first start those nodes on empty directories")
				case !request.IsForced:
					return fmt.Errorf("%d groups wait for these disks. Continuing without them can LOSE ACKNOWLEDGED COMMITS "+
						"of the databases in those groups. If the disks are gone for good, add --force", len(list.Groups))
				}
				command.Printf("%d groups continue without these disks. Their databases may have lost commits.\n"+
					"Once every node is up, `picket db check` lists those that are damaged.\n", len(list.Groups))
				return nil
			})
		},
	}
	command.Flags().BoolVar(&request.IsForced, "force", false, "accept the loss of data")
	return command
}
