package deployment

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

func TestAddNodeRejectsConflicts(t *testing.T) {
	parseServers := func(texts ...string) []Server {
		servers, err := ParseServers(texts, DefaultNodePort)
		require.NoError(t, err)
		return servers
	}
	second := config.Duration(time.Second)
	settings := Settings{
		InitialMap: config.InitialMap{Lease: second, StripeSize: 4096, ShardCount: 1},
		Timeouts:   config.FailureTimeouts{DownTimeout: second, PromoteTimeout: second, LostTimeout: second},
	}
	directory := Directory(t.TempDir())
	nodes := parseServers("a,rack=x,data=/node", "b,rack=y,data=/node", "c,rack=z")
	require.ErrorContains(t, directory.Create(settings, nodes, parseServers("a:7500,data=/node/")), "would use /node on a")
	require.NoError(t, directory.Create(settings, nodes, parseServers("a:7500,data=/monitor")))
	for text, expected := range map[string]string{
		"b,rack=y":                    "would use b:7400",
		"a:8500,rack=x":               "would use a:8500",
		"a:7401,rack=x,data=/monitor": "would use /monitor on a",
		"d":                           "a rack on every node or on none",
	} {
		_, err := directory.AddNode(parseServers(text)[0])
		require.ErrorContains(t, err, expected)
	}

	require.NoError(t, os.Remove(directory.GetConfigPath("node-2")))
	name, err := directory.AddNode(nodes[2])
	require.NoError(t, err)
	require.Equal(t, "node-3", name)
}
