package adoption

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestCertificateSeesOnlyItsOwnLimits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRunPicket("cluster", "--dir", cluster.Directory, "add-client", "tenant", "--prefix", "tenants/1")
	for _, prefix := range []string{"other/", "tenants/", "tenants/1/large", "tenants/10"} {
		cluster.MustRunPicket("limit", "set", prefix, "--max-size", "1MiB")
	}
	configPath := filepath.Join(cluster.Directory, "tenant.json")
	require.JSONEq(t, `[{"prefix": "tenants/", "max_size_bytes": 1048576, "max_write_bytes_per_second": 0},
		{"prefix": "tenants/1/large", "max_size_bytes": 1048576, "max_write_bytes_per_second": 0}]`,
		string(cluster.MustRunPicket("limit", "list", "--json", "--config", configPath)), "the monitor's reply")
	require.Contains(t, string(cluster.MustRunPicket("limit", "list")), "other/", "the monitor's cached reply is complete")

	clusterMap := cluster.GetNode(0).FetchMap()
	reply, err := transport.Fetch[*wire.MapUpdate](t.Context(), cluster.ConnectNetwork(configPath),
		transport.GetNodeEndpoint(clusterMap.GetNode(1)), transport.ClassControl, &wire.GetMap{})
	require.NoError(t, err)
	require.Len(t, clusterMap.Limits.Rows, 4)
	require.Equal(t, clusterMap.Limits.Rows[1:3], reply.Update.Limits.Rows, "the node's reply")
}
