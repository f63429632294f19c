package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestCopyEitherDelaysARecoveryOrSeesItsDeregistration(t *testing.T) {
	n := &Node{}
	n.clusterMap.Store(&placement.Map{Version: 5, Nodes: []placement.Node{{ID: 1, BootID: 7}}})
	endCopy, err := n.beginShardCopy(1)
	require.NoError(t, err)

	n.clusterMap.Store(&placement.Map{Version: 6, Nodes: []placement.Node{{ID: 1, BootID: placement.DeregisteredBootID}}})
	_, err = n.beginShardCopy(1)
	require.ErrorIs(t, err, wire.StatusNotReady)
	require.True(t, n.shardWrites.hasWriteBefore(6))
	endCopy()
	require.False(t, n.shardWrites.hasWriteBefore(7))
}
