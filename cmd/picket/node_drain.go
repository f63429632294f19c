package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const drainPollInterval = 500 * time.Millisecond

func newNodeDrainCommand(flags *globalFlags) *cobra.Command {
	var cancels, isDetached bool
	var zone string
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all data off a node",
		Long: `Move every group off a node, and wait until three other replicas have every shard.
NODE is an ID or a name from ` + "`picket status`" + `. The drain continues if this command is interrupted.`,
		Example: `  picket node drain node-3 --config admin.json
  picket node drain node-3 --cancel --config admin.json
  picket node drain --zone east --config admin.json`,
		Args: func(command *cobra.Command, arguments []string) error {
			if zone != "" {
				return requireArguments(0, 0)(command, arguments)
			}
			return requireArguments(1, 1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseNodeIDs(arguments)
			if err != nil {
				return err
			}
			return runWithAdminClient(flags, func(client *adminClient) error {
				if zone != "" {
					if ids, err = selectZoneNodes(command.Context(), client, zone, cancels); err != nil {
						return err
					}
				}
				return drainNodes(command, client, ids, cancels, isDetached)
			})
		},
	}
	command.Flags().BoolVar(&cancels, "cancel", false, "return the node to service")
	command.Flags().BoolVar(&isDetached, "detach", false, "return once the drain has started")
	command.Flags().StringVar(&zone, "zone", "", "select all nodes of the zone with this `name`, instead of NODE")
	return command
}

// selectZoneNodes checks the whole drain first, because the monitors would refuse only that of the last node.
func selectZoneNodes(ctx context.Context, client *adminClient, zone string, cancels bool) (ids []placement.NodeID, err error) {
	cluster, err := client.collectStatus(ctx)
	if err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(cluster.Map.ListNodesInState(placement.NodeActive, placement.NodeLost, placement.NodeDraining), func(id placement.NodeID) bool {
		return cluster.Map.GetNode(id).Zone != zone
	})
	if len(ids) == 0 {
		return nil, fmt.Errorf("zone is %q, expected one of %q", zone, placement.ListZones(cluster.Map.Nodes))
	}
	if cancels {
		return ids, nil
	}
	return ids, cluster.Map.CheckZoneDrain(ids...)
}

func drainNodes(command *cobra.Command, client *adminClient, ids []placement.NodeID, cancels, isDetached bool) error {
	var mapVersion uint64
	for _, id := range ids {
		reply, err := client.callLeader(command.Context(), &wire.DrainNode{Node: id, Cancels: cancels})
		if err != nil {
			return err
		}
		if mapVersion = reply.MapVersion; cancels {
			command.Printf("%s is in service.\n", describeNode(id))
		} else if isDetached {
			command.Printf("%s is draining.\n", describeNode(id))
		}
	}
	if cancels || isDetached {
		return nil
	}
	for _, id := range ids {
		if err := waitUntilDrained(command, client, id, mapVersion); err != nil {
			return err
		}
	}
	return nil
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
