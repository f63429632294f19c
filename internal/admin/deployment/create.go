package deployment

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

const (
	// groupsPerNode gives the default group count.
	groupsPerNode = 32
	// maxSeedCount bounds the node addresses in a client configuration.
	maxSeedCount = 16
)

// Settings are the choices that do not depend on where the servers run.
type Settings struct {
	// InitialMap has no Nodes. A GroupCount of 0 selects groupsPerNode.
	InitialMap config.InitialMap
	Timeouts   config.FailureTimeouts
}

// ComputeGroupCount returns the number of groups that balances up to nodeCount nodes.
func ComputeGroupCount(nodeCount int) uint32 {
	return uint32(min(groupsPerNode*nodeCount, placement.MaxGroupCount))
}

// Create writes the files of a new cluster. client.json comes last, and marks the directory as complete.
func (d Directory) Create(settings Settings, nodes, monitors []Server) error {
	if d.HasConfig(ClientName) || d.HasConfig(AdminName) {
		return fmt.Errorf("%s already holds the configuration of a cluster", d)
	}
	if len(monitors)%2 == 0 {
		return fmt.Errorf("monitor count is %d, expected an odd number such as 3 or 5", len(monitors))
	}
	if err := checkServers(nodes, monitors); err != nil {
		return err
	}
	if err := checkZones(nodes, monitors); err != nil {
		return err
	}
	var client config.Client
	var peers []config.MonitorPeer
	for index, monitor := range monitors {
		client.Monitors = append(client.Monitors, monitor.GetAddress(0))
		peers = append(peers, config.MonitorPeer{
			Name: GetServerName(transport.RoleMonitor, index), Address: monitor.GetAddress(0), PeerAddress: monitor.GetAddress(PeerPortOffset),
			Zone: monitor.Zone,
		})
	}
	var files []configFile
	initialMap := settings.InitialMap
	initialMap.GroupCount = cmp.Or(initialMap.GroupCount, ComputeGroupCount(len(nodes)))
	for index, node := range nodes {
		initialMap.Nodes = append(initialMap.Nodes, config.InitialNode{
			Address: node.GetAddress(0), Zone: node.Zone, Rack: node.Rack, HostLabel: node.HostLabel, Weight: node.Weight,
		})
		files = append(files, describeNode(index, node, client.Monitors))
	}
	if err := checkInitialMap(&initialMap); err != nil {
		return err
	}
	seedCount := min(len(nodes), maxSeedCount)
	for index := range seedCount {
		client.Nodes = append(client.Nodes, nodes[index*len(nodes)/seedCount].GetAddress(0))
	}
	for index, monitor := range monitors {
		name := peers[index].Name
		files = append(files, configFile{name, transport.Peer{Role: transport.RoleMonitor}, &config.Monitor{
			Credentials: getCredentials(name), Name: name, DataDirectory: cmp.Or(monitor.DataDirectory, name),
			ListenAddress: monitor.getListenAddress(0), PeerListenAddress: monitor.getListenAddress(PeerPortOffset),
			MetricsAddress: monitor.getMetricsAddress(), Monitors: peers, FailureTimeouts: settings.Timeouts, InitialMap: initialMap,
		}})
	}
	files = append(files,
		describeClient(AdminName, transport.Peer{Role: transport.RoleAdmin}, client),
		describeClient(ClientName, transport.Peer{Role: transport.RoleClient}, client))
	authority, err := security.CreateAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(d.GetPath(authorityDirectory)); err != nil {
		return err
	}
	return d.writeFiles(authority, files...)
}

