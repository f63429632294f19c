package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/deployment"
	"github.com/pumice-fleetworks/picket/internal/placement"
	"github.com/pumice-fleetworks/picket/internal/status"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	exitDegraded    exitCode = 2
	exitUnavailable exitCode = 3
)

func newStatusCommand(flags *globalFlags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the data is safe",
		Long: `Ask every node and monitor for its state. It also works while the monitors are down.

Exit status: 0 healthy or rebalancing, 2 degraded, 3 some data is unavailable,
1 no server answered or the configuration is wrong.`,
		Example: `  picket status --config /tmp/demo/client.json
  picket status --json | jq '.nodes[] | select(.state != "up")'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdminClient(flags, func(client *adminClient) error {
				cluster, err := client.collectStatus(command.Context())
				if err != nil {
					return err
				}
				if isJSON {
					err = printJSON(command.OutOrStdout(), cluster)
				} else {
					_, err = io.WriteString(command.OutOrStdout(), formatSummary(cluster)+"\n"+formatNodes(cluster))
				}
				return cmp.Or(err, getExitCode(cluster.Health))
			})
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with each node's counters")
	return command
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func getExitCode(health status.Health) error {
	switch health {
	case status.Degraded:
		return exitDegraded
	case status.Unavailable:
		return exitUnavailable
	}
	return nil
}

func getNodeName(id placement.NodeID) string {
	return deployment.GetServerName(transport.RoleNode, int(id)-1)
}

func describeNode(id placement.NodeID) string { return fmt.Sprintf("%s (ID %d)", getNodeName(id), id) }

func explainHealth(cluster *status.Cluster) string {
	groups := cluster.Groups
	switch {
	case groups.Unavailable > 0:
		return fmt.Sprintf("%d of %d groups lack a majority, and operations on their databases fail", groups.Unavailable, groups.Total)
	case groups.Degraded > 0:
		return fmt.Sprintf("%d of %d groups lack a member or a copy; every database is available", groups.Degraded, groups.Total)
	case cluster.Health == status.Degraded:
		return "all data has three copies, but the monitors need attention"
	}
	return "all data has three copies"
}

// labeledCount is one item of a list such as "4 up, 1 down".
type labeledCount struct {
	label string
	count int
}

func formatCounts(counts ...labeledCount) string {
	var items []string
	for _, item := range counts {
		if item.count > 0 {
			items = append(items, fmt.Sprintf("%d %s", item.count, strings.ReplaceAll(item.label, "_", " ")))
		}
	}
	return strings.Join(items, ", ")
}

func formatSummary(cluster *status.Cluster) string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-10s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("Health", "%s: %s", strings.ToUpper(string(cluster.Health)), explainHealth(cluster))
	var nodeCounts []labeledCount
	countsByState := cluster.CountNodesByState()
	for _, state := range status.ListNodeStates() {
		nodeCounts = append(nodeCounts, labeledCount{string(state), countsByState[state]})
	}
	addLine("Nodes", "%s", formatCounts(nodeCounts...))
	addLine("Monitors", "%s", formatMonitors(cluster.Monitors))
	groups := cluster.Groups
	addLine("Groups", "%s", formatCounts(
		labeledCount{"healthy", groups.Healthy}, labeledCount{"rebalancing", groups.Rebalancing},
		labeledCount{"degraded", groups.Degraded}, labeledCount{"unavailable", groups.Unavailable}))
	if groups.TwoCopy > 0 {
		addLine("Warning", "%d groups commit on two copies, since they have no standby", groups.TwoCopy)
	}
	for _, node := range cluster.Nodes {
		if node.AwaitedByCount > 0 {
			addLine("Waiting", "%d groups wait for the disk of %s at %s", node.AwaitedByCount, describeNode(node.ID), node.Address)
		}
		if node.IsDiskFull {
			addLine("Warning", "the disk of %s is nearly full, so it receives no further groups", describeNode(node.ID))
		}
	}
	if cluster.StaleShardCount > 0 {
		addLine("Repair", "%d shard copies remain", cluster.StaleShardCount)
	}
	addLine("Capacity", "%s free of %s", humanize.IBytes(cluster.DiskAvailable), humanize.IBytes(cluster.DiskCapacity))
	return text.String()
}

func formatMonitors(monitors []status.Monitor) string {
	upCount, leader, problems := 0, "no leader: failed nodes are not replaced, and restarted nodes cannot rejoin", ""
	for _, monitor := range monitors {
		switch {
		case !monitor.IsReachable:
			problems += fmt.Sprintf("; %s is down", monitor.Address)
		case !monitor.HasMap:
			problems += fmt.Sprintf("; %s has not joined", monitor.Address)
		default:
			upCount++
		}
		if monitor.IsLeader {
			leader = "leader " + monitor.Address
		}
		if monitor.IsMapObsolete {
			problems += "; the nodes hold a newer map, see `picket monitor restore-map --help`"
		}
	}
	return fmt.Sprintf("%d of %d up, %s%s", upCount, len(monitors), leader, problems)
}

func formatNodes(cluster *status.Cluster) string {
	rows := []string{"NODE\tID\tADDRESS\tRACK\tSTATE\tGROUPS\tREPLICAS\tSTALE SHARDS\tFLUSH\tFREE\n"}
	for _, node := range cluster.Nodes {
		measurements := "-\t-\t-"
		if node.IsReachable {
			flushLatency := "idle"
			if node.FlushLatency > 0 {
				flushLatency = node.FlushLatency.Round(time.Microsecond).String()
			}
			measurements = fmt.Sprintf("%d\t%s\t%s", node.StaleShardCount, flushLatency, humanize.IBytes(node.DiskAvailable))
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%d\t%d\t%s\n", getNodeName(node.ID), node.ID, node.Address, cmp.Or(node.Rack, "-"),
			node.State, node.MemberCount, node.ReplicaCount, measurements))
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder accepts every write.
	_, _ = io.WriteString(table, strings.Join(rows, ""))
	_ = table.Flush()
	return text.String()
}
