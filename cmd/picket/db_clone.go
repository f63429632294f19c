package main

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

type cloneResult struct {
	Source   string `json:"source"`
	Snapshot string `json:"snapshot,omitempty"`
	Name     string `json:"name"`
	Size     int64  `json:"size_bytes"`
}

func newCloneCommand(flags *databaseFlags) *cobra.Command {
	var source catalog.Reference
	command := &cobra.Command{
		Use:   "clone SOURCE DESTINATION",
		Short: "Create a database that shares the blocks of another",
		Long: `Create DESTINATION with the content of SOURCE. It copies no stripes, and works while another
process has SOURCE open. Either database can then be written or deleted without effect on the other.`,
		Example: "  picket db clone orders orders-staging\n  picket db clone orders orders-yesterday --snapshot nightly",
		Args:    requireArguments(2, 2),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			source.Name = arguments[0]
			size, err := databases.CloneDatabase(command.Context(), source, arguments[1])
			if err != nil {
				return err
			}
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), cloneResult{source.Name, source.Label, arguments[1], size})
			}
			command.Printf("Cloned %v to %q: %s\n", source, arguments[1], humanize.IBytes(uint64(size)))
			return nil
		}),
	}
	addSnapshotFlag(command, &source.Label)
	return command
}
