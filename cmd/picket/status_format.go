package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func explainHealth(cluster *status.Cluster) string {
	groups := cluster.Groups
	switch {
	case cluster.DamagedDatabaseCount > 0:
		return fmt.Sprintf("%d databases have data of which no reachable node has a copy, or conflicting commits", cluster.DamagedDatabaseCount)
	case groups.Unavailable > 0 && groups.Unavailable == groups.FirstOpenBlocked:
		return fmt.Sprintf("%d of %d groups have had a loss, and the first open of each of their databases fails while a node or its disk is absent", groups.Unavailable, groups.Total)
	case groups.Unavailable > 0:
		return fmt.Sprintf("%d of %d groups lack a majority or a current replica, and operations on their databases fail", groups.Unavailable, groups.Total)
	case !cluster.IsAudited:
		return "no leading monitor has counted the copies of the data"
	case groups.Unverified > 0:
		return fmt.Sprintf("the copies in %d of %d groups could not be counted", groups.Unverified, groups.Total)
	case slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool { return node.IsDiskFull && node.MemberCount > 0 }):
		return fmt.Sprintf("%d of %d groups lack free space, a member or a copy; writes may fail", groups.Degraded, groups.Total)
	case groups.Degraded > 0 && groups.Degraded == groups.Colocated:
		return fmt.Sprintf("%d of %d groups could lose data with one host; every database is available", groups.Degraded, groups.Total)
	case groups.Degraded > 0 && groups.Degraded == groups.SharedZone:
		return fmt.Sprintf("%d of %d groups could lose data with one zone; every database is available", groups.Degraded, groups.Total)
	case groups.Degraded > 0 && groups.Degraded == groups.Verifying && cluster.AreMonitorsHealthy():
		return "restarted nodes are verifying their blocks; another node may restart, but no disk may be replaced"
	case groups.ColocatedCommits > 0 && groups.Degraded == groups.Verifying+groups.ColocatedCommits && cluster.AreMonitorsHealthy():
		return fmt.Sprintf("%d of %d groups have commits with all three copies in one zone, rack or host, as clients of release 0.3.0 store them; "+
			"another node may restart, but no disk may be replaced", groups.ColocatedCommits, groups.Total)
	case groups.Degraded > 0 && groups.Degraded == groups.Unsearched:
		return fmt.Sprintf("%d of %d groups have had a loss; stop no node until the monitors have searched them for lost commits, except to upgrade it", groups.Degraded, groups.Total)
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
	describeZones(cluster, addLine)
	addLine("Monitors", "%s", formatMonitors(cluster.Monitors))
	addLine("Versions", "%s", formatVersions(cluster))
	groups := cluster.Groups
	addLine("Groups", "%s", formatCounts(
		labeledCount{"healthy", groups.Healthy}, labeledCount{"rebalancing", groups.Rebalancing},
		labeledCount{"degraded", groups.Degraded}, labeledCount{"unavailable", groups.Unavailable}))
	if groups.Colocated > 0 {
		addLine("Hosts", "%d groups have too many copies on one host; %s", groups.Colocated, describeHostRemedy(cluster.HostCount))
	}
	if groups.WithoutStandby > 0 {
		addLine("Warning", "%d groups have no standby, and stop with any member; start the fourth node with free space, or drain it", groups.WithoutStandby)
	}
	if groups.TwoCopy > 0 {
		addLine("Warning", "%d groups commit on two copies, since they have no standby", groups.TwoCopy)
	}
	for _, node := range cluster.Nodes {
		if node.AwaitedByCount > 0 {
			addLine("Waiting", "%d groups wait for the disk of %s at %s", node.AwaitedByCount, describeNode(node.ID), node.Address)
		}
		if node.BlocksFirstOpens {
			addLine("Waiting", "the first opens since a loss in %d groups need %s at %s; start it, or see `picket node abandon --help`",
				groups.Unsearched, describeNode(node.ID), node.Address)
		}
		if node.IsReachable && node.HasMissedAudit {
			addLine("Warning", "the leading monitor cannot reach %s at %s", describeNode(node.ID), node.Address)
		}
		if node.IsReachable && node.IsUnreachableByPeer {
			addLine("Warning", "another node cannot reach %s at %s", describeNode(node.ID), node.Address)
		}
		if node.IsReachable && node.IsSlowForClients() {
			addLine("Warning", "%d of %d client processes find %s at %s slow: an append takes %s; see `picket top`",
				node.SlowClientCount, node.ClientCount, describeNode(node.ID), node.Address, formatLatency(node.ClientLatency))
		}
		if node.HasOldDisk {
			addLine("Warning", "the disk of %s is older than what the node has reported; if groups wait for it, see `picket node accept-old-disk --help`",
				describeNode(node.ID))
		}
		if node.Counters["diverged_logs"] > 0 {
			addLine("Warning", "%s has found commits that were lost with restored disks; its log names the databases", describeNode(node.ID))
		}
		if node.UnverifiedSize > 0 {
			addLine("Verifying", "%s has yet to read %s since its start", describeNode(node.ID), humanize.IBytes(node.UnverifiedSize))
		}
		if node.IsDiskFull {
			addLine("Warning", "the disk of %s is nearly full, so it receives no further groups; enlarge it, or add nodes and lower its weight or drain it", describeNode(node.ID))
		}
	}
	if cluster.DamagedDatabaseCount > 0 {
		addLine("Damage", "bring back the missing disks; if they are abandoned or gone for good, `picket db check` lists the databases to restore")
	}
	if cluster.UnderReplicatedShardCount+cluster.UnderReplicatedLogCount > 0 {
		addLine("Copies", "%d shards and %d commit logs have fewer than three", cluster.UnderReplicatedShardCount, cluster.UnderReplicatedLogCount)
	}
	if cluster.StaleShardCount > 0 {
		addLine("Repair", "%d shard copies remain", cluster.StaleShardCount)
	}
	addLine("Capacity", "%s free of %s; %s usable for databases",
		humanize.IBytes(cluster.DiskAvailable), humanize.IBytes(cluster.DiskCapacity), humanize.IBytes(cluster.UsableCapacity))
	return text.String()
}

