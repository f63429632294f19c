package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func newExportCommand(flags *databaseFlags) *cobra.Command {
	var overwrites bool
	var commitID string
	var replicas []string
	var source catalog.Reference
	command := &cobra.Command{
		Use:   "export NAME FILE",
		Short: "Write a database to a plain SQLite file",
		Long: `Write a database to FILE, which appears complete and verified or not at all.
The export takes no lease. It holds one committed state, also while the owner commits.`,
		Example: "  picket db export orders orders.db",
		Args:    requireArguments(2, 2),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			if arguments[1] == "-" {
				return errors.New(`FILE is "-", expected a path: standard output cannot be verified`)
			}
			source.Name = arguments[0]
			if command.Flags().Changed("commit") {
				if err := databases.SelectCommit(command.Context(), source.Name, commitID); err != nil {
					return err
				}
			}
			nodesByShard, err := parseReplicas(replicas)
			if err != nil {
				return err
			}
			if err := databases.SelectReplicas(command.Context(), source, nodesByShard); err != nil {
				return err
			}
			startTime := time.Now()
			progress, stopProgress := startProgress("Exporting")
			transfer, err := databases.ExportDatabase(command.Context(), source, arguments[1], overwrites, progress)
			stopProgress()
			if err != nil {
				return err
			}
			if flags.isJSON {
				return printJSON(command.OutOrStdout(), transfer)
			}
			command.Printf("Exported %q to %q: %s\n", transfer.Name, transfer.Path, formatThroughput(transfer.Size, time.Since(startTime)))
			return nil
		}),
	}
	command.Flags().BoolVar(&overwrites, "overwrite", false, "replace FILE if it exists")
	addSnapshotFlag(command, &source.Label)
	command.Flags().StringVar(&commitID, "commit", "", "export the state after this `ID`, one of the conflicting commits that \"picket db check\" lists")
	command.Flags().StringArrayVar(&replicas, "replica", nil, "read a shard that \"picket db compare\" lists from only one node, as `INDEX=NODE`; repeat it for further shards")
	command.MarkFlagsMutuallyExclusive("commit", "snapshot")
	command.MarkFlagsMutuallyExclusive("commit", "replica")
	return command
}

func parseReplicas(replicas []string) (map[placement.ShardIndex]placement.NodeID, error) {
	nodesByShard := make(map[placement.ShardIndex]placement.NodeID, len(replicas))
	for _, replica := range replicas {
		indexText, nodeName, hasNode := strings.Cut(replica, "=")
		index, err := strconv.ParseUint(indexText, 10, 8)
		shard := placement.ShardIndex(index)
		if _, isRepeated := nodesByShard[shard]; err != nil || !hasNode || isRepeated {
			return nil, fmt.Errorf("--replica is %q, expected INDEX=NODE such as 2=node-3, once for each shard", replica)
		}
		if nodesByShard[shard], err = parseNodeID(nodeName); err != nil {
			return nil, err
		}
	}
	return nodesByShard, nil
}
