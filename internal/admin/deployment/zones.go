package deployment

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// checkZones rejects a new cluster whose zones would not protect it from the loss of one.
func checkZones(nodes, monitors []Server) error {
	var rows []placement.Node
	for _, node := range nodes {
		rows = append(rows, placement.Node{Zone: node.Zone})
	}
	zones := placement.ListZones(rows)
	if index := slices.IndexFunc(nodes, func(node Server) bool { return node.Zone == "" }); index >= 0 && len(zones) > 0 {
		return fmt.Errorf("%s has no zone, expected a zone on every node or on none", nodes[index].GetAddress(0))
	}
	if len(zones) > 0 && len(zones) < placement.ReplicaCount {
		return fmt.Errorf("the nodes are in %d zones, expected %d or more, one for each copy, or none", len(zones), placement.ReplicaCount)
	}
	var monitorZones []string
	for _, monitor := range monitors {
		monitorZones = append(monitorZones, monitor.Zone)
	}
	// A single monitor is for tests. The status warns of it.
	if zone := placement.FindCriticalZone(monitorZones); zone != "" && len(monitors) > 1 {
		return fmt.Errorf("zone %q has a majority of the %d monitors, expected them in %d or more zones so that they survive the loss of any one",
			zone, len(monitors), placement.ReplicaCount)
	}
	return nil
}
