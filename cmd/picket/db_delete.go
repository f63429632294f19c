package main

import (
	"math"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

const deleteParallelism = 32

type deleteResult struct {
	Name  string `json:"name"`
	Error string `json:"error,omitempty"`
}

func newDeleteCommand(flags *databaseFlags) *cobra.Command {
	var deletesSnapshots bool
	command := &cobra.Command{
		Use:   "delete NAME...",
		Short: "Delete databases and free their space",
		Long: `Delete databases permanently. A database that a live process has open for writing is refused.
The nodes free the space in the background, also if the command is killed after its commit.

Exit status: 0 if every database was deleted, otherwise 1.`,
		Example: "  picket db delete orders\n  picket db delete -- -name-with-a-leading-dash",
		Args:    requireArguments(1, math.MaxInt),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, names []string) error {
			results := make([]deleteResult, len(names))
			var workers errgroup.Group
			workers.SetLimit(deleteParallelism)
			for index, name := range names {
				workers.Go(func() error {
					results[index].Name = name
					if err := databases.DeleteDatabase(command.Context(), name, deletesSnapshots); err != nil {
						results[index].Error = explainError(err).Error()
						return exitCode(1)
					}
					return nil
				})
			}
			exitErr := workers.Wait()
			for _, result := range results {
				if result.Error != "" {
					command.PrintErrln("picket: delete:", result.Error)
				} else if !flags.isJSON {
					command.Printf("Deleted %q\n", result.Name)
				}
			}
			if flags.isJSON {
				if err := printJSON(command.OutOrStdout(), results); err != nil {
					return err
				}
			}
			return exitErr
		}),
	}
	command.Flags().BoolVar(&deletesSnapshots, "with-snapshots", false, "also delete the snapshots; a database that has any is otherwise refused")
	return command
}
