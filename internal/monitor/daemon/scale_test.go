package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const scaleNodeCount = 1000

// lightNode sends a real node's heartbeats over its own TLS connection, and stores nothing.
type lightNode struct {
	settings *config.Node
	bootID   atomic.Uint64
	// registeredBootID is the BootID of the node's row in the map of version mapVersion.
	registeredBootID, mapVersion, failureCount atomic.Uint64
}

func (n *lightNode) run(ctx context.Context, network transport.Network) {
	endpoint := transport.Endpoint{Address: n.settings.Monitors[0], ServerName: transport.AnyMonitorName}
	for time.Sleep(rand.N(servertiming.HeartbeatInterval)); ctx.Err() == nil; time.Sleep(servertiming.HeartbeatInterval) {
		report := wire.NodeReport{Node: n.settings.ID, BootID: n.bootID.Load(), MapVersion: n.mapVersion.Load(), IsInitialized: true}
		callContext, cancel := context.WithTimeout(ctx, servertiming.HeartbeatTimeout)
		reply, err := transport.Fetch[*wire.MapUpdate](callContext, network, endpoint, transport.ClassControl,
			&wire.Heartbeat{Report: report, Address: n.settings.Address, Rack: n.settings.Rack, HostLabel: n.settings.HostLabel})
		cancel()
		if err != nil {
			n.failureCount.Add(1)
			continue
		}
		for _, row := range reply.Update.Nodes {
			if row.ID == n.settings.ID {
				n.registeredBootID.Store(row.BootID)
			}
		}
		n.mapVersion.Store(reply.Update.Version)
	}
}

// startFleet runs one monitor and scaleNodeCount light nodes until the benchmark ends.
func startFleet(b *testing.B) []*lightNode {
	directory, host := deployment.Directory(b.TempDir()), fmt.Sprintf("127.1.%d.%d", rand.N(256), 1+rand.N(254))
	servers := make([]deployment.Server, scaleNodeCount)
	for index := range servers {
		servers[index] = deployment.Server{Host: host, Port: 10000 + index, Rack: fmt.Sprint(index % 25), HostLabel: fmt.Sprint(index)}
	}
	require.NoError(b, directory.Create(deployment.Settings{
		InitialMap: config.InitialMap{Lease: config.Duration(time.Second), StripeSize: placement.BlockSize, ShardCount: 1},
		Timeouts:   config.FailureTimeouts{DownTimeout: config.Duration(3 * time.Second), PromoteTimeout: 1 << 60, LostTimeout: 1 << 60},
	}, servers, []deployment.Server{{Host: host, Port: deployment.DefaultMonitorPort}}))
	settings, err := config.Load[config.Monitor](directory.GetConfigPath("monitor-0"))
	require.NoError(b, err)
	var tasks sync.WaitGroup
	b.Cleanup(tasks.Wait)
	tasks.Go(func() {
		logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
		if err := Run(b.Context(), settings, logger); err != nil {
			b.Error(err)
		}
	})
	nodes := make([]*lightNode, scaleNodeCount)
	for index := range nodes {
		nodes[index] = &lightNode{}
		nodes[index].settings, err = config.LoadNode(directory.GetConfigPath(deployment.GetServerName(transport.RoleNode, index)))
		require.NoError(b, err)
		tlsConfig, err := nodes[index].settings.LoadTLS()
		require.NoError(b, err)
		tasks.Go(func() {
			network := transport.NewClient(tlsConfig, transport.ClientOptions{})
			defer network.Close()
			nodes[index].run(b.Context(), network)
		})
	}
	return nodes
}

// restartNodes gives the first restartCount nodes a new process, and waits until every node holds the map that registers them.
func restartNodes(nodes []*lightNode, restartCount int) {
	for _, node := range nodes[:restartCount] {
		node.bootID.Add(1)
	}
	var version uint64
	for _, node := range nodes[:restartCount] {
		for node.registeredBootID.Load() != node.bootID.Load() {
			time.Sleep(time.Millisecond)
		}
		version = max(version, node.mapVersion.Load())
	}
	for _, node := range nodes {
		for node.mapVersion.Load() < version {
			time.Sleep(time.Millisecond)
		}
	}
}

// BenchmarkRestart measures registration and map propagation with 1,000 nodes and 32,000 groups.
func BenchmarkRestart(b *testing.B) {
	nodes := startFleet(b)
	restartNodes(nodes, len(nodes))
	for _, restartCount := range []int{1, 40, scaleNodeCount} {
		b.Run(fmt.Sprint(restartCount), func(b *testing.B) {
			for _, node := range nodes {
				node.failureCount.Store(0)
			}
			var failureCount uint64
			for b.Loop() {
				restartNodes(nodes, restartCount)
			}
			for _, node := range nodes {
				failureCount += node.failureCount.Load()
			}
			b.ReportMetric(float64(failureCount)/float64(b.N), "failed-heartbeats/op")
		})
	}
}
