package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A purge of the other name would make its epoch the floor of every new database in the group.
func TestRegressionHighestEpochStopsNoOtherDatabase(t *testing.T) {
	for _, epoch := range []uint64{placement.MaxRank, math.MaxUint64} {
		runPurgeScenario(t, func(s *scenario) {
			group := s.monitors.getMap().Groups[0]
			for _, member := range group.Members {
				request := &wire.Acquire{Route: wire.Route{Name: "other", Generation: group.Generation, Joined: member.Joined}, Epoch: epoch, Owner: wire.Owner{Token: 1}}
				_, err := transport.Call(s.ctx, s.admin, s.getNode(member.Node).getEndpoint(), transport.ClassControl, request)
				s.requireEqual("the epoch is granted", err == nil, epoch == placement.MaxRank)
			}
			time.Sleep(purgeTime)
			s.createStripes()
		})
	}
}