func describeHostRemedy(hostCount int) string {
	if hostCount < placement.ReplicaCount {
		return fmt.Sprintf("the active nodes are on %d hosts, and a cluster needs %d", hostCount, placement.ReplicaCount)
	}
	return "the monitors move them to other hosts"
}

func formatMonitors(monitors []status.Monitor) string {
	upCount, leader, problems := 0, "no leader: failed nodes are not replaced, and restarted nodes cannot rejoin", ""
	for _, monitor := range monitors {
		switch {
		case !monitor.IsReachable:
			problems += fmt.Sprintf("; %s is down", monitor.Address)
		case monitor.IsDamaged:
			problems += fmt.Sprintf("; %s is damaged, so restart it on an empty directory while the others run", monitor.Address)
		case !monitor.HasMap:
			problems += fmt.Sprintf("; %s has not joined", monitor.Address)
		case monitor.LacksQuorum:
			problems += fmt.Sprintf("; %s is cut off from the other monitors", monitor.Address)
			upCount++
		default:
			upCount++
		}
		if monitor.IsLeader {
			leader = "leader " + monitor.Address
		}
		if len(monitor.ConflictingNodes) > 0 {
			problems += fmt.Sprintf("; the map is frozen, because the history of %s conflicts with that of the monitors. "+
				"If the monitors have lost data or were restored, run `picket monitor restore-map`. "+
				"If restored nodes have run since, first stop them and restore their snapshots again, then add --force, and then start them. "+
				"To discard the conflicting history instead, start the named nodes on empty directories", placement.JoinNodeNames(monitor.ConflictingNodes))
		} else if monitor.IsMapObsolete {
			problems += "; the nodes hold a newer map, see `picket monitor restore-map --help`"
		}
	}
	return fmt.Sprintf("%d of %d up, %s%s", upCount, len(monitors), leader, problems)
}

// formatVersions lists the monitors one by one if the versions differ. The table has those of the nodes.
func formatVersions(cluster *status.Cluster) string {
	serverCounts := map[string]int{}
	var items, monitorItems []string
	for _, node := range cluster.Nodes {
		serverCounts[node.Version]++
	}
	for _, monitor := range cluster.Monitors {
		if serverCounts[monitor.Version]++; monitor.IsReachable {
			monitorItems = append(monitorItems, fmt.Sprintf("monitor %s has %s", monitor.Address, monitor.Version))
		}
	}
	delete(serverCounts, "")
	for _, version := range slices.Sorted(maps.Keys(serverCounts)) {
		items = append(items, fmt.Sprintf("%s on %d servers", version, serverCounts[version]))
	}
	if len(items) > 1 {
		items = append(items, monitorItems...)
	}
	return strings.Join(items, "; ")
}

func formatNodes(cluster *status.Cluster) []string {
	rows := []string{"NODE\tID\tADDRESS\tRACK\tSTATE\tGROUPS\tREPLICAS\tSTALE SHARDS\tFLUSH\tFREE\tVERSION\tZONE\tWEIGHT"}
	for _, node := range cluster.Nodes {
		measurements := "-\t-\t-"
		if node.IsReachable {
			flushLatency := "idle"
			if node.FlushLatency > 0 {
				flushLatency = node.FlushLatency.Round(time.Microsecond).String()
			}
			measurements = fmt.Sprintf("%d\t%s\t%s", node.StaleShardCount, flushLatency, humanize.IBytes(node.DiskAvailable))
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%d", node.ID.GetName(), node.ID, node.Address, cmp.Or(node.Rack, "-"),
			node.State, node.MemberCount, node.ReplicaCount, measurements, cmp.Or(node.Version, "-"), cmp.Or(node.Zone, "-"), node.Weight))
	}
	return rows
}
