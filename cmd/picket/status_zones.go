package main

import (
	"fmt"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// describeZones adds the lines of the summary for a cluster that has zones.
func describeZones(cluster *status.Cluster, addLine func(label, format string, arguments ...any)) {
	if len(cluster.Zones) == 0 {
		return
	}
	var items, monitorZones []string
	for _, zone := range cluster.Zones {
		items = append(items, fmt.Sprintf("%s: %d of %d up", zone.Name, zone.ReachableCount, zone.NodeCount))
	}
	addLine("Zones", "%s", strings.Join(items, "; "))
	for _, zone := range cluster.Zones {
		if zone.ReachableCount == 0 && cluster.UsesZones {
			addLine("Warning", "zone %s is down, so its nodes are not replaced; if it is gone for good, run `picket node drain --zone %s`", zone.Name, quoteForShell(zone.Name))
		}
	}
	var unassigned []placement.NodeID
	for _, node := range cluster.Nodes {
		if node.Zone == "" && node.State != status.NodeDraining && node.State != status.NodeDrained && node.State != status.NodeLost {
			unassigned = append(unassigned, node.ID)
		}
	}
	switch {
	case cluster.Map.Settings.ZoneMode == placement.ZonesDisabled:
		addLine("Warning", "placement ignores the zones since `picket node disable-zones`; add --cancel to follow them again")
	case len(unassigned) > 0 && cluster.UsesZones:
		addLine("Warning", "%d nodes, such as %s, receive no groups because they have no zone", len(unassigned), describeNode(unassigned[0]))
	case len(unassigned) > 0:
		addLine("Warning", "placement ignores the zones because %d nodes, such as %s, have none", len(unassigned), describeNode(unassigned[0]))
	case len(cluster.Zones) < placement.ReplicaCount:
		addLine("Warning", "the nodes are in %d zones, and a cluster needs %d to survive the loss of one", len(cluster.Zones), placement.ReplicaCount)
	}
	if cluster.Groups.SharedZone > 0 {
		addLine("Zones", "%d groups have too many copies in one zone", cluster.Groups.SharedZone)
	}
	for _, monitor := range cluster.Monitors {
		if monitorZones = append(monitorZones, monitor.Zone); monitor.IsReachable && monitor.Zone == "" {
			addLine("Warning", "monitor %s has no zone, so the loss of one zone may stop the monitors", monitor.Address)
		}
	}
	if zone := placement.FindCriticalZone(monitorZones); zone != "" {
		addLine("Warning", "zone %s has a majority of the monitors; while it is down, no node can rejoin or be replaced", zone)
	}
}
