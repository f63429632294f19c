package main

import (
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

func newResolveCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "resolve NAME COMMIT",
		Short: "Keep one of a database's conflicting last commits",
		Long: `Keep COMMIT, which is one of the conflicting commits that ` + "`picket db check`" + ` lists, and discard the others.
Compare them first with ` + "`picket db export --commit`" + `. Every member of the log's group must answer.`,
		Example: "  picket db resolve orders 3f9a6c01d27be485",
		Args:    requireArguments(2, 2),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			name, commitID := arguments[0], arguments[1]
			if err := databases.ResolveConflict(command.Context(), name, commitID); err != nil {
				return err
			}
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), map[string]string{"name": name, "commit": commitID})
			}
			command.Printf("Kept commit %s of %q\n", commitID, name)
			return nil
		}),
	}
}
