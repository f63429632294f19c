package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const drainPollInterval = 500 * time.Millisecond

func newNodeDrainCommand(flags *globalFlags) *cobra.Command {
	var request wire.DrainNode
	var isDetached bool
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all data off a node",
		Long: `Move every group off a node, and wait until three other replicas have every shard.
NODE is an ID or a name from ` + "`picket status`" + `. The drain continues if this command is interrupted.`,
		Example: `  picket node drain node-3 --config admin.json
  picket node drain node-3 --cancel --config admin.json`,
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.Node, err = parseNodeID(arguments[0]); err != nil {
				return err
			}
			return runWithAdminClient(flags, func(client *adminClient) error {
				reply, err := client.callLeader(command.Context(), &request)
				switch {
				case err != nil:
				case request.Cancels:
					command.Printf("%s is in service.\n", describeNode(request.Node))
				case isDetached:
					command.Printf("%s is draining.\n", describeNode(request.Node))
				default:
					err = waitUntilDrained(command, client, request.Node, reply.MapVersion)
				}
				return err
			})
		},
	}
	command.Flags().BoolVar(&request.Cancels, "cancel", false, "return the node to service")
	command.Flags().BoolVar(&isDetached, "detach", false, "return once the drain has started")
	return command
}

// waitUntilDrained prints the progress of the drain that began at mapVersion.
func waitUntilDrained(command *cobra.Command, client *adminClient, id placement.NodeID, mapVersion uint64) error {
	ctx := command.Context()
	for previousLine := ""; ; {
		cluster, err := client.collectStatus(ctx)
		if err != nil {
			return fmt.Errorf("the drain continues, but waiting for it failed: %w", err)
		}
		if node := cluster.GetNode(id); cluster.MapVersion >= mapVersion {
			if node.State == status.NodeDrained && cluster.Groups.Changing == 0 && cluster.HasAllShardCopies() {
				command.Printf("%s is drained and can be stopped.\n", describeNode(id))
				return nil
			}
			if node.State != status.NodeDraining && node.State != status.NodeDrained {
				return errors.New("the drain was canceled")
			}
			line := fmt.Sprintf("%s is a member of %d groups and holds data of %d; the cluster is %s: %s.",
				describeNode(id), node.MemberCount, max(node.MemberCount, node.LeavingCount, node.StoredCount), cluster.Health, explainHealth(cluster))
			if line != previousLine {
				command.Println(line)
			}
			previousLine = line
		}
		if err := clock.Sleep(ctx, drainPollInterval); err != nil {
			return fmt.Errorf("the drain continues: %w", err)
		}
	}
}
