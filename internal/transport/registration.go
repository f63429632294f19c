package transport

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// EnforceRegistration turns reply into a refusal if it is from another process than expected, which is Endpoint.Registration.
// Every Network calls it for each reply: quorums intersect only if their members are the same processes, and an address
// and a certificate can be those of two. A map, a report and a refusal of the generation are valid from any process.
//
// It returns an error if the sender precedes expected. The Network must then dial the address again, whose host may have changed.
func EnforceRegistration(expected placement.Registration, reply *wire.Reply) error {
	// A reply without a boot ID is not from a node's handler.
	if expected.BootID == 0 || reply.Clock.BootID == 0 || reply.Clock.BootID == expected.BootID {
		return nil
	}
	err := fmt.Errorf("%w: process %016x has answered, and the cluster map has process %016x", wire.StatusNotReady, reply.Clock.BootID, expected.BootID)
	switch reply.Body.(type) {
	case *wire.MapUpdate, *wire.NodeReport:
	default:
		if reply.Status != wire.StatusStaleGeneration {
			reply.Status, reply.Detail, reply.Body = wire.StatusNotReady, err.Error(), nil
		}
	}
	// A later process has either no map or one with that registration.
	if reply.MapVersion == 0 || reply.MapVersion >= expected.BootVersion {
		return nil
	}
	return err
}
