package main

import (
	"math"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

const deleteParallelism = 32

func newDeleteCommand(flags *databaseFlags) *cobra.Command {
	var deletesSnapshots bool
	command := &cobra.Command{
		Use:   "delete NAME...",
		Short: "Delete databases and free their space",
		Long: `Delete databases permanently. A database that a live process has open for writing is refused without --takeover.
The nodes free the space in the background, also if the command is killed after its commit.

Exit status: 0 if every database was deleted, otherwise 1.`,
		Example: "  picket db delete orders\n  picket db delete -- -name-with-a-leading-dash",
		Args:    requireArguments(1, math.MaxInt),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, names []string) error {
			errs := make([]error, len(names))
			var workers errgroup.Group
			workers.SetLimit(deleteParallelism)
			for index, name := range names {
				workers.Go(func() error {
					errs[index] = databases.DeleteDatabase(command.Context(), name, deletesSnapshots)
					return nil
				})
			}
			_ = workers.Wait() // The workers report through errs.
			return flags.reportResults(command, names, errs, "Deleted")
		}),
	}
	command.Flags().BoolVar(&deletesSnapshots, "with-snapshots", false, "also delete the snapshots; a database that has any is otherwise refused")
	return flags.addTakeoverFlag(command)
}
