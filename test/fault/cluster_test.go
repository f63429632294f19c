package fault

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// smallStripeSize gives a database of 1 MB 16 stripes.
const smallStripeSize = "64KiB"

// listClusterFlags returns the flags of a cluster with smallStripeSize, which flags may override.
func listClusterFlags(nodeCount int, flags ...string) []string {
	return append([]string{"--nodes", strconv.Itoa(nodeCount), "--groups", "16", "--stripe-size", smallStripeSize}, flags...)
}

// startDiskTestCluster starts servers without the race detector, which makes filling and replaying a disk take minutes.
func startDiskTestCluster(t *testing.T, nodeCount int, flags ...string) *harness.Cluster {
	t.Helper()
	picketPath := harness.BuildProgramWithoutRace(t, "./cmd/picket")
	return harness.StartClusterWithProgram(t, picketPath, listClusterFlags(nodeCount, append(flags, "--monitors", "1")...)...)
}

// waitUntilHealthy waits until every member votes and every shard has three complete copies.
func waitUntilHealthy(t testing.TB, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		var clusterStatus status.Cluster
		if err := cluster.ReadStatus(&clusterStatus); err != nil {
			return err
		}
		if clusterStatus.Health != status.Healthy {
			return fmt.Errorf("the cluster is %v with groups %+v and %d stale shards, expected healthy",
				clusterStatus.Health, clusterStatus.Groups, clusterStatus.StaleShardCount)
		}
		return nil
	})
}

func setMemoryBudget(t *testing.T, configPath string, budgetMiB int) {
	t.Helper()
	clientConfig, err := config.LoadClient(configPath)
	require.NoError(t, err)
	clientConfig.MemoryBudgetMiB = budgetMiB
	require.NoError(t, config.Save(configPath, clientConfig))
}

// chooseElements returns count distinct random elements.
func chooseElements[T any](elements []T, count int) []T {
	chosen := make([]T, count)
	for chosenIndex, index := range rand.Perm(len(elements))[:count] {
		chosen[chosenIndex] = elements[index]
	}
	return chosen
}

// chooseSubset returns at least one of elements.
func chooseSubset[T any](elements []T) []T {
	return chooseElements(elements, 1+rand.IntN(len(elements)))
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}
