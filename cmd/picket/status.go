package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

const (
	exitDegraded    exitCode = 2
	exitUnavailable exitCode = 3
)

func newStatusCommand(flags *globalFlags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the data is safe",
		Long: `Ask every node and monitor for its state, and have the leading monitor count the copies of
all data. While the monitors are down, the command reports what the nodes know.

Exit status: 0 healthy or rebalancing, 2 degraded, 3 some data is unavailable,
1 no server answered or the configuration is wrong.`,
		Example: `  picket status --config /tmp/demo/client.json
  picket status --json | jq '.nodes[] | select(.state != "up")'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithStatus(command.Context(), flags, func(_ *adminClient, cluster *status.Cluster) (err error) {
				if isJSON {
					err = printJSON(command.OutOrStdout(), cluster)
				} else {
					command.Println(formatSummary(cluster))
					err = printTable(command.OutOrStdout(), formatNodes(cluster))
				}
				return cmp.Or(err, getExitCode(cluster.Health))
			})
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with each node's counters")
	return command
}

func getExitCode(health status.Health) error {
	switch health {
	case status.Degraded:
		return exitDegraded
	case status.Unavailable:
		return exitUnavailable
	}
	return nil
}
