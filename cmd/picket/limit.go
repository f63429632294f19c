package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const unlimitedText = "unlimited"

// limitValue is a sizeValue whose 0 is written as unlimitedText.
type limitValue uint64

func (v *limitValue) String() string {
	if *v == 0 {
		return unlimitedText
	}
	return humanize.IBytes(uint64(*v))
}

func (*limitValue) Type() string { return "size" }

func (v *limitValue) Set(text string) error {
	if *v = 0; text != unlimitedText && ((*sizeValue)(v).Set(text) != nil || *v == 0) {
		return errors.New("expected a positive size such as 500MB or 10GiB, or " + unlimitedText)
	}
	return nil
}

// limitResult is the JSON output for a placement.Limit.
type limitResult struct {
	Prefix       string `json:"prefix"`
	MaxSize      uint64 `json:"max_size_bytes"`
	MaxWriteRate uint64 `json:"max_write_bytes_per_second"`
}

func newLimitCommand(global *globalFlags) *cobra.Command {
	command := newParentCommand("limit", "Limit the size and the write rate of databases")
	command.Example = `  picket limit set tenants/ --max-size 50GiB --max-write-rate 5MiB --config admin.json
  picket limit list
  picket limit delete tenants/ --config admin.json`
	flags := newDatabaseFlags(command, global)
	command.AddCommand(newLimitSetCommand(flags), newLimitListCommand(flags), newLimitDeleteCommand(flags))
	return command
}

func newLimitSetCommand(flags *databaseFlags) *cobra.Command {
	var request wire.SetLimit
	command := &cobra.Command{
		Use:   "set PREFIX",
		Short: "Set the limits of each database whose name starts with a prefix",
		Long: `Set the limits of each database whose name starts with PREFIX. The prefix "" selects all databases.
A database has the limits of its longest prefix only. An omitted flag keeps the value that PREFIX has.
Growth beyond the size fails with SQLITE_FULL. The write rate delays commits.`,
		Example: `  picket limit set tenants/ --max-size 50GiB --max-write-rate 5MiB --config admin.json
  picket limit set tenants/large- --max-size unlimited --config admin.json`,
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Limit.Prefix = arguments[0]
			request.KeepsMaxSize, request.KeepsMaxWriteRate = !command.Flags().Changed("max-size"), !command.Flags().Changed("max-write-rate")
			limits, err := changeLimit(command, flags, arguments[0], &request)
			if err != nil {
				return err
			}
			limit := limits.FindLimit(arguments[0])
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), limitResult(limit))
			}
			return printLimits(command, limit)
		},
	}
	command.Flags().Var((*limitValue)(&request.Limit.MaxSize), "max-size", "size of each database, such as 50GiB, or unlimited")
	command.Flags().Var((*limitValue)(&request.Limit.MaxWriteRate), "max-write-rate", "changed bytes per second of each database, such as 5MiB, or unlimited")
	command.Flag("max-size").DefValue, command.Flag("max-write-rate").DefValue = "", ""
	command.MarkFlagsOneRequired("max-size", "max-write-rate")
	return command
}

func newLimitDeleteCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "delete PREFIX",
		Short:   "Delete the limits of a prefix",
		Example: "  picket limit delete tenants/ --config admin.json",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := changeLimit(command, flags, arguments[0], &wire.DeleteLimit{Prefix: arguments[0]}); err != nil {
				return err
			}
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), map[string]string{"prefix": arguments[0]})
			}
			command.Printf("Deleted the limits of the prefix %q\n", arguments[0])
			return nil
		},
	}
}

func newLimitListCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the prefixes and their limits",
		Example: "  picket limit list --json",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdminClient(flags.globalFlags, func(client *adminClient) error {
				clusterMap, err := client.fetchLeaderMap(command.Context())
				if err != nil {
					return err
				}
				if !flags.isJSON {
					return printLimits(command, clusterMap.Limits.Rows...)
				}
				results := []limitResult{}
				for _, limit := range clusterMap.Limits.Rows {
					results = append(results, limitResult(limit))
				}
				return printJSON(command.OutOrStdout(), results)
			})
		},
	}
}

func printLimits(command *cobra.Command, limits ...placement.Limit) error {
	rows := []string{"PREFIX\tMAX SIZE\tMAX WRITE RATE"}
	for _, limit := range limits {
		rows = append(rows, fmt.Sprintf("%s\t%v\t%v", strconv.Quote(limit.Prefix), (*limitValue)(&limit.MaxSize), (*limitValue)(&limit.MaxWriteRate)))
	}
	return printTable(command.OutOrStdout(), rows)
}

// changeLimit sends request to the leader, and returns the resulting limits once the nodes enforce them.
func changeLimit(command *cobra.Command, flags *databaseFlags, prefix string, request wire.Message) (limits placement.LimitTable, err error) {
	if err := wire.ValidateLimitPrefix(prefix); err != nil {
		return limits, err
	}
	ctx := command.Context()
	err = runWithAdminClient(flags.globalFlags, func(client *adminClient) error {
		clusterMap, err := client.fetchLeaderMap(ctx)
		if err != nil {
			return err
		}
		if !clusterMap.HasTimelines() {
			return placement.ErrLimitsUnsupported // The leader may not know the request.
		}
		if _, err := client.callLeader(ctx, request); err != nil {
			return err
		}
		if clusterMap, err = client.fetchLeaderMap(ctx); err != nil {
			return fmt.Errorf("the change is stored, but reading it back has failed: %w", err)
		}
		limits = clusterMap.Limits
		if lateNodes := status.WaitForMap(ctx, client.network, clusterMap); len(lateNodes) > 0 {
			command.PrintErrf("The change is stored, but these nodes have not confirmed it yet: %s.\n", placement.JoinNodeNames(lateNodes))
		}
		return nil
	})
	return limits, err
}

func (c *adminClient) fetchLeaderMap(ctx context.Context) (*placement.Map, error) {
	reply, err := c.callLeader(ctx, &wire.GetMap{})
	if err != nil {
		return nil, err
	}
	body, err := wire.GetBody[*wire.MapUpdate](reply)
	if err != nil {
		return nil, err
	}
	return (*placement.Map)(nil).ApplyUpdate(&body.Update)
}
