package node

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A running recovery throttles catch-up and repair.
func TestMaintenanceOfNodesIsNoRecovery(t *testing.T) {
	ownerRoute := wire.Route{Generation: 1}
	for request, expected := range map[wire.Message]admission.Priority{
		&wire.ReadLog{Route: ownerRoute, LastLSN: 1}:   admission.Recovery,
		&wire.ReadChunk{Route: ownerRoute}:             admission.Recovery,
		&wire.ReadLog{LastLSN: 1}:                      admission.CatchUp,
		&wire.ReadChunk{}:                              admission.CatchUp,
		&wire.ReadLog{Route: ownerRoute}:               admission.Unlimited,
		&wire.ReadLog{LastLSN: 1, OmitsPayloads: true}: admission.Unlimited,
	} {
		if actual := getPriority(request); actual != expected {
			t.Errorf("%T %+v has priority %d, expected %d", request, request, actual, expected)
		}
	}
}
