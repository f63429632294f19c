package adoption

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func expectDenied(t *testing.T, network transport.Network, endpoint transport.Endpoint, requests ...wire.Message) {
	t.Helper()
	for _, request := range requests {
		if _, err := transport.Call(t.Context(), network, endpoint, transport.ClassControl, request); !errors.Is(err, wire.StatusDenied) {
			t.Errorf("%s answered %T with error %v, expected %q", endpoint.Address, request, err, wire.StatusDenied)
		}
	}
}

func TestClientCertificateCannotActAsAnotherRole(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	network := cluster.ConnectNetwork(cluster.ClientConfigPath)
	clusterMap := cluster.GetNode(0).FetchMap()
	node := clusterMap.GetNode(1)
	expectDenied(t, network, transport.GetNodeEndpoint(node), &wire.ListShards{Groups: []placement.GroupIndex{0}}, &wire.ReadChanges{Name: "orders"},
		&wire.GetInventory{}, &wire.RepairGroup{}, &wire.SurveyDisk{}, &wire.MergeLogs{}, &wire.StoreRequirements{})
	expectDenied(t, network, transport.Endpoint{Address: cluster.LoadClientConfig().Monitors[0], ServerName: transport.AnyMonitorName},
		&wire.Heartbeat{Report: wire.NodeReport{Node: node.ID}, Address: node.Address}, &wire.DrainNode{Node: node.ID}, &wire.SetLimit{}, &wire.DeleteLimit{},
		&wire.Recover{AbandonedNodes: []placement.NodeID{node.ID}}, &wire.RestoreMap{Update: clusterMap.CreateUpdate(0)}, &wire.JoinMonitors{}, &wire.DisableZones{})

	// A server that presents the client's certificate at the node's address is not accepted as the node.
	cluster.GetNode(0).Kill()
	tlsConfig, err := cluster.LoadClientConfig().LoadTLS()
	require.NoError(t, err)
	var listener net.Listener
	harness.WaitUntil(t, harness.DefaultTimeout, func() (err error) {
		listener, err = net.Listen("tcp", node.Address)
		return err
	})
	server := transport.NewServer(tlsConfig, nil, slog.New(slog.DiscardHandler))
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	_, err = transport.Call(t.Context(), cluster.ConnectNetwork(cluster.AdminConfigPath), transport.GetNodeEndpoint(node), transport.ClassControl, &wire.GetMap{})
	if !errors.Is(err, transport.ErrUntrusted) {
		t.Errorf("the call returned error %v, expected %q", err, transport.ErrUntrusted)
	}
}

func TestNodesEnforceTheNamePrefix(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	checkNamePrefix(t, cluster, "shop/", "shopping", "shop/orders")
	checkNamePrefix(t, cluster, "tenants/1", "tenants/10", "tenants/1", "tenants/1/orders")

	monitor := cluster.LoadClientConfig()
	monitor.CertificateFile = filepath.Join(cluster.Directory, "certificates", "monitor-0.crt")
	monitor.KeyFile = filepath.Join(cluster.Directory, "certificates", "monitor-0.key")
	checkDatabaseIsInaccessible(t, cluster, cluster.SaveClientConfig(monitor), "ledger", "allows no database")
}

// checkNamePrefix checks that a certificate with prefix reaches ownNames, which are sorted, and not foreignName.
func checkNamePrefix(t *testing.T, cluster *harness.Cluster, prefix, foreignName string, ownNames ...string) {
	clientName := strings.ReplaceAll(prefix, "/", "")
	cluster.MustRunPicket("cluster", "add-client", "--dir", cluster.Directory, clientName, "--prefix", prefix)
	expectedError := fmt.Sprintf("names that start with %q", strings.TrimSuffix(prefix, "/")+"/")
	checkDatabaseIsInaccessible(t, cluster, filepath.Join(cluster.Directory, clientName+".json"), foreignName, expectedError, ownNames...)
	// A monitor may list the names and versions of shards, which its audits compare.
	network := cluster.ConnectNetwork(filepath.Join(cluster.Directory, clientName+".json"))
	for _, endpoint := range cluster.LoadClientConfig().ListNodeEndpoints() {
		expectDenied(t, network, endpoint, &wire.ListShards{})
	}
}

