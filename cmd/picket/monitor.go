package main

import (
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/monitor/daemon"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func newMonitorCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "monitor --config FILE",
		Short: "Run a monitor in the foreground",
		Long: `Run a monitor in the foreground. With an empty data directory it joins the other
monitors in place of its predecessor of the same name.`,
		Example: "  picket monitor --config /etc/picket/monitor-0.json",
		Args:    cobra.MatchAll(cobra.NoArgs, requireValue("--config", &flags.configPath)),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load[config.Monitor](flags.configPath)
			if err != nil {
				return err
			}
			return daemon.Run(command.Context(), settings, newLogger(command))
		},
	}
	command.AddCommand(newRestoreMapCommand(flags))
	return command
}

func newRestoreMapCommand(flags *globalFlags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "restore-map",
		Short: "Give monitors that have lost data the map and the history that the nodes hold",
		Long: `After a majority of the monitors has lost its disks, start every monitor with an empty
data directory and run this command. Commits continue throughout. Run it too if
"picket status" says that the nodes conflict with monitors that were restored.`,
		Example: "  picket monitor restore-map --config admin.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdminClient(flags, func(client *adminClient) error {
				callLeader := func(request wire.Message) error {
					_, err := client.callLeader(command.Context(), request)
					return err
				}
				restored, err := status.RestoreMap(
					command.Context(), client.network, client.settings.ListNodeEndpoints(), client.settings.ListMonitorEndpoints(), isForced, callLeader)
				if err == nil {
					command.Printf("Restored map version %d.\n", restored.Version)
				}
				return err
			})
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "continue although a node does not answer")
	return command
}
