package main

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func newListCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the databases, or those whose names start with PREFIX",
		Example: `  picket db list
  picket db list tenants/ --json | jq -r '.[] | select(.lease.state == "held") | .name'`,
		Args: requireArguments(0, 1),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			summaries, interruptedNames, err := databases.ListDatabases(command.Context(), strings.Join(arguments, ""))
			if err != nil {
				return err
			}
			for _, name := range interruptedNames {
				command.PrintErrf("picket: an import or delete of %q did not finish; repeat it, or free its space with `picket db delete`\n", name)
			}
			reportUndecidedCommits(command, summaries...)
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), summaries)
			}
			rows := []string{"NAME\tSIZE\tEPOCH\tOWNER"}
			for _, summary := range summaries {
				owner := "-"
				if summary.Lease.State == catalog.LeaseHeld {
					owner = formatOwner(summary.Lease)
				}
				if summary.IsSuspended {
					owner = strings.TrimSuffix("suspended; "+owner, "; -")
				}
				rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s", escapeText(summary.Name), humanize.IBytes(summary.Size), summary.Epoch, owner))
			}
			return printTable(command.OutOrStdout(), rows)
		}),
	}
}

func newInfoCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "info NAME",
		Short:   "Show the size, owner, lease, epoch and placement of a database",
		Example: "  picket db info orders",
		Args:    requireArguments(1, 1),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			details, err := databases.DescribeDatabase(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			reportUndecidedCommits(command, details.Summary)
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), details)
			}
			return printTable(command.OutOrStdout(), formatDetails(details))
		}),
	}
}

func reportUndecidedCommits(command *cobra.Command, summaries ...catalog.Summary) {
	for _, summary := range summaries {
		if summary.UndecidedCause != "" {
			command.PrintErrf("picket: %q is shown at LSN %d; the outcome of a later commit, which may create or delete it, is unknown: %s\n",
				summary.Name, summary.LSN, escapeText(summary.UndecidedCause))
		}
	}
}

func formatDetails(details *catalog.Details) []string {
	owner, lease := "none; the last was "+formatOwner(details.Lease), string(details.Lease.State)
	if details.Lease.State == catalog.LeaseHeld {
		owner, lease = formatOwner(details.Lease), fmt.Sprintf("held, %.1f s remaining", details.Lease.RemainingSeconds)
	}
	if details.IsSuspended {
		lease += "; the database is suspended"
	}
	rows := []string{
		"Name:\t" + escapeText(details.Name),
		fmt.Sprintf("Size:\t%s (%d bytes)", humanize.IBytes(details.Size), details.Size),
		fmt.Sprintf("Snapshots:\t%d, holding %s", details.SnapshotCount, humanize.IBytes(details.SnapshotSize)),
		"Owner:\t" + owner,
		"Lease:\t" + lease,
		fmt.Sprintf("Epoch:\t%d", details.Epoch),
		fmt.Sprintf("LSN:\t%d (checkpoint at %d)", details.LSN, details.CheckpointLSN),
		"Lock:\t" + formatPlacement(details.Lock),
		"Log:\t" + formatPlacement(details.Log),
	}
	for index, shard := range details.Shards {
		rows = append(rows, fmt.Sprintf("Shard %d:\t%s", index, formatPlacement(shard)))
	}
	return rows
}

func formatOwner(lease catalog.Lease) string {
	text := fmt.Sprintf("pid %d on %s", lease.ProcessID, escapeText(lease.Host))
	if lease.Address != "" {
		text += ", address " + escapeText(lease.Address)
	}
	return text
}

func formatPlacement(location catalog.Placement) string {
	text := fmt.Sprintf("group %d on %s", location.Group, placement.JoinNodeNames(location.Replicas))
	if len(location.Standbys) > 0 {
		text += "; standbys " + placement.JoinNodeNames(location.Standbys)
	}
	return text
}