func checkInitialMap(initialMap *config.InitialMap) error {
	if initialMap.GroupCount > placement.MaxGroupCount {
		return fmt.Errorf("group count is %d, expected 1 to %d", initialMap.GroupCount, placement.MaxGroupCount)
	}
	m, err := initialMap.CreateMap()
	if err != nil {
		return err
	}
	if hostCount := placement.NewHostTable(m.Nodes).CountHosts(m.ListNodesInState(placement.NodeActive)); hostCount < placement.ReplicaCount {
		return fmt.Errorf("the nodes are on %d hosts, expected %d or more, one for each copy; to emulate hosts in a test, give each node its own host=NAME",
			hostCount, placement.ReplicaCount)
	}
	return nil
}

func describeNode(index int, node Server, monitors []string) configFile {
	name, id := GetServerName(transport.RoleNode, index), placement.NodeID(index+1)
	return configFile{name, transport.Peer{Role: transport.RoleNode, Node: id}, &config.Node{
		Credentials: getCredentials(name), ID: id, Address: node.GetAddress(0), ListenAddress: node.getListenAddress(0), Rack: node.Rack,
		HostLabel: node.HostLabel, DataDirectory: cmp.Or(node.DataDirectory, name), Monitors: monitors, MetricsAddress: node.getMetricsAddress(),
		Zone: node.Zone, Weight: node.Weight,
	}}
}

func describeClient(name string, peer transport.Peer, client config.Client) configFile {
	client.Credentials = getCredentials(name)
	return configFile{name, peer, &client}
}

// loadIssuer returns what a further configuration is made from.
func (d Directory) loadIssuer() (*security.Authority, *config.Client, error) {
	authority, err := d.loadAuthority()
	if err != nil {
		return nil, nil, err
	}
	admin, err := config.LoadClient(d.GetConfigPath(AdminName))
	return authority, admin, err
}

// FindUnusedNodeIndex returns the index of the next node. A certificate keeps
// an index in use after the configuration is deleted, since IDs are never reused.
func (d Directory) FindUnusedNodeIndex() (int, error) {
	indexes, err := d.ListServers(transport.RoleNode)
	if err != nil {
		return 0, err
	}
	index := slices.Max(append(indexes, -1)) + 1
	for hasFile(d.resolveCredentials(GetServerName(transport.RoleNode, index)).CertificateFile) {
		index++
	}
	return index, nil
}

// AddNode writes the files of one more node and returns its name. The node joins when it starts.
func (d Directory) AddNode(node Server) (string, error) {
	unlock, err := d.lockAuthority()
	if err != nil {
		return "", err
	}
	defer unlock()
	authority, admin, err := d.loadIssuer()
	if err != nil {
		return "", err
	}
	if err := d.checkNewNode(node); err != nil {
		return "", err
	}
	index, err := d.FindUnusedNodeIndex()
	if err != nil {
		return "", err
	}
	file := describeNode(index, node, admin.Monitors)
	return file.name, d.writeFiles(authority, file)
}

// AddClient writes the files of a client or admin with the identity peer.
func (d Directory) AddClient(name string, peer transport.Peer) error {
	isWellFormed := regexp.MustCompile(`^\w[\w.-]*$`).MatchString(name)
	if !isWellFormed || regexp.MustCompile(`^((node|monitor)-\d+|authority)$`).MatchString(name) {
		return fmt.Errorf("name is %q, expected letters, digits, '.', '_' and '-', and not the name of a server or \"authority\"", name)
	}
	unlock, err := d.lockAuthority()
	if err != nil {
		return err
	}
	defer unlock()
	if d.HasConfig(name) {
		return fmt.Errorf("%s already exists", d.GetConfigPath(name))
	}
	if previous, err := d.resolveCredentials(name).LoadPeer(); err == nil && previous.Name == "" {
		return fmt.Errorf(`%s has a certificate of release 0.1.0, which no command could revoke after its replacement: run "picket cluster revoke %[1]s" first`, name)
	}
	authority, admin, err := d.loadIssuer()
	if err != nil {
		return err
	}
	return d.writeFiles(authority, describeClient(name, peer, config.Client{Nodes: admin.Nodes, Monitors: admin.Monitors}))
}
