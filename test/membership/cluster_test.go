package membership_test

import (
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const groupCount = 16

func startCluster(t *testing.T, flags ...string) *harness.Cluster {
	t.Helper()
	return harness.StartCluster(t, append([]string{"--groups", fmt.Sprint(groupCount), "--stripe-size", "16KiB"}, flags...)...)
}

// waitForStatus waits until the output of `picket status --json` satisfies condition.
func waitForStatus(t *testing.T, cluster *harness.Cluster, condition func(*status.Cluster) bool) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		current := &status.Cluster{}
		if err := cluster.ReadStatus(current); err != nil || condition(current) {
			return err
		}
		output, _ := cluster.RunPicket("status")
		return fmt.Errorf("the status does not satisfy the condition:\n%s", output)
	})
}

func isHealthy(cluster *status.Cluster) bool { return cluster.Health == status.Healthy }

// expectFailure runs a picket command that must exit with exitCode and print text.
func expectFailure(t *testing.T, cluster *harness.Cluster, exitCode int, text string, arguments ...string) {
	t.Helper()
	_, err := cluster.RunPicket(arguments...)
	exitError, hasExited := errors.AsType[*exec.ExitError](err)
	if !hasExited || exitError.ExitCode() != exitCode || !strings.Contains(err.Error(), text) {
		t.Fatalf("picket %q: result is %v, expected exit status %d and %q", arguments, err, exitCode, text)
	}
}

// waitForThreeCopies waits until the replicas of each group hold the same shards at the same versions, in different racks.
func waitForThreeCopies(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	network := cluster.ConnectNetwork(cluster.AdminConfigPath)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		current, err := status.Collect(t.Context(), network, cluster.LoadClientConfig())
		if err != nil {
			return err
		}
		shardCount := 0
		for _, group := range current.Map.Groups {
			count, err := compareReplicas(t, network, current.Map, group)
			if err != nil {
				return fmt.Errorf("group %+v: %w", group, err)
			}
			shardCount += count
		}
		if expected := databaseCount * int(current.ShardCount); shardCount != expected {
			return fmt.Errorf("the replicas hold %d shards, expected %d", shardCount, expected)
		}
		return nil
	})
}

func compareReplicas(t *testing.T, network transport.Network, m *placement.Map, group *placement.Group) (shardCount int, err error) {
	var first map[string]uint64
	isRackUsed := map[string]bool{}
	for _, replica := range group.Members[:placement.ReplicaCount] {
		node := m.GetNode(replica.Node)
		if node.Rack != "" && isRackUsed[node.Rack] {
			return 0, fmt.Errorf("two replicas are in rack %s", node.Rack)
		}
		isRackUsed[node.Rack] = true
		request := &wire.ListShards{Groups: []placement.GroupIndex{group.Index}}
		list, err := transport.Fetch[*wire.ShardList](t.Context(), network, transport.GetNodeEndpoint(node), transport.ClassBulk, request)
		if err != nil {
			return 0, err
		}
		versions := map[string]uint64{}
		for _, shard := range list.Shards {
			versions[fmt.Sprint(shard.Name, "/", shard.Shard)] = shard.AppliedLSN
		}
		if first != nil && !maps.Equal(versions, first) {
			return 0, fmt.Errorf("node %d has %v, but the first replica has %v", node.ID, versions, first)
		}
		first = versions
	}
	return len(first), nil
}
