package fault

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// network holds the proxies on the links that a fault can cut.
type network struct {
	// writerProxies[i] connects the clients of proxiedConfigPath to node i.
	writerProxies     []*harness.Proxy
	proxiedConfigPath string
	// monitorProxies[i] connects node i to the monitors.
	monitorProxies [][]*harness.Proxy
	// nodeProxy carries every connection to node 0.
	nodeProxy *harness.Proxy
}

// startNetwork restarts the nodes behind proxies.
func startNetwork(t *testing.T, cluster *harness.Cluster) *network {
	n := &network{}
	for index, node := range cluster.ListNodes() {
		node.Kill()
		nodeConfig := node.LoadNodeConfig()
		nodeConfig.WriteBufferMiB = *writeBufferMiB
		var proxies []*harness.Proxy
		for monitorIndex, address := range nodeConfig.Monitors {
			proxies = append(proxies, harness.StartProxy(t, address))
			nodeConfig.Monitors[monitorIndex] = proxies[monitorIndex].Address
		}
		n.monitorProxies = append(n.monitorProxies, proxies)
		if index == 0 {
			n.nodeProxy = harness.StartProxy(t, nodeConfig.ListenAddress)
			nodeConfig.Address = n.nodeProxy.Address
		}
		require.NoError(t, config.Save(node.GetPath(".json"), nodeConfig))
	}
	cluster.Start()
	n.writerProxies, n.proxiedConfigPath = cluster.StartProxies()
	return n
}

// holdLinks holds the requests, the replies or both. The bytes arrive afterwards,
// also those of senders that have been killed or fenced since.
func holdLinks(proxies []*harness.Proxy) {
	direction := rand.IntN(3)
	for _, proxy := range proxies {
		if direction != 0 {
			proxy.Requests.Hold()
			defer proxy.Requests.Release()
		}
		if direction != 1 {
			proxy.Replies.Hold()
			defer proxy.Replies.Release()
		}
	}
	sleepDuringFault()
}
