package main

import (
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

func newCheckCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "check",
		Short: "List the databases that have lost every copy of a shard or of a commit",
		Long: `Check each database's log and the versions of its replicas, as is needed after
` + "`picket node abandon`" + `. It also lists those with a block that the nodes have found bad on every replica.
It reads no blocks itself, and cannot find lost commits of which no node has a trace.
It needs admin.json, and an answer from every replica that is not abandoned.

Exit status: 0 if no database is damaged, otherwise 1.`,
		Example: "  picket db check --config admin.json",
		Args:    requireArguments(0, 0),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, _ []string) error {
			damages, err := databases.FindDamage(command.Context())
			if err != nil {
				return err
			}
			if flags.isJSON {
				err = printJSON(command.OutOrStdout(), damages)
			} else {
				for _, damage := range damages {
					if damage.Snapshot != "" {
						command.Printf("snapshot %q of ", damage.Snapshot)
					}
					switch {
					case len(damage.ConflictingCommits) > 0:
						command.Printf("%q has the conflicting commits %v; keep one with `picket db resolve`\n", damage.Name, damage.ConflictingCommits)
					case damage.HasBrokenLog:
						command.Printf("%q has a gap in its commit log\n", damage.Name)
					case len(damage.LostShards) == 0:
						command.Printf("%q has lost the shards %v, which it no longer uses; open and close it, or repeat its deletion if one was interrupted\n", damage.Name, damage.UnusedLostShards)
					default:
						command.Printf("%q has lost the shards %v\n", damage.Name, damage.LostShards)
					}
				}
				command.Printf("%d databases are damaged\n", len(damages))
			}
			if err == nil && len(damages) > 0 {
				return exitCode(1)
			}
			return err
		}),
	}
}
