package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// snapshotResult is the JSON output of the commands that act on one snapshot.
type snapshotResult struct {
	Name  string `json:"name"`
	Label string `json:"label"`
}

func newSnapshotCommand(global *globalFlags) *cobra.Command {
	command := newParentCommand("snapshot", "Create, list, delete and restore snapshots of a database")
	command.Example = `  picket snapshot create orders before-migration
  picket snapshot list orders
  picket snapshot restore orders before-migration`
	flags := newDatabaseFlags(command, global)
	command.AddCommand(newSnapshotListCommand(flags),
		flags.newSnapshotAction("create", "Created", "Keep the current state of a database under a label",
			`Keep the current state of a database under LABEL. It copies no stripes, and works while
another process has the database open. Read it with snapshot=LABEL in the URI.`,
			func(ctx context.Context, databases *catalog.Catalog, name, label string) error {
				_, err := databases.CreateSnapshot(ctx, name, label)
				return err
			}),
		flags.newSnapshotAction("delete", "Deleted", "Delete a snapshot and free its space",
			"Delete a snapshot permanently. Its clones keep their content.",
			func(ctx context.Context, databases *catalog.Catalog, name, label string) error {
				return databases.DeleteSnapshot(ctx, name, label)
			}),
		flags.addTakeoverFlag(flags.newSnapshotAction("restore", "Restored", "Replace the content of a database by that of its snapshot",
			`Replace the content of a database by that of its snapshot, in one commit. All snapshots stay.
A database that a live process has open for writing is refused without --takeover.`,
			func(ctx context.Context, databases *catalog.Catalog, name, label string) error {
				progress, stopProgress := startProgress("Restoring")
				defer stopProgress()
				_, err := databases.RestoreSnapshot(ctx, name, label, progress)
				return err
			})))
	return command
}

func (f *databaseFlags) newSnapshotAction(verb, pastTense, summary, description string,
	action func(ctx context.Context, databases *catalog.Catalog, name, label string) error,
) *cobra.Command {
	return &cobra.Command{
		Use: verb + " NAME LABEL", Short: summary, Long: description,
		Example: "  picket snapshot " + verb + " orders before-migration",
		Args:    requireArguments(2, 2),
		RunE: f.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			snapshot := catalog.Reference{Name: arguments[0], Label: arguments[1]}
			if err := action(command.Context(), databases, snapshot.Name, snapshot.Label); err != nil {
				return err
			}
			if f.isJSON {
				return printJSON(command.OutOrStdout(), snapshotResult(snapshot))
			}
			command.Printf("%s %v\n", pastTense, snapshot)
			return nil
		}),
	}
}

func newSnapshotListCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list NAME",
		Short:   "List the snapshots of a database, oldest first",
		Example: "  picket snapshot list orders",
		Args:    requireArguments(1, 1),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			snapshots, err := databases.ListSnapshots(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), snapshots)
			}
			rows := []string{"LABEL\tSIZE\tCREATED"}
			for _, snapshot := range snapshots {
				rows = append(rows, fmt.Sprintf("%s\t%s\t%s", escapeText(snapshot.Label), humanize.IBytes(snapshot.Size), snapshot.CreationTime.Format(time.RFC3339)))
			}
			return printTable(command.OutOrStdout(), rows)
		}),
	}
}

// addSnapshotFlag adds --snapshot. It rejects an empty label, as from an unset shell variable, which would select the database itself.
func addSnapshotFlag(command *cobra.Command, label *string) {
	command.Flags().Func("snapshot", "read the snapshot with this `label` instead of the current state", func(value string) error {
		*label = value
		return wire.ValidateLabel(value)
	})
}
