package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

func TestOnlyTheRegisteredProcessIsBlank(t *testing.T) {
	const registeredBootID, laterBootID = 7, 8
	clusterMap := &placement.Map{Nodes: []placement.Node{{ID: 1, BootID: registeredBootID}}}
	for bootID, expected := range map[uint64]catchup.Answer{registeredBootID: catchup.Blank, laterBootID: catchup.NotReady} {
		response := fanout.Response{Node: 1, Reply: wire.Reply{Clock: wire.NodeTime{BootID: bootID}}, Err: wire.StatusBlank}
		answers := classifyResponses(clusterMap, &fanout.Collector{Failures: []fanout.Response{response}})
		require.Equal(t, expected, answers[1], "boot ID %d", bootID)
	}
}
