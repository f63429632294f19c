package main

import (
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func newDisableZonesCommand(flags *globalFlags) *cobra.Command {
	var request wire.DisableZones
	command := &cobra.Command{
		Use:   "disable-zones",
		Short: "Place data without regard to zones",
		Long: `End the protection against the loss of a zone. Until this command, a node that restarts
without "zone" keeps its zone. Afterwards remove "zone" from the nodes' files, and restart them.`,
		Example: "  picket node disable-zones --config admin.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdminClient(flags, func(client *adminClient) error {
				if _, err := client.callLeader(command.Context(), &request); err != nil {
					return err
				}
				if request.Cancels {
					command.Println("Placement follows the zones.")
				} else {
					command.Println("Placement ignores the zones, so the loss of one can lose commits.")
				}
				return nil
			})
		},
	}
	command.Flags().BoolVar(&request.Cancels, "cancel", false, "follow the zones again")
	return command
}