func checkDatabaseIsInaccessible(t *testing.T, cluster *harness.Cluster, configPath, foreignName, expectedError string, ownNames ...string) {
	startLimitedClient := func(name string) *harness.Client {
		return cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name, ConfigPath: configPath})
	}
	owner := cluster.StartClient(harness.Driver, foreignName)
	owner.MustExecute(createTable, insertRows(1, 10))
	for _, name := range ownNames {
		startLimitedClient(name).MustExecute(createTable, insertRows(1, 10))
		cluster.MustRunPicket("snapshot", "list", name, "--config", configPath)
	}
	_, err := startLimitedClient(foreignName).Execute(selectRows)
	expectError(t, err, expectedError)
	expectPicketError(t, cluster, expectedError, "db", "delete", foreignName, "--config", configPath)
	var listedNames []string
	for _, summary := range queryPicket[[]catalog.Summary](t, cluster, "list", "--config", configPath) {
		listedNames = append(listedNames, summary.Name)
	}
	require.Equal(t, ownNames, listedNames)

	// The requests carry the owner's real epoch and token, so only the certificate is wrong.
	network := cluster.ConnectNetwork(configPath)
	clusterMap := cluster.GetNode(0).FetchMap()
	group := clusterMap.Groups[clusterMap.Layout.GetLockGroup(foreignName)]
	route := wire.Route{Name: foreignName, Generation: group.Generation, Joined: placement.InitialVersion}
	lock := describeDatabase(t, cluster, foreignName).Lock
	claim := wire.Claim{Route: route, Epoch: lock.Epoch, Token: lock.Owner.Token}
	guard := wire.Guard{Claim: claim}
	for _, node := range clusterMap.Nodes {
		endpoint := transport.GetNodeEndpoint(&node)
		expectDenied(t, network, endpoint,
			&wire.Probe{Route: route}, &wire.Acquire{Route: route, Epoch: lock.Epoch + 1}, &wire.Release{Claim: claim},
			&wire.Append{Records: []wire.GuardedRecord{{Guard: guard}}}, &wire.Seal{Route: route}, &wire.TrimLog{Route: route},
			&wire.SetCheckpoint{Guard: guard}, &wire.ReadLog{Route: route},
			&wire.WriteChunk{Guard: guard}, &wire.ReadChunk{Route: route}, &wire.FenceShard{Claim: claim}, &wire.WriteShard{Guard: guard},
			&wire.WriteHint{WriteShard: wire.WriteShard{Guard: guard}}, &wire.ReadHint{Name: foreignName}, &wire.ListRecentBlocks{Route: route},
			&wire.PinShard{Route: route}, &wire.ReadPinnedBlocks{ReadBlocks: wire.ReadBlocks{Route: route}}, &wire.MeasureSnapshots{Route: route},
			&wire.ListChecksums{Route: route}, &wire.ListChangedBlocks{Route: route},
			&wire.ListRelatives{Name: foreignName}, &wire.Probe{Route: wire.Route{Name: placement.GetSnapshotName(foreignName, "label")}},
			&wire.ReadBlocks{Route: route, BlockCount: 1}, &wire.ReportCorruption{Route: route}, &wire.ReadChanges{Name: foreignName})
		for _, name := range ownNames {
			fork := &wire.WriteShard{Part: wire.ShardPart{Source: wire.ForkSource{Name: foreignName}}}
			fork.Name = placement.GetShardName(name, foreignName)
			expectDenied(t, network, endpoint, fork)
		}
		result, err := transport.Fetch[*wire.RenewResult](t.Context(), network, endpoint, transport.ClassControl, &wire.Renew{Claims: []wire.Claim{claim}})
		require.NoError(t, err)
		expectEqual(t, "status of the renewal", result.Statuses[0], wire.StatusDenied)
	}
	owner.MustExecute(insertRows(11, 11))
	owner.ExpectOutput(selectRows, formatRows(11))
}

func describeDatabase(t *testing.T, cluster *harness.Cluster, name string) wire.LockState {
	t.Helper()
	client, err := quorum.Connect(cluster.LoadClientConfig(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer client.Close()
	state, err := client.DescribeDatabase(t.Context(), name)
	require.NoError(t, err)
	return state
}
