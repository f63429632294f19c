package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// firstPort is below the kernel's ephemeral range, from which outgoing connections take their ports.
const firstPort = 17400

// createServer returns the location of the server with index. Every server has
// its own random address in 127.0.0.0/8, so that nothing, not even another local
// cluster, takes its ports while it is down.
func createServer(index, rackCount, zoneCount int) (deployment.Server, error) {
	server := deployment.Server{Host: net.IPv4(127, byte(1+rand.N(254)), byte(rand.N(256)), byte(1+rand.N(254))).String()}
	if rackCount > 0 {
		server.Rack = fmt.Sprintf("rack-%d", index%rackCount)
	}
	if zoneCount > 0 {
		server.Zone = fmt.Sprintf("zone-%d", index%zoneCount)
	}
	var err error
	for server.Port = firstPort; server.Port < firstPort+deployment.PeerPortOffset; server.Port++ {
		if err = probePorts(server); err == nil {
			return server, nil
		}
	}
	return server, fmt.Errorf("find a free loopback port: %w", err)
}

func probePorts(server deployment.Server) error {
	for _, portOffset := range []int{0, deployment.PeerPortOffset, deployment.MetricsPortOffset} {
		listener, err := net.Listen("tcp", server.GetAddress(portOffset))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func createServers(count, rackCount, zoneCount int) (servers []deployment.Server, err error) {
	for index := range count {
		server, err := createServer(index, rackCount, zoneCount)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	return servers, nil
}

// writeConfiguration writes the files of a new cluster, or adds nodes to the existing one.
func (c *Cluster) writeConfiguration(options Options) error {
	if c.directory.HasConfig(deployment.AdminName) {
		return c.addNodes(options)
	}
	nodes, err := createServers(options.NodeCount, options.RackCount, options.ZoneCount)
	if err != nil {
		return err
	}
	monitors, err := createServers(options.MonitorCount, 0, options.ZoneCount)
	if err != nil {
		return err
	}
	return c.directory.Create(options.Settings, nodes, monitors)
}

func (c *Cluster) addNodes(options Options) error {
	index, err := c.directory.FindUnusedNodeIndex()
	for ; err == nil && index < options.NodeCount; index++ {
		var node deployment.Server
		if node, err = createServer(index, options.RackCount, options.ZoneCount); err == nil {
			_, err = c.directory.AddNode(node)
		}
	}
	return err
}

// LoadSettings returns the options with which the cluster was created, or nil if it has not been.
func (c *Cluster) LoadSettings() (*Options, error) {
	if !c.directory.HasConfig(deployment.AdminName) {
		return nil, nil
	}
	monitor, err := config.Load[config.Monitor](c.directory.GetConfigPath(deployment.GetServerName(transport.RoleMonitor, 0)))
	if err != nil {
		return nil, err
	}
	racks, zones := map[string]bool{}, map[string]bool{}
	for _, node := range monitor.InitialMap.Nodes {
		racks[node.Rack], zones[node.Zone] = true, true
	}
	delete(racks, "")
	delete(zones, "")
	return &Options{
		NodeCount: len(monitor.InitialMap.Nodes), MonitorCount: len(monitor.Monitors), RackCount: len(racks), ZoneCount: len(zones),
		Settings: deployment.Settings{InitialMap: monitor.InitialMap, Timeouts: monitor.FailureTimeouts},
	}, nil
}
