package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestEarlierClientIsRefusedOnlyAfterARecovery(t *testing.T) {
	earlier, current := &transport.Peer{ProtocolVersion: 3}, &transport.Peer{ProtocolVersion: wire.MaxProtocolVersion}
	recovered := &placement.Map{Settings: placement.Settings{LossVersion: 7}}
	require.NoError(t, checkClientVersion(&placement.Map{}, earlier))
	require.NoError(t, checkClientVersion(recovered, current))
	require.ErrorIs(t, checkClientVersion(recovered, earlier), wire.StatusDenied)
}
