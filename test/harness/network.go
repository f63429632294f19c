package harness

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// ChooseListenAddress returns a loopback address for a server that cannot report a port of its own choice. The host is
// random, and the port is below the ephemeral range, so no bind to port 0 can take it before that server listens.
func ChooseListenAddress() string {
	const port = 17399
	return fmt.Sprintf("127.%d.%d.%d:%d", 1+rand.N(254), rand.N(256), 1+rand.N(254), port)
}

// LoadClientConfig returns the content of ClientConfigPath.
func (c *Cluster) LoadClientConfig() *config.Client {
	c.t.Helper()
	clientConfig, err := config.LoadClient(c.ClientConfigPath)
	require.NoError(c.t, err)
	return clientConfig
}

// SaveClientConfig writes clientConfig to a new file, and returns its path.
func (c *Cluster) SaveClientConfig(clientConfig *config.Client) string {
	c.t.Helper()
	file, err := os.CreateTemp(c.Directory, "client-*.json")
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	require.NoError(c.t, config.Save(file.Name(), clientConfig))
	return file.Name()
}

// StartProxies starts one Proxy for each node, and returns them in node order with
// the path of a client configuration that reaches the nodes only through them.
func (c *Cluster) StartProxies() (proxies []*Proxy, configPath string) {
	c.t.Helper()
	configPath = c.overrideNodeAddresses(func(node *config.Node) string {
		proxies = append(proxies, StartProxy(c.t, node.Address))
		return proxies[len(proxies)-1].Address
	})
	return proxies, configPath
}

func (c *Cluster) overrideNodeAddresses(startProxy func(*config.Node) (address string)) (configPath string) {
	c.t.Helper()
	clientConfig := c.LoadClientConfig()
	clientConfig.AddressOverrides = map[string]string{}
	for _, node := range c.ListNodes() {
		nodeConfig := node.LoadNodeConfig()
		clientConfig.AddressOverrides[nodeConfig.Address] = startProxy(nodeConfig)
	}
	return c.SaveClientConfig(clientConfig)
}

// ConnectNetwork returns a transport client for the configuration at configPath.
func (c *Cluster) ConnectNetwork(configPath string) *transport.Client {
	c.t.Helper()
	clientConfig, err := config.LoadClient(configPath)
	require.NoError(c.t, err)
	network, err := clientConfig.NewNetwork()
	require.NoError(c.t, err)
	c.t.Cleanup(network.Close)
	return network
}

// LoadNodeConfig returns the configuration of a node.
func (s *Server) LoadNodeConfig() *config.Node {
	s.cluster.t.Helper()
	nodeConfig, err := config.LoadNode(s.GetPath(".json"))
	require.NoError(s.cluster.t, err)
	return nodeConfig
}

// ChangeNodeConfig rewrites the configuration file of a node, which reads it at its next start.
func (s *Server) ChangeNodeConfig(change func(*config.Node)) {
	s.cluster.t.Helper()
	nodeConfig := s.LoadNodeConfig()
	change(nodeConfig)
	require.NoError(s.cluster.t, config.Save(s.GetPath(".json"), nodeConfig))
}

func getEndpoint(node *config.Node) transport.Endpoint {
	return transport.Endpoint{Address: node.Address, ServerName: transport.GetNodeName(node.ID)}
}

// Fetch sends request to a node with the admin's credentials, and returns the body of the reply.
func Fetch[T wire.Message](node *Server, request wire.Message) T {
	c := node.cluster
	c.t.Helper()
	network := c.ConnectNetwork(c.AdminConfigPath)
	defer network.Close()
	body, err := transport.Fetch[T](c.t.Context(), network, getEndpoint(node.LoadNodeConfig()), transport.ClassControl, request)
	if err != nil {
		c.t.Fatalf("send %T to %s: %v", request, node.Name, err)
	}
	return body
}

// FetchMap returns a node's cluster map.
func (s *Server) FetchMap() *placement.Map {
	s.cluster.t.Helper()
	clusterMap, err := (*placement.Map)(nil).ApplyUpdate(&Fetch[*wire.MapUpdate](s, &wire.GetMap{}).Update)
	require.NoError(s.cluster.t, err)
	return clusterMap
}

// FetchCounter returns the sum of the named counters of a node, each of which must exist.
func (s *Server) FetchCounter(names ...string) uint64 {
	s.cluster.t.Helper()
	values := map[string]uint64{}
	for _, counter := range Fetch[*wire.NodeReport](s, &wire.GetNodeReport{}).Counters {
		values[counter.Name] = counter.Value
	}
	var sum uint64
	for _, name := range names {
		value, exists := values[name]
		if !exists {
			s.cluster.t.Fatalf("%s has no counter %q: %v", s.Name, name, values)
		}
		sum += value
	}
	return sum
}

var heapSizePattern = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// FetchLiveHeapSize returns the bytes in a node's heap after two garbage collections, which empty every sync.Pool.
func (s *Server) FetchLiveHeapSize() int64 {
	s.cluster.t.Helper()
	s.collectGarbage()
	return s.collectGarbage()
}

func (s *Server) collectGarbage() (heapSize int64) {
	t := s.cluster.t
	t.Helper()
	response, err := http.Get("http://" + s.LoadNodeConfig().MetricsAddress + "/debug/pprof/heap?gc=1&debug=1")
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	profile, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := heapSizePattern.FindSubmatch(profile)
	if match == nil {
		t.Fatalf("the heap profile of %s (%s) has no HeapAlloc", s.Name, response.Status)
	}
	size, err := strconv.ParseInt(string(match[1]), 10, 64)
	require.NoError(t, err)
	return size
}
