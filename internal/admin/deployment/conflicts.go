package deployment

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// checkServers rejects two servers that share a port or a data directory, and racks on only some nodes.
func checkServers(nodes, monitors []Server) error {
	var resources []string
	addResources := func(server Server, portOffsets ...int) {
		for _, portOffset := range portOffsets {
			resources = append(resources, server.GetAddress(portOffset))
		}
		if server.DataDirectory != "" {
			resources = append(resources, fmt.Sprintf("%s on %s", filepath.Clean(server.DataDirectory), server.Host))
		}
	}
	for _, node := range nodes {
		addResources(node, 0, MetricsPortOffset)
	}
	for _, monitor := range monitors {
		addResources(monitor, 0, PeerPortOffset, MetricsPortOffset)
	}
	isUsed := map[string]bool{}
	for _, resource := range resources {
		if isUsed[resource] {
			return fmt.Errorf("two servers would use %s; each needs its own data directory, port, port+%d for metrics, and a monitor port+%d",
				resource, MetricsPortOffset, PeerPortOffset)
		}
		isUsed[resource] = true
	}
	for _, node := range nodes {
		// Placement would take a node without a rack for a rack of its own.
		if first := nodes[0]; (node.Rack == "") != (first.Rack == "") {
			return fmt.Errorf("%s has rack %q and %s has rack %q, expected a rack on every node or on none",
				first.GetAddress(0), first.Rack, node.GetAddress(0), node.Rack)
		}
	}
	return nil
}

// checkNewNode is checkServers for node and the servers that have a configuration in d.
func (d Directory) checkNewNode(node Server) error {
	nodes, err := loadServers(d, transport.RoleNode, func(node *config.Node) (string, Server) {
		return node.Address, Server{Zone: node.Zone, Rack: node.Rack, DataDirectory: node.DataDirectory}
	})
	if err != nil {
		return err
	}
	monitors, err := loadServers(d, transport.RoleMonitor, func(monitor *config.Monitor) (string, Server) {
		return monitor.GetSelf().Address, Server{DataDirectory: monitor.DataDirectory}
	})
	if err != nil {
		return err
	}
	if node.Zone == "" && slices.ContainsFunc(nodes, func(other Server) bool { return other.Zone != "" }) {
		return fmt.Errorf("%s has no zone, expected zone=NAME as on the other nodes", node.GetAddress(0))
	}
	if err := checkServers(append(nodes, node), monitors); err != nil {
		return fmt.Errorf("%w. If it replaces a drained node, first delete that one's configuration from %s", err, d)
	}
	return nil
}

// loadServers returns the servers with role. describe returns a configuration's address and its other fields.
func loadServers[T any](d Directory, role transport.Role, describe func(*T) (string, Server)) (servers []Server, err error) {
	indexes, err := d.ListServers(role)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		configuration, err := config.Load[T](d.GetConfigPath(GetServerName(role, index)))
		if err != nil {
			return nil, err
		}
		address, server := describe(configuration)
		server.Host, server.Port = splitAddress(address, 0)
		servers = append(servers, server)
	}
	return servers, nil
}
