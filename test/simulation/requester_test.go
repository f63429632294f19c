package simulation

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// On timeline 0, only this check keeps a node that has missed a restore from being a source for the restored ones.
func TestRuleUnregisteredProcessGetsNoListing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		source, requester := s.getMember('A'), s.getMember('B')
		listShards := func(bootID uint64) error {
			request := &wire.ListShards{Groups: []placement.GroupIndex{0}, BootID: bootID}
			_, err := transport.Fetch[*wire.ShardList](s.ctx, requester.getProcess(), source.getEndpoint(), transport.ClassBulk, request)
			return err
		}
		bootID := requester.getReport().BootID
		s.requireSuccess("listing for the registered boot ID", listShards(bootID))
		s.requireError("listing for another boot ID", listShards(bootID+1), wire.StatusStaleGeneration)
	})
}
