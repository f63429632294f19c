package monitor_test

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// emptyNodes is a network whose nodes store nothing.
type emptyNodes struct{}

// Send implements transport.Network.
func (emptyNodes) Send(_ transport.Endpoint, _ transport.TrafficClass, _ wire.Message, completion transport.Completion) {
	completion.Complete(new(wire.NewReply(&wire.Inventory{IsLastPage: true}, nil)), nil)
}
