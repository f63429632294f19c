package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugDrainOfTwoReplicasThatCannotCopyNeverEnds(t *testing.T) {
	cluster := newModel(t, 7, 0, 1)
	failing := ListNodes(cluster.current.Groups[0].Members[:2])
	checkRoles := func() error {
		replicas := ListNodes(cluster.current.Groups[0].Members[:ReplicaCount])
		if slices.Contains(replicas, failing[0]) || slices.Contains(replicas, failing[1]) {
			return fmt.Errorf("the replicas are %v, expected none of %v", replicas, failing)
		}
		return nil
	}
	for _, node := range failing {
		cluster.stalled[node] = true
		cluster.setNode(node, NodeDraining, true)
	}
	cluster.runUntilConverged()
	knownbug.ExpectFailure(t, "a replica that cannot copy blocks its own drain", checkRoles())
	for _, node := range failing {
		cluster.setNode(node, NodeDraining, false)
	}
	cluster.runUntilConverged()
	require.NoError(t, checkRoles())
}
