package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func newCompareCommand(flags *databaseFlags) *cobra.Command {
	var keptNode, label string
	var shard uint8
	command := &cobra.Command{
		Use:   "compare [NAME]",
		Short: "Compare the content of all replicas, or keep one of those that differ",
		Long: `Compare the SHA-256 of each block on the three replicas of every database and snapshot, or of
NAME and its snapshots. It downloads one copy of the data, and takes no lease. It needs admin.json,
and a healthy cluster. With --keep, the other replicas of one shard get the blocks of that node.
That cannot be undone, so first check each content with "picket db export --replica".

Exit status: 0 if every shard was compared and no replicas differ, otherwise 1.`,
		Example: `  picket db compare --config admin.json
  picket db compare orders --shard 2 --keep node-3 --config admin.json`,
		Args: requireArguments(0, 1),
		RunE: flags.bindCatalog(func(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
			name := strings.Join(arguments, "")
			keepsReplica := command.Flags().Changed("keep")
			if !keepsReplica && label == "" {
				return compareReplicas(command, databases, name, flags.isJSON)
			} else if !keepsReplica || name == "" {
				return errors.New("--snapshot needs --keep, and --keep needs NAME")
			}
			node, err := parseNodeID(keptNode)
			if err != nil {
				return err
			}
			blockCount, err := databases.KeepReplica(command.Context(), catalog.Reference{Name: name, Label: label}, placement.ShardIndex(shard), node)
			if err != nil {
				return err
			} else if flags.isJSON {
				return printJSON(command.OutOrStdout(), map[string]int{"replaced_blocks": blockCount})
			}
			command.Printf("Replaced %d blocks by those of %s\n", blockCount, describeNode(node))
			return nil
		}),
	}
	command.Flags().StringVar(&keptNode, "keep", "", "the `node` whose replica is right")
	command.Flags().Uint8Var(&shard, "shard", 0, "the `index` of the shard for --keep")
	addSnapshotFlag(command, &label)
	command.Flags().Lookup("snapshot").Usage = "the `label` of the snapshot for --keep"
	command.MarkFlagsRequiredTogether("keep", "shard")
	return command
}

func compareReplicas(command *cobra.Command, databases *catalog.Catalog, name string, isJSON bool) error {
	divergences, comparisonErr := databases.CompareReplicas(command.Context(), name)
	if comparisonErr != nil && len(divergences) == 0 {
		return comparisonErr
	}
	var err error
	if isJSON {
		err = printJSON(command.OutOrStdout(), divergences)
	} else {
		for _, divergence := range divergences {
			for _, block := range divergence.Blocks {
				command.Printf("%v, shard %d, block %d: %s\n", catalog.Reference{Name: divergence.Name, Label: divergence.Snapshot},
					divergence.Shard, block.Index, describeContents(block.NodesByContent))
			}
		}
		command.Printf("%d shards have replicas that differ\n", len(divergences))
	}
	if err = errors.Join(comparisonErr, err); err == nil && len(divergences) > 0 {
		return exitCode(1)
	}
	return err
}

func describeContents(nodesByContent [][]placement.NodeID) string {
	contents := make([]string, len(nodesByContent))
	for index, nodes := range nodesByContent {
		names := make([]string, len(nodes))
		for nodeIndex, node := range nodes {
			names[nodeIndex] = node.GetName()
		}
		contents[index] = strings.Join(names, " and ")
	}
	return "one content on " + strings.Join(contents, ", another on ")
}
