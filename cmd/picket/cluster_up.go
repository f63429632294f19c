package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/localcluster"
)

func newClusterUpCommand(directory *string) *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a cluster on this machine",
		Long: `Start one process per node and monitor on loopback addresses, and wait until every node votes.
Run again, it restarts whatever is not running, and a larger --nodes adds nodes.
Without --detach it stays in the foreground, and Ctrl-C stops the cluster.`,
		Example: `  picket cluster up --dir /tmp/demo --detach
  picket cluster up --dir /tmp/demo --detach --nodes 7`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runClusterUp(command, *directory, options) },
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 5, "number of storage nodes, 3 or more")
	flags.IntVar(&options.MonitorCount, "monitors", 3, "number of monitors, odd")
	flags.IntVar(&options.RackCount, "racks", 0, "number of racks to spread the nodes over")
	flags.IntVar(&options.ZoneCount, "zones", 0, "number of zones, 3 or more; node and monitor I are in zone I modulo that number, such as zone-0")
	flags.BoolVar(&options.IsDetached, "detach", false, "return once the cluster is ready, and leave it running")
	flags.DurationVar(&options.ReadyTimeout, "timeout", time.Minute, "how long to wait for the cluster to be ready")
	addSettingsFlags(flags, &options.Settings, "32 per node")
	return command
}

func runClusterUp(command *cobra.Command, directory string, options localcluster.Options) error {
	if options.ZoneCount < 0 {
		return fmt.Errorf("--zones is %d, expected 3 or more", options.ZoneCount)
	}
	cluster, err := localcluster.New(directory)
	if err != nil {
		return err
	}
	existing, err := cluster.LoadSettings()
	if err != nil {
		return err
	}
	if existing != nil {
		if err := checkFixedFlags(command.Flags(), &options, existing); err != nil {
			return err
		}
		options.RackCount, options.ZoneCount = existing.RackCount, existing.ZoneCount
		if !command.Flags().Changed("nodes") {
			options.NodeCount = existing.NodeCount
		}
	}
	ctx := command.Context()
	if err = cluster.Start(ctx, options); err == nil {
		command.Printf("The cluster is ready.\nexport PICKET_CONFIG=%s\n", quoteForShell(cluster.GetClientConfigPath()))
	}
	if options.IsDetached || err != nil && !errors.Is(err, localcluster.ErrNotReady) {
		return err
	}
	if err != nil {
		command.PrintErrln("picket:", err)
	}
	command.Println("Press Ctrl-C to stop it.")
	cluster.Wait(ctx)
	return cluster.Stop(context.WithoutCancel(ctx))
}

// checkFixedFlags rejects a flag that contradicts the existing cluster.
func checkFixedFlags(flags *pflag.FlagSet, requested, existing *localcluster.Options) error {
	listValues := func(options *localcluster.Options) map[string]any {
		initialMap, timeouts := options.Settings.InitialMap, options.Settings.Timeouts
		return map[string]any{
			"monitors": options.MonitorCount, "racks": options.RackCount, "zones": options.ZoneCount, "lease": initialMap.Lease,
			"stripe-size": initialMap.StripeSize, "shards": initialMap.ShardCount, "groups": initialMap.GroupCount,
			"down-timeout": timeouts.DownTimeout, "promote-timeout": timeouts.PromoteTimeout, "lost-timeout": timeouts.LostTimeout,
		}
	}
	existingValues := listValues(existing)
	for name, value := range listValues(requested) {
		if flags.Changed(name) && value != existingValues[name] {
			return fmt.Errorf("--%s is %v, but the cluster in this directory has %v", name, value, existingValues[name])
		}
	}
	return nil
}

func quoteForShell(text string) string {
	if regexp.MustCompile(`^[\w./-]+$`).MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func newClusterDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop a local cluster and keep its data",
		Example: "  picket cluster down --dir /tmp/demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := localcluster.New(*directory)
			if err != nil {
				return err
			}
			return cluster.Stop(command.Context())
		},
	}
}
