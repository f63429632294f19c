package main

import (
	"fmt"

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
		Short: "Give monitors that have lost their data the map that the nodes hold",
		Long: `After a majority of the monitors has lost its disks, start every monitor with an empty
data directory and run this command. Commits continue throughout.`,
		Example: "  picket monitor restore-map --config admin.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithStatus(command.Context(), flags, func(client *adminClient, cluster *status.Cluster) (err error) {
				for _, node := range cluster.Nodes {
					// Without the monitors' audit, a node that has left all its groups is not reported as drained.
					isRemoved := cluster.Map.GetNode(node.ID).State.IsRemoved() && node.MemberCount+node.LeavingCount == 0
					if !isForced && !node.IsReachable && !isRemoved && node.State != status.NodeLost {
						return fmt.Errorf("%s does not answer and may hold a newer map; start it, or add --force", describeNode(node.ID))
					}
				}
				if err := cluster.CheckMapHistory(command.Context(), client.network, client.settings.ListNodeEndpoints()); err != nil {
					return err
				}
				if _, err = client.callLeader(command.Context(), &wire.RestoreMap{Update: cluster.Map.CreateUpdate(0)}); err == nil {
					command.Printf("Restored map version %d.\n", cluster.MapVersion)
				}
				return err
			})
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "continue although a node does not answer")
	return command
}
